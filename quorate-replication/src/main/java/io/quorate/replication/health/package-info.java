/** Decides, free of I/O, whether a node is slower than its peers, and to which of them a slow primary hands over. */
@NullMarked
package io.quorate.replication.health;

import org.jspecify.annotations.NullMarked;
