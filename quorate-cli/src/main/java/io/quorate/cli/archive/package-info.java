/** The commands of {@code quorate archive}. */
@NullMarked
package io.quorate.cli.archive;

import org.jspecify.annotations.NullMarked;
