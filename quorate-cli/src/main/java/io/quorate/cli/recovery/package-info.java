/** The commands for membership changes, group recovery and backups. See docs/operations/recovery.md. */
@NullMarked
package io.quorate.cli.recovery;

import org.jspecify.annotations.NullMarked;
