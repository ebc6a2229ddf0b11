package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Compares one foreground latency during a build with its p99 while no build ran. Thread-safe.
 *
 * <p>A build takes readings more often than a window ends, so only windows without a build set the limit.
 */
final class LatencySignal {
    static final long WINDOW_NANOS = SECONDS.toNanos(2);
    private static final int BASELINE_WINDOW_COUNT = 5;

    private static final long OVERLOAD_MARGIN_NANOS = Duration.ofMillis(8).toNanos();

    private final long minLimitNanos;
    private final double toleratedRatio;
    private final Deque<Long> baselineP99Nanos = new ArrayDeque<>();
    private final Histogram samples = new Histogram(2);
    private long windowStartNanos;
    private long baselineEndNanos;
    private long limitNanos;
    private long excessCount;
    private long overloadCount;

    LatencySignal(long minLimitNanos, double toleratedRatio) {
        this.toleratedRatio = toleratedRatio;
        this.minLimitNanos = minLimitNanos;
        limitNanos = minLimitNanos;
    }

    synchronized void recordSample(long nanos, long nowNanos) {
        if (samples.getTotalCount() == 0) {
            windowStartNanos = nowNanos;
        }
        samples.recordValue(Math.max(0, nanos));
        excessCount += nanos > limitNanos ? 1 : 0;
        overloadCount += nanos > limitNanos + OVERLOAD_MARGIN_NANOS ? 1 : 0;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            addBaselineWindow(nowNanos);
        }
    }

    /** Returns the reading for the samples since the previous one. */
    synchronized LatencyReading takeReading() {
        double sampleCount = Math.max(1, (double) samples.getTotalCount());
        LatencyReading reading = new LatencyReading(limitNanos, excessCount / sampleCount, overloadCount / sampleCount);
        clearSamples();
        return reading;
    }

    synchronized long getLimit() {
        return limitNanos;
    }

    synchronized void setLimit(long nanos) {
        limitNanos = nanos;
    }

    private void addBaselineWindow(long nowNanos) {
        if (nowNanos - baselineEndNanos > BASELINE_WINDOW_COUNT * WINDOW_NANOS) {
            baselineP99Nanos.clear();
        }
        baselineEndNanos = nowNanos;
        if (baselineP99Nanos.size() == BASELINE_WINDOW_COUNT) {
            baselineP99Nanos.removeFirst();
        }
        baselineP99Nanos.addLast(samples.getValueAtPercentile(99));
        // With the median, one stall before a build does not allow it that latency throughout.
        List<Long> sortedNanos = baselineP99Nanos.stream().sorted().toList();
        limitNanos = Math.max(minLimitNanos, (long) (sortedNanos.get(sortedNanos.size() / 2) * toleratedRatio));
        clearSamples();
    }

    private void clearSamples() {
        samples.reset();
        excessCount = 0;
        overloadCount = 0;
    }
}
