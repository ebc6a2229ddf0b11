/** Bound expressions, and MySQL's rules for their types, conversions and comparisons. */
@NullMarked
package io.quorate.language.expression;

import org.jspecify.annotations.NullMarked;
