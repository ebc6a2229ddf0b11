/** The replicated SQL accounts of a group. */
@NullMarked
package io.quorate.node.account;

import org.jspecify.annotations.NullMarked;
