/** Drives the replication protocol, applies committed entries and completes commits. */
@NullMarked
package io.quorate.node.replica;

import org.jspecify.annotations.NullMarked;
