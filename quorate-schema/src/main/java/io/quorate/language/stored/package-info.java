/** The expressions of generated columns and CHECK constraints: their text, their limits and their evaluation. */
@NullMarked
package io.quorate.language.stored;

import org.jspecify.annotations.NullMarked;
