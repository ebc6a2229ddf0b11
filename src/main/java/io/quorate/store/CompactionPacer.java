package io.quorate.store;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Spreads the flushes and compactions of a busy store over time, because their bursts delay requests
 * (journal/background-scheduling.md). The rate follows the writes, and grows until level 0 stops growing. Thread-safe.
 */
public final class CompactionPacer {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(250);

    static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;

    /** Below this write rate there is no limit, so that an idle store frees space promptly. */
    private static final long MIN_PACED_WRITE_BYTES_PER_SECOND = 2 << 20;

    private static final int BASE_WRITE_AMPLIFICATION = 8;

    /** RocksDB starts a compaction at this count. */
    private static final int NORMAL_LEVEL_0_FILE_COUNT = 4;

    private static final double FILES_PER_RATE_DOUBLING = 2;

    private final LongConsumer rateLimit;
    private final LongAdder writtenBytes = new LongAdder();
    private long adjustmentNanos;
    private long bytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    private int unpacedTaskCount;

    /** {@code rateLimit} receives bytes per second. */
    CompactionPacer(LongConsumer rateLimit, long nowNanos) {
        this.rateLimit = rateLimit;
        adjustmentNanos = nowNanos;
    }

    void recordWrite(int byteCount) {
        writtenBytes.add(byteCount);
    }

    /** {@code level0FileCounter} gives the highest count of any column family. */
    synchronized void adjustRate(IntSupplier level0FileCounter, long nowNanos) {
        double writeRate = writtenBytes.sumThenReset() * 1e9 / Math.max(1, nowNanos - adjustmentNanos);
        adjustmentNanos = nowNanos;
        bytesPerSecond = writeRate < MIN_PACED_WRITE_BYTES_PER_SECOND
                ? UNLIMITED_BYTES_PER_SECOND
                : computeRate(writeRate, level0FileCounter.getAsInt());
        addUnpacedTasks(0);
    }

    /** Lifts the limit while {@code task} waits for a flush. */
    void runUnpaced(Runnable task) {
        addUnpacedTasks(1);
        try {
            task.run();
        } finally {
            addUnpacedTasks(-1);
        }
    }

    private static long computeRate(double writeRate, int level0FileCount) {
        double debtFactor =
                Math.pow(2, Math.max(0, level0FileCount - NORMAL_LEVEL_0_FILE_COUNT) / FILES_PER_RATE_DOUBLING);
        return Math.min(UNLIMITED_BYTES_PER_SECOND, (long) (writeRate * BASE_WRITE_AMPLIFICATION * debtFactor));
    }

    private synchronized void addUnpacedTasks(int count) {
        unpacedTaskCount += count;
        rateLimit.accept(unpacedTaskCount > 0 ? UNLIMITED_BYTES_PER_SECOND : bytesPerSecond);
    }
}
