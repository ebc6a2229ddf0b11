package io.quorate.store;

import org.rocksdb.RocksDB;

/** Tells whether files were ingested into a keyspace, which changes it without a batch. Thread-safe. */
public final class IngestionTracker {
    /** The result of {@link #getStableCount} during an ingestion. */
    static final long UNSTABLE = -1;

    private final RocksDB rocksDb;
    private int runningCount;
    private long finishedCount;
    private volatile long stableCount;
    private volatile long lastSequence;

    IngestionTracker(RocksDB rocksDb) {
        this.rocksDb = rocksDb;
    }

    public synchronized void startIngestion() {
        runningCount++;
        stableCount = UNSTABLE;
    }

    /** Follows every {@link #startIngestion}, whether the ingestion has succeeded or not. */
    public synchronized void finishIngestion() {
        lastSequence = rocksDb.getLatestSequenceNumber();
        finishedCount++;
        stableCount = --runningCount == 0 ? finishedCount : UNSTABLE;
    }

    /** Returns the number of ingestions, or {@link #UNSTABLE}. */
    long getStableCount() {
        return stableCount;
    }

    /** Returns a sequence number at or above that of every write before the last ingestion, or 0 if there was none. */
    long getLastSequence() {
        return lastSequence;
    }
}
