package io.quorate.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/** Finishes lookups from RocksDB's memtables and block cache, without a disk read. */
final class CacheOnlyReads {
    /** Bounds the time that a scan spends on deleted and superseded entries. */
    private static final int MAX_SKIPPED_ENTRY_COUNT = 4096;

    private CacheOnlyReads() {}

    static void readRow(StoreVersion version, Keyspace keyspace, byte[] storedKey, RowLookup lookup) {
        byte[] row;
        try (ReadOptions options = createOptions(version)) {
            row = keyspace.getRocksDb().get(keyspace.getHandle(), options, storedKey);
        } catch (RocksDBException _) {
            lookup.finish(Lookup.State.NEEDS_BLOCKING_READ);
            return;
        }
        // RocksDB reports an empty value if the key may be in a file that it has not opened yet.
        if (row != null && row.length == 0) {
            lookup.finish(Lookup.State.NEEDS_BLOCKING_READ);
        } else {
            version.offerRow(keyspace, storedKey, row);
            lookup.complete(row);
        }
    }

    static void scanRange(
            StoreVersion version,
            Keyspace keyspace,
            byte @Nullable [] start,
            byte @Nullable [] end,
            boolean descending,
            RangeLookup lookup) {
        ReadOptions options = createOptions(version).setMaxSkippableInternalKeys(MAX_SKIPPED_ENTRY_COUNT);
        try (KeyspaceIterator iterator = new KeyspaceIterator(keyspace, options, start, end)) {
            if (descending) {
                iterator.seekToLast();
            } else {
                iterator.seekToFirst();
            }
            while (iterator.hasEntry() && lookup.addEntry(iterator.getKey(), iterator.getValue())) {
                if (descending) {
                    iterator.moveToPrevious();
                } else {
                    iterator.moveToNext();
                }
            }
            lookup.finishScan();
        } catch (RocksDBException _) {
            lookup.finish(Lookup.State.NEEDS_BLOCKING_READ);
        }
    }

    private static ReadOptions createOptions(StoreVersion version) {
        return new ReadOptions().setSnapshot(version.snapshot).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }
}
