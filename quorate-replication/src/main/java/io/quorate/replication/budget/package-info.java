/** Decides, free of I/O, how a node divides its disk among client writes, builds, snapshots and retained log. */
@NullMarked
package io.quorate.replication.budget;

import org.jspecify.annotations.NullMarked;
