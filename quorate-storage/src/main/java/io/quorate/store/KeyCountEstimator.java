package io.quorate.store;

import java.util.Arrays;
import org.rocksdb.LevelMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** Estimates for the keyspaces that RocksDB's own key count does not describe. */
final class KeyCountEstimator {
    /** Sizes are known only to a block, so the sample spans many of them. */
    private static final int SAMPLE_BYTES = 256 << 10;

    private static final int MAX_SKIPPED_KEY_COUNT = 100_000;
    private static final byte[] EMPTY_ARRAY = {};

    private KeyCountEstimator() {}

    static long estimateKeyCount(Keyspace keyspace) {
        return keyspace.isShared() ? extrapolateFirstKeys(keyspace) : countOverlappingEntries(keyspace);
    }

    /**
     * Returns the keyspace's share, by size, of the values in the memtables and the files that overlap it. Files that RocksDB has not opened
     * count by their size; its own estimate assumes that they are as small as the ones that it has opened.
     */
    private static long countOverlappingEntries(Keyspace keyspace) {
        byte[] end = keyspace.toStoredEnd(null);
        long overlappingBytes = keyspace.readProperty("rocksdb.cur-size-all-mem-tables");
        long unopenedBytes = 0;
        long valueCount = 0;
        long allOpenedBytes = 0;
        long allValueCount = 0;
        for (LevelMetaData level : keyspace.getRocksDb()
                .getColumnFamilyMetaData(keyspace.getHandle())
                .levels()) {
            for (SstFileMetaData file : level.files()) {
                long fileOpenedBytes = file.numEntries() > 0 ? file.size() : 0;
                allOpenedBytes += fileOpenedBytes;
                allValueCount += file.numEntries() - file.numDeletions();
                if (Arrays.compareUnsigned(file.largestKey(), keyspace.getPrefix()) >= 0
                        && (end == null || Arrays.compareUnsigned(file.smallestKey(), end) < 0)) {
                    overlappingBytes += file.size();
                    unopenedBytes += file.size() - fileOpenedBytes;
                    valueCount += file.numEntries() - file.numDeletions();
                }
            }
        }
        long entryCount = valueCount
                + Math.round((double) unopenedBytes * allValueCount / Math.max(1, allOpenedBytes))
                + keyspace.readProperty("rocksdb.num-entries-active-mem-table")
                + keyspace.readProperty("rocksdb.num-entries-imm-mem-tables");
        return Math.round(entryCount * Math.min(1, (double) keyspace.estimateBytes() / Math.max(1, overlappingBytes)));
    }

    /** The result is exact for a keyspace that is smaller than the sample. */
    private static long extrapolateFirstKeys(Keyspace keyspace) {
        try (KeyspaceIterator iterator = new KeyspaceIterator(
                keyspace, new ReadOptions().setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT), null, null)) {
            long keyCount = 0;
            long byteCount = 0;
            for (iterator.seekToFirst(); iterator.hasEntry(); iterator.moveToNext()) {
                if (byteCount >= SAMPLE_BYTES) {
                    long sampledBytes = keyspace.estimateBytes(EMPTY_ARRAY, iterator.getKey());
                    double ratio = (double) keyspace.estimateBytes() / (sampledBytes > 0 ? sampledBytes : byteCount);
                    // The ratio is too high if the sample is compressed and newer entries are not.
                    return Math.min(Math.round(keyCount * Math.max(1, ratio)), countOverlappingEntries(keyspace));
                }
                keyCount++;
                byteCount += iterator.copyKey(EMPTY_ARRAY) + iterator.copyValue(EMPTY_ARRAY, 0);
            }
            return keyCount;
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
                return countOverlappingEntries(keyspace);
            }
            throw keyspace.recordReadFailure(e);
        }
    }
}
