/** The durable log, the replication state file and the disk witness. See docs/internals/replication.md. */
@NullMarked
package io.quorate.log;

import org.jspecify.annotations.NullMarked;
