/**
 * Reads and writes RocksDB's block-based table files in bulk. RocksDB's own iterator and file writer cost several times
 * more for each entry than the rest of a backfill; journal/table-files.md has the measurements.
 */
@NullMarked
package io.quorate.store.sst;

import org.jspecify.annotations.NullMarked;
