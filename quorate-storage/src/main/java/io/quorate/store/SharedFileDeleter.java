package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.platform.Threads;
import io.quorate.store.payload.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDBException;

/** Frees the space of a dropped keyspace in the shared column family. Unlike a compaction, it needs no free space. */
final class SharedFileDeleter {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_ATTEMPT_COUNT = 200;

    private SharedFileDeleter() {}

    /** Deletes the files below level 0 that hold only {@code keyspace}, which must have no reader. */
    static void deleteFiles(Keyspace keyspace) {
        byte[] start = keyspace.getPrefix();
        byte[] end = requireNonNull(keyspace.toStoredEnd(null));
        try {
            // RocksDB skips the inputs of a running compaction, whose outputs keep the rows for older snapshots.
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && hasFilesWithin(keyspace, start, end); attempt++) {
                Threads.sleepUninterruptibly(attempt == 0 ? Duration.ZERO : RETRY_INTERVAL);
                keyspace.getRocksDb().deleteFilesInRanges(keyspace.getHandle(), List.of(start, end), false);
            }
        } catch (RocksDBException e) {
            throw new StoreException("cannot delete the files of " + keyspace, e);
        }
    }

    private static boolean hasFilesWithin(Keyspace keyspace, byte[] start, byte[] end) {
        return keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle()).levels().stream()
                .skip(1)
                .flatMap(level -> level.files().stream())
                .anyMatch(file -> Arrays.compareUnsigned(file.smallestKey(), start) >= 0
                        && Arrays.compareUnsigned(file.largestKey(), end) < 0);
    }
}
