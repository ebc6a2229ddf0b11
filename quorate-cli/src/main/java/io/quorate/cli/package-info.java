/** The {@code quorate} command and the options and output that its subcommands share. */
@NullMarked
package io.quorate.cli;

import org.jspecify.annotations.NullMarked;
