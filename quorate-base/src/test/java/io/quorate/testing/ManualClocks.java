package io.quorate.testing;

import io.quorate.base.WriteTrace;

/** Clocks that a test advances. Thread-safe. */
public final class ManualClocks implements WriteTrace.Clocks {
    private long nanos;
    private long collectionNanos;
    private long processorNanos;
    private long readBlockCount;

    public synchronized void simulateWait(long durationNanos) {
        nanos += durationNanos;
    }

    public synchronized void simulateWork(long durationNanos) {
        nanos += durationNanos;
        processorNanos += durationNanos;
    }

    public synchronized void simulateDiskRead(long durationNanos) {
        nanos += durationNanos;
        readBlockCount++;
    }

    public synchronized void simulateCollection(long durationNanos, long reportedNanos) {
        nanos += durationNanos;
        collectionNanos += reportedNanos;
    }

    @Override
    public synchronized long getNanos() {
        return nanos;
    }

    @Override
    public synchronized long getCollectionNanos() {
        return collectionNanos;
    }

    @Override
    public synchronized long getProcessorNanos() {
        return processorNanos;
    }

    @Override
    public synchronized long getReadBlockCount() {
        return readBlockCount;
    }
}
