/** The commands {@code quorate bench} and {@code quorate demo}. */
@NullMarked
package io.quorate.cli.bench;

import org.jspecify.annotations.NullMarked;
