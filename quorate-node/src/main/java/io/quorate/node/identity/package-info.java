/** Which group and generation a node holds, and whether it may serve them. */
@NullMarked
package io.quorate.node.identity;

import org.jspecify.annotations.NullMarked;
