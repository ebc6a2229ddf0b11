package io.quorate.store;

import io.quorate.platform.CompactionPacer;

/**
 * Applies the rates of a {@link CompactionPacer} to a store's flushes and compactions, and reports their backlog to its
 * {@link BulkWriteLimiter}. Thread-safe.
 */
public final class WriteRateControl implements AutoCloseable {
    private final Store store;
    private final CompactionPacer pacer = new CompactionPacer();
    private boolean isClosed;

    public WriteRateControl(Store store) {
        this.store = store;
    }

    /**
     * Ends an interval of {@code lengthNanos}, and returns the new rate in bytes per second.
     *
     * @param meanSyncNanos of the log's fsyncs in the interval, or 0 if there was none
     * @param isUrgent removes both limits, because space is low or no client waits for the disk
     */
    public synchronized long finishInterval(
            long lengthNanos, long meanSyncNanos, boolean hasMigration, boolean isUrgent) {
        Database database = store.getGeneration().database();
        if (!database.tryRetain()) {
            return CompactionPacer.UNLIMITED_BYTES_PER_SECOND;
        }
        try {
            RocksOptions options = database.getOptions();
            int level0FileCount = CompactionBacklog.countLevel0Files(database);
            CompactionPacer.Interval interval = new CompactionPacer.Interval(
                    lengthNanos,
                    database.getWriter().takeWrittenBytes(),
                    options.takeFileBytes(),
                    meanSyncNanos,
                    level0FileCount);
            boolean isUnlimited = isUrgent || isClosed;
            long rate = isUnlimited
                    ? CompactionPacer.UNLIMITED_BYTES_PER_SECOND
                    : pacer.computeRate(interval, hasMigration);
            options.setFileWriteRate(rate);
            store.getBulkWriteLimiter().setLevel0FileCount(isUnlimited ? 0 : level0FileCount);
            return rate;
        } finally {
            database.release();
        }
    }

    /** Removes the limits, so that they do not delay the last flush. */
    @Override
    public synchronized void close() {
        isClosed = true;
        finishInterval(0, 0, false, false);
    }
}
