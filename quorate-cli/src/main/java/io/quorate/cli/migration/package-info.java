/** The {@code quorate migration} commands. */
@NullMarked
package io.quorate.cli.migration;

import org.jspecify.annotations.NullMarked;
