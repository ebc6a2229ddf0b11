/** The keys of the writes that may not be in table files yet. */
@NullMarked
package io.quorate.store.unflushed;

import org.jspecify.annotations.NullMarked;
