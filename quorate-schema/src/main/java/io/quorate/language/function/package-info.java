/** The scalar operators and functions, and the binder that turns syntax trees into expressions of them. */
@NullMarked
package io.quorate.language.function;

import org.jspecify.annotations.NullMarked;
