/** The replication protocol: one class for each role or invariant, composed by {@code ReplicationEngine}. */
@NullMarked
package io.quorate.replication.protocol;

import org.jspecify.annotations.NullMarked;
