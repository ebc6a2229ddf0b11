/** The inputs, effects and durable types of the I/O-free replication protocol. See docs/internals/replication.md. */
@NullMarked
package io.quorate.replication;

import org.jspecify.annotations.NullMarked;
