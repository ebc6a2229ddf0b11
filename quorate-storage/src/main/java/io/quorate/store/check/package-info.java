/** Digests of key ranges, and the comparison of rows with their index entries. */
@NullMarked
package io.quorate.store.check;

import org.jspecify.annotations.NullMarked;
