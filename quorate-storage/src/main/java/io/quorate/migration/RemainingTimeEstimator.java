package io.quorate.migration;

import io.quorate.migration.pacing.RowLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates the remaining time of a build from its recent rate of progress. Not thread-safe. */
final class RemainingTimeEstimator {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long SAMPLE_INTERVAL_NANOS = WINDOW_NANOS / 100;
    /** A long build is judged by a tenth of its time, up to this, so that a slow moment does not change its estimate. */
    private static final long MAX_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** A resumed build first waits for log replay, which says nothing about its rate. */
    private static final long RESUME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first progress includes the start-up of the build, so within the first window it predicts nothing. */
    private static final double MIN_EARLY_FRACTION = 0.01;

    /** A build below this share of its rate limit is slowed by something else. */
    private static final double MIN_LIMITED_RATE_RATIO = 0.7;

    private record Sample(long timeNanos, double fraction) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private @Nullable Sample firstSample;

    /**
     * Returns the time for {@code remainingRows} at the rate limit, unless the recorded progress shows that the build is
     * slower. Under a low limit that takes a whole window, because a start or a replay delays the first tasks.
     */
    @Nullable
    Duration estimateLimitedTime(double fraction, double remainingRows, long maxRowsPerSecond, long nowNanos) {
        Duration extrapolatedTime = estimateRemainingTime(fraction, nowNanos);
        Duration limitedTime = Duration.ofMillis((long) (1e3 * remainingRows / maxRowsPerSecond));
        boolean assumesLimit = RowLimits.estimateSpeedup(maxRowsPerSecond) > 1 && isInFirstWindow(nowNanos);
        boolean reachesLimit = extrapolatedTime != null
                && limitedTime.toMillis() >= MIN_LIMITED_RATE_RATIO * extrapolatedTime.toMillis();
        return assumesLimit || reachesLimit ? limitedTime : extrapolatedTime;
    }

    private boolean isInFirstWindow(long nowNanos) {
        return firstSample == null || nowNanos - firstSample.timeNanos() < WINDOW_NANOS;
    }

    /** Records that {@code fraction} is complete; returns null if the build has only begun, or has stalled. */
    @Nullable
    Duration estimateRemainingTime(double fraction, long nowNanos) {
        if (firstSample == null) {
            firstSample = new Sample(nowNanos, fraction);
        }
        if (firstSample.fraction() > 0 && nowNanos - firstSample.timeNanos() < RESUME_NANOS) {
            return null;
        }
        if (!samples.isEmpty() && fraction < samples.getLast().fraction()) {
            samples.clear();
        }
        if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
            samples.addLast(new Sample(nowNanos, fraction));
        }
        long windowNanos = Math.clamp((nowNanos - firstSample.timeNanos()) / 10, WINDOW_NANOS, MAX_WINDOW_NANOS);
        while (nowNanos - samples.getFirst().timeNanos() > windowNanos) {
            samples.removeFirst();
        }
        Sample oldest = samples.getFirst();
        double gain = fraction - oldest.fraction();
        boolean isStarting = fraction < MIN_EARLY_FRACTION && isInFirstWindow(nowNanos);
        return gain <= 0 || isStarting
                ? null
                : Duration.ofNanos((long) ((1 - fraction) / gain * (nowNanos - oldest.timeNanos())));
    }
}
