/** Limits the CPU time, disk bandwidth and row rate of shadow table builds. */
@NullMarked
package io.quorate.migration.pacing;

import org.jspecify.annotations.NullMarked;
