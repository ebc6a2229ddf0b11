/** Allocation-free cursors over sorted key-value entries, and key ranges. */
@NullMarked
package io.quorate.store.entry;

import org.jspecify.annotations.NullMarked;
