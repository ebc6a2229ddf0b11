/** Builds the shadow table on one node: capture, backfill, catch-up and verification. */
@NullMarked
package io.quorate.migration.shadow;

import org.jspecify.annotations.NullMarked;
