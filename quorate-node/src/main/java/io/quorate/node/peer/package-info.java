/** Mutually authenticated connections between the nodes of a group. */
@NullMarked
package io.quorate.node.peer;

import org.jspecify.annotations.NullMarked;
