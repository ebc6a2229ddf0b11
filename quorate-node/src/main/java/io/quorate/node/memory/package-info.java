/** Keeps the node within its memory budget. */
@NullMarked
package io.quorate.node.memory;

import org.jspecify.annotations.NullMarked;
