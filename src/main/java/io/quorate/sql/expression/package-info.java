/** Typed, executable expressions with MySQL's conversion rules, operators and functions. */
@NullMarked
package io.quorate.sql.expression;

import org.jspecify.annotations.NullMarked;
