package io.quorate.store;

import io.quorate.store.entry.KeyRange;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/** Finishes lookups from RocksDB's memtables and block cache, without a disk read. */
final class CacheOnlyReads {
    private CacheOnlyReads() {}

    static void readRow(StoreVersion version, Keyspace keyspace, byte[] storedKey, RowLookup lookup) {
        byte[] row;
        try (ReadOptions options = createOptions(version)) {
            row = keyspace.getRocksDb().get(keyspace.getHandle(), options, storedKey);
        } catch (RocksDBException _) {
            lookup.requireBlockingRead();
            return;
        }
        // RocksDB reports an empty value if the key may be in a file that it has not opened yet.
        if (row != null && row.length == 0) {
            lookup.requireBlockingRead();
        } else {
            version.offerRow(keyspace, storedKey, row);
            lookup.setRow(row);
        }
    }

    static void scanRange(
            StoreVersion version, Keyspace keyspace, KeyRange range, boolean descending, RangeLookup lookup) {
        ReadOptions options = createOptions(version).setMaxSkippableInternalKeys(RangeSearch.MAX_SKIPPED_ENTRY_COUNT);
        try (KeyspaceIterator iterator = new KeyspaceIterator(keyspace, options, range.start(), range.end())) {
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
            lookup.requireBlockingRead();
        }
    }

    private static ReadOptions createOptions(StoreVersion version) {
        return new ReadOptions().setSnapshot(version.snapshot).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }
}
