/** Tokenization, literal extraction for the statement cache, and translation of Druid's syntax trees. */
@NullMarked
package io.quorate.sql.parse;

import org.jspecify.annotations.NullMarked;
