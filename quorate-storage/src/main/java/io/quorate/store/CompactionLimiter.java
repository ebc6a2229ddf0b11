package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Delays compactions whose output may not fit on the disk. An open iterator keeps the input files of finished
 * compactions, so a series of small ones can take the size of a whole table (journal/bugs/bug-delete-exhausts-reserve.md).
 * One thread at a time may use it.
 */
public final class CompactionLimiter {
    /**
     * RocksDB assumes that the output is as large as the input, and retries a refused compaction every second. After this
     * many updates without temporary files to wait for, the limit is removed, because deletions may make the output fit.
     */
    private static final int MAX_IDLE_UPDATE_COUNT = 6;

    /** Covers one retry. */
    private static final int UNLIMITED_UPDATE_COUNT = 3;

    private static final int MIN_REFUSAL_COUNT = 2;

    private final Store store;
    private final LongSupplier availableBytes;
    private @Nullable Database lastDatabase;
    private long lastTemporaryBytes;
    private long initialErrorCount;
    private int idleUpdateCount;
    private volatile boolean starving;

    /** {@code availableBytes} measures the free space that compactions may take. */
    public CompactionLimiter(Store store, LongSupplier availableBytes) {
        this.store = store;
        this.availableBytes = availableBytes;
    }

    /** Call it twice a second. The limit is on the total size of the table files, so compactions do not outdate it. */
    public void updateLimit() {
        Database database = store.getGeneration().database();
        if (!database.tryRetain()) {
            return;
        }
        try {
            RocksOptions options = database.getOptions();
            if (pollStarvation(database)) {
                options.removeTotalFileLimit();
            } else {
                // The minimum prevents counting a file twice that is written or deleted during the measurement.
                long earlierFileBytes = options.getTrackedFileBytes();
                long spaceBytes = availableBytes.getAsLong();
                options.setTotalFileLimit(spaceBytes + Math.min(earlierFileBytes, options.getTrackedFileBytes()));
            }
        } catch (RocksDBException e) {
            throw new StoreException("cannot measure the table files of " + database, e);
        } finally {
            database.release();
        }
    }

    /** Returns whether the limit is removed or about to be, so that a compaction may take all free space. Thread-safe. */
    public boolean isStarving() {
        return starving;
    }

    /** Returns whether compactions are refused repeatedly although no reader or other compaction will return space. */
    private boolean pollStarvation(Database database) throws RocksDBException {
        long errorCount = database.countBackgroundErrors();
        if (!database.equals(lastDatabase)
                || errorCount == initialErrorCount
                || pollTemporaryFiles(database)
                || idleUpdateCount == MAX_IDLE_UPDATE_COUNT + UNLIMITED_UPDATE_COUNT) {
            lastDatabase = database;
            initialErrorCount = errorCount;
            idleUpdateCount = 0;
            starving = false;
            return false;
        }
        idleUpdateCount++;
        starving = errorCount - initialErrorCount >= MIN_REFUSAL_COUNT;
        return starving && idleUpdateCount > MAX_IDLE_UPDATE_COUNT;
    }

    /** Returns whether a reader keeps obsolete files, or a compaction has written or deleted files since the last call. */
    private boolean pollTemporaryFiles(Database database) throws RocksDBException {
        RocksDB rocksDb = database.getRocksDb();
        long liveBytes = rocksDb.getAggregatedLongProperty("rocksdb.live-sst-files-size");
        long previousBytes = lastTemporaryBytes;
        lastTemporaryBytes = database.getOptions().getTrackedFileBytes() - liveBytes;
        return lastTemporaryBytes != previousBytes
                || rocksDb.getAggregatedLongProperty("rocksdb.total-sst-files-size") > liveBytes;
    }
}
