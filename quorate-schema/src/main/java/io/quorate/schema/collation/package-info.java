/** Comparison of text and its encoding as ordered keys, with the same weights as MySQL. */
@NullMarked
package io.quorate.schema.collation;

import org.jspecify.annotations.NullMarked;
