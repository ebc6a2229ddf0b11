package io.quorate.store;

import io.quorate.platform.CompactionPacer;

/** Applies the rates of a {@link CompactionPacer} to a store's flushes and compactions. Thread-safe. */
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
     * @param meanSyncNanos of the log's fsyncs in the interval, or 0 to let the rate rise
     */
    public synchronized long finishInterval(long lengthNanos, long meanSyncNanos, boolean hasMigration) {
        Database database = store.getGeneration().database();
        if (!database.tryRetain()) {
            return CompactionPacer.UNLIMITED_BYTES_PER_SECOND;
        }
        try {
            RocksOptions options = database.getOptions();
            CompactionPacer.Interval interval = new CompactionPacer.Interval(
                    lengthNanos, database.getWriter().takeWrittenBytes(), options.takeFileBytes(), meanSyncNanos);
            long rate =
                    isClosed ? CompactionPacer.UNLIMITED_BYTES_PER_SECOND : pacer.computeRate(interval, hasMigration);
            options.setFileWriteRate(rate);
            return rate;
        } finally {
            database.release();
        }
    }

    /** Removes the limit, so that it does not delay the last flush. */
    @Override
    public synchronized void close() {
        isClosed = true;
        finishInterval(0, 0, false);
    }
}
