/** The commands of docs/operations/recovery.md: membership changes, group recovery and backups. */
@NullMarked
package io.quorate.cli.recovery;

import org.jspecify.annotations.NullMarked;
