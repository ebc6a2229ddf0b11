/** Decides when a migration cuts over. It has no I/O, threads or clocks, so a simulator runs the same code. */
@NullMarked
package io.quorate.migration.cutover;

import org.jspecify.annotations.NullMarked;
