/** Tokenization, literal extraction for the statement cache, and the grammar of all statements but DDL and SHOW. */
@NullMarked
package io.quorate.language.parse;

import org.jspecify.annotations.NullMarked;
