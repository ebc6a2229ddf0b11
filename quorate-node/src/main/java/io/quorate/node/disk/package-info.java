/** Measures a node's disk, and carries out the decisions of its disk policy. */
@NullMarked
package io.quorate.node.disk;

import org.jspecify.annotations.NullMarked;
