/** Bound expressions, and MySQL's rules for their types, conversions and comparisons. */
@NullMarked
package io.quorate.sql.expression;

import org.jspecify.annotations.NullMarked;
