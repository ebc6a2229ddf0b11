package io.quorate.replication.budget;

/**
 * Gives snapshot transfers the bandwidth that the log's fsync latency leaves. The rate rises while that latency stays
 * near its value without a transfer, and falls otherwise, to a floor at which a transfer still ends. Thread-safe.
 */
public final class TransferPacer {
    static final long MIN_BYTES_PER_SECOND = 32L << 20;
    private static final int INITIAL_BYTES_PER_SECOND = 128 << 20;
    private static final long MAX_BYTES_PER_SECOND = 2L << 30;
    private static final long INTERVAL_NANOS = 100_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final double TOLERATED_RATIO = 1.5;

    /** Transfers run between replicas if they can, and a commit waits only for the fastest majority. */
    private static final long TOLERATED_EXTRA_NANOS = 5_000_000;

    private static final double BASELINE_WEIGHT = 0.05;

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double baselineNanos = 1_000_000;
    private long intervalStartNanos;
    private long latencySumNanos;
    private long sampleCount;
    private long transferredBytes;
    private long nextChunkNanos;

    public TransferPacer(long nowNanos) {
        intervalStartNanos = nowNanos;
        nextChunkNanos = nowNanos;
    }

    public synchronized void recordSyncLatency(long latencyNanos, long nowNanos) {
        finishDueInterval(nowNanos);
        latencySumNanos += latencyNanos;
        sampleCount++;
    }

    /** Restores the initial rate, so that the files that compactions leave to a checkpoint do not accumulate. */
    public synchronized void raiseRateForPinnedFile() {
        bytesPerSecond = Math.max(bytesPerSecond, INITIAL_BYTES_PER_SECOND);
    }

    /** Returns the nanoseconds to wait before transferring {@code byteCount} bytes. */
    public synchronized long reserveBandwidth(long byteCount, long nowNanos) {
        finishDueInterval(nowNanos);
        transferredBytes += byteCount;
        long waitNanos = Math.max(0, nextChunkNanos - nowNanos);
        nextChunkNanos = nowNanos + waitNanos + (long) (byteCount / bytesPerSecond * NANOS_PER_SECOND);
        return waitNanos;
    }

    private void finishDueInterval(long nowNanos) {
        long elapsedNanos = nowNanos - intervalStartNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        double meanNanos = (double) latencySumNanos / Math.max(1, sampleCount);
        if (transferredBytes == 0) {
            baselineNanos += sampleCount == 0 ? 0 : BASELINE_WEIGHT * (meanNanos - baselineNanos);
        } else if (meanNanos > TOLERATED_RATIO * baselineNanos + TOLERATED_EXTRA_NANOS) {
            bytesPerSecond = Math.max((double) MIN_BYTES_PER_SECOND, 0.8 * bytesPerSecond);
        } else if (2.0 * transferredBytes * NANOS_PER_SECOND / elapsedNanos > bytesPerSecond) {
            // A rate far above what the network carries would take many intervals to become effective again.
            bytesPerSecond = Math.min((double) MAX_BYTES_PER_SECOND, 1.05 * bytesPerSecond);
        }
        intervalStartNanos = nowNanos;
        latencySumNanos = 0;
        sampleCount = 0;
        transferredBytes = 0;
    }
}
