package io.quorate.migration.pacing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Compares one foreground latency during a build with its p99 from before the build. Thread-safe. */
final class LatencySignal {
    private static final long BASELINE_WINDOW_NANOS = SECONDS.toNanos(2);
    private static final double TOLERATED_RATIO = 1.3;

    private final String name;
    private final long minLimitNanos;
    private final Histogram samples = new Histogram(2);
    private long windowStartNanos = System.nanoTime();
    private long baselineNanos;

    LatencySignal(String name, long minLimitNanos) {
        this.name = name;
        this.minLimitNanos = minLimitNanos;
    }

    synchronized void recordSample(long nanos, long nowNanos) {
        samples.recordValue(Math.max(0, nanos));
        // A running build closes intervals more often than this, so only windows without one become the baseline.
        if (nowNanos - windowStartNanos >= BASELINE_WINDOW_NANOS) {
            baselineNanos = closeWindow(nowNanos);
        }
    }

    /** Returns the p99 since the previous call with its limit, or null if it is within the limit. */
    synchronized @Nullable String closeInterval(long nowNanos) {
        long p99Nanos = closeWindow(nowNanos);
        double limitNanos = Math.max((double) minLimitNanos, baselineNanos * TOLERATED_RATIO);
        return p99Nanos <= limitNanos
                ? null
                : String.format(Locale.ROOT, "%s(%.1fms>%.1fms)", name, p99Nanos / 1e6, limitNanos / 1e6);
    }

    private long closeWindow(long nowNanos) {
        long p99Nanos = samples.getValueAtPercentile(99);
        samples.reset();
        windowStartNanos = nowNanos;
        return p99Nanos;
    }
}
