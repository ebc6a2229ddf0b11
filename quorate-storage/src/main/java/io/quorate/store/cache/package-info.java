/** The row cache, which answers reads by primary key without RocksDB. */
@NullMarked
package io.quorate.store.cache;

import org.jspecify.annotations.NullMarked;
