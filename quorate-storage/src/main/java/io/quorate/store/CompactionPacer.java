package io.quorate.store;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Slows compactions while they delay the fsyncs of a busy log (journal/compaction-pacing.md). The lowest rate grows with
 * their backlog, which therefore stays bounded. Thread-safe.
 */
public final class CompactionPacer {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

    static final long UNLIMITED_BYTES_PER_SECOND = 8L << 30;
    static final long MIN_BYTES_PER_SECOND = 16L << 20;

    /** The first reduction starts here, and a rate that rises above it becomes unlimited. */
    private static final long MAX_LIMITED_BYTES_PER_SECOND = 512L << 20;

    private static final double DECREASE_FACTOR = 0.7;
    private static final double INCREASE_FACTOR = 1.1;

    private static final int MAX_BACKLOG_SECONDS = 300;
    private static final int TOLERATED_LEVEL_0_FILE_COUNT = 8;
    private static final double FILES_PER_RATE_DOUBLING = 4;

    private static final double TOLERATED_RATIO = 2;
    private static final long TOLERATED_EXTRA_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A log that waits for the disk for less of the time has capacity left, and too few samples. */
    private static final double MIN_BUSY_SHARE = 0.25;

    /** Doubles the baseline in about two minutes, so that a latency that has another cause becomes the new one. */
    private static final double BASELINE_DRIFT = 1.0006;

    private final Supplier<CompactionBacklog> backlogReader;
    private final LongConsumer rateSetter;
    private double baselineNanos = Double.POSITIVE_INFINITY;
    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private long latencySumNanos;
    private long sampleCount;

    public CompactionPacer(Store store) {
        this(store::measureCompactionBacklog, store::limitCompactionRate);
    }

    CompactionPacer(Supplier<CompactionBacklog> backlogReader, LongConsumer rateSetter) {
        this.backlogReader = backlogReader;
        this.rateSetter = rateSetter;
    }

    /** Records the time to write and fsync one log batch. */
    public synchronized void recordSyncLatency(long nanos) {
        latencySumNanos += nanos;
        sampleCount++;
    }

    /** One thread must call this every {@link #ADJUSTMENT_INTERVAL}. */
    public void adjustRate() {
        bytesPerSecond = pollSlowSyncs()
                ? DECREASE_FACTOR * Math.min(bytesPerSecond, (double) MAX_LIMITED_BYTES_PER_SECOND)
                : INCREASE_FACTOR * bytesPerSecond;
        if (bytesPerSecond <= MAX_LIMITED_BYTES_PER_SECOND) {
            bytesPerSecond = Math.max(bytesPerSecond, computeMinRate(backlogReader.get()));
        }
        rateSetter.accept(
                bytesPerSecond <= MAX_LIMITED_BYTES_PER_SECOND ? (long) bytesPerSecond : UNLIMITED_BYTES_PER_SECOND);
    }

    private synchronized boolean pollSlowSyncs() {
        if (sampleCount == 0) {
            return false;
        }
        double meanNanos = (double) latencySumNanos / (double) sampleCount;
        boolean isBusy = latencySumNanos >= MIN_BUSY_SHARE * ADJUSTMENT_INTERVAL.toNanos();
        latencySumNanos = 0;
        sampleCount = 0;
        baselineNanos = Math.min(meanNanos, BASELINE_DRIFT * baselineNanos);
        return isBusy && meanNanos > TOLERATED_RATIO * baselineNanos + TOLERATED_EXTRA_NANOS;
    }

    private static double computeMinRate(CompactionBacklog backlog) {
        int excessFileCount = Math.max(0, backlog.level0FileCount() - TOLERATED_LEVEL_0_FILE_COUNT);
        return Math.max(
                (double) backlog.pendingBytes() / MAX_BACKLOG_SECONDS,
                MIN_BYTES_PER_SECOND * Math.pow(2, excessFileCount / FILES_PER_RATE_DOUBLING));
    }
}
