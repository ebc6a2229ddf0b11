package io.quorate.platform;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's background work the disk bandwidth that its log's fsyncs and its cold reads leave
 * (journal/disk-scheduler.md). Thread-safe.
 *
 * <p>One rate spaces out the requests of builds, transfers and deletions. It rises while the mean of both latencies
 * stays near its value without that work, and otherwise falls, to a floor. Compactions and flushes cannot wait for long, and have a
 * rate of their own ({@link CompactionPacer}).
 */
public final class IoScheduler implements IoBudget {
    /** The floor, in written bytes. It suffices for about 60,000 rows/s of a cold build. */
    public static final long MIN_BYTES_PER_SECOND = 32L << 20;

    /** The floor while fsyncs take many times as long as usual, as on a disk whose sustained bandwidth is used up. */
    private static final double OVERLOAD_BYTES_PER_SECOND = 8 << 20;

    private static final long INITIAL_BYTES_PER_SECOND = 128L << 20;
    private static final long MAX_BYTES_PER_SECOND = 4L << 30;
    private static final double DECREASE_FACTOR = 0.8;
    private static final double INCREASE_FACTOR = 1.07;
    private static final double IDLE_INCREASE_FACTOR = 1.5;

    /** The delay that background I/O may add to a mean latency, at {@link #STRICT_BYTES_PER_SECOND} or more. */
    private static final double TOLERATED_DELAY_NANOS = 400_000;

    /** Below this rate the tolerated delay grows in inverse proportion, because another cause becomes more likely. */
    private static final double STRICT_BYTES_PER_SECOND = 256 << 20;

    /** Credit that is not used expires after this time. It makes up for sleeps that end late. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(4);

    private static final int SHARED_REQUEST_BYTES = 128 << 10;

    private final LongSupplier nanoClock;
    private final MeanLatency syncLatency = new MeanLatency();
    private final MeanLatency readLatency = new MeanLatency();
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long intervalStartNanos;
    private long nextRequestNanos;
    private long reservedBytes;
    private volatile boolean isIdle;
    private volatile @Nullable String throttleReason;

    public IoScheduler(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        intervalStartNanos = nanoClock.getAsLong();
        nextRequestNanos = intervalStartNanos;
    }

    /** Records the time to write and fsync one log batch. It never blocks. */
    public void recordSyncLatency(long nanos) {
        syncLatency.recordSample(nanos);
    }

    /** Records the time of a disk read for which a request waited, or the mean of many. It never blocks. */
    public void recordReadLatency(long nanos) {
        readLatency.recordSample(nanos);
    }

    @Override
    public synchronized long reserveBytes(Kind kind, long byteCount) {
        // The device's time for a byte, relative to a write.
        long weightedBytes = switch (kind) {
            case WRITE -> byteCount;
            case READ -> byteCount / 2;
            case DELETE -> byteCount / 5;
        };
        reservedBytes += weightedBytes;
        long nowNanos = nanoClock.getAsLong();
        long delayNanos = Math.max(nextRequestNanos - nowNanos, -BURST_NANOS);
        nextRequestNanos = nowNanos + delayNanos + (long) (weightedBytes / Math.min((double) Probe.IO, bytesPerSecond) * SECONDS.toNanos(1));
        return Math.max(0, delayNanos);
    }

    @Override
    public int getRequestBytes() {
        return isIdle ? AlignedBuffers.BUFFER_BYTES : SHARED_REQUEST_BYTES;
    }

    public synchronized long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Returns the mean time of the fsyncs in the last finished interval, or 0 if it had none. */
    public synchronized long getMeanSyncNanos() {
        return syncLatency.getMeanNanos();
    }

    /** Returns the latency that last lowered the rate, or null if the rate delays nothing. */
    @Override
    public @Nullable String getThrottleReason() {
        return throttleReason;
    }

    /** Restores the initial rate, for work whose delay takes disk space. */
    public synchronized void raiseRate() {
        bytesPerSecond = Math.max(bytesPerSecond, (double) INITIAL_BYTES_PER_SECOND);
    }

    /** Ends an interval of about 100 ms. */
    public synchronized void adjustRate() {
        long nowNanos = nanoClock.getAsLong();
        double usedRate = reservedBytes * (double) SECONDS.toNanos(1) / Math.max(1, nowNanos - intervalStartNanos);
        intervalStartNanos = nowNanos;
        reservedBytes = 0;

        boolean isQuiet = usedRate <= 1.25 * MIN_BYTES_PER_SECOND;
        // A rate at the floor stays there until the baseline has risen so far that any rate is possible again.
        double toleratedNanos =
                TOLERATED_DELAY_NANOS * (isQuiet ? 1 : Math.max(1, STRICT_BYTES_PER_SECOND / bytesPerSecond));
        MeanLatency.State sync = syncLatency.finishInterval(isQuiet, usedRate > 0, toleratedNanos);
        MeanLatency.State read = readLatency.finishInterval(isQuiet, usedRate > 0, toleratedNanos);
        isIdle = sync == MeanLatency.State.IDLE && read == MeanLatency.State.IDLE;
        if (sync.isSlow() || read.isSlow()) {
            // Work that uses a small part of the rate is not the cause, and a spike must not cost it that rate.
            if (!isQuiet || 2 * usedRate > bytesPerSecond) {
                double floor = sync == MeanLatency.State.OVERLOADED
                        ? OVERLOAD_BYTES_PER_SECOND
                        : Math.min(bytesPerSecond, (double) MIN_BYTES_PER_SECOND);
                bytesPerSecond = Math.max(floor, DECREASE_FACTOR * Math.min(bytesPerSecond, 2 * usedRate));
                throttleReason = sync.isSlow() ? "fsync_latency" : "disk_read_latency";
            }
        } else if (2 * usedRate > bytesPerSecond || bytesPerSecond < INITIAL_BYTES_PER_SECOND) {
            double factor = isIdle ? IDLE_INCREASE_FACTOR : INCREASE_FACTOR;
            bytesPerSecond = Math.min((double) MAX_BYTES_PER_SECOND, factor * bytesPerSecond);
        }
        if (2 * usedRate < bytesPerSecond) {
            throttleReason = null;
        }
    }
}
