/** Rules and utilities that every other package may use. */
@NullMarked
package io.quorate.base;

import org.jspecify.annotations.NullMarked;
