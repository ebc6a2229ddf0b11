/** Immutable syntax trees, which can represent only the SQL that the engine executes. */
@NullMarked
package io.quorate.language.syntax;

import org.jspecify.annotations.NullMarked;
