package io.quorate.migration;

import io.quorate.migration.shadow.ShadowProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates the remaining time of a build from its recent rate of progress. Not thread-safe. */
final class RemainingTimeEstimator {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long SAMPLE_INTERVAL_NANOS = WINDOW_NANOS / 100;
    /** A resumed build first skips its completed tasks, which says nothing about its rate. */
    private static final long RESUME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first progress includes the start-up of the build, so within the first window it predicts nothing. */
    private static final double MIN_EARLY_FRACTION = 0.01;

    /** A backfill below this share of its rate limit is slowed by something else. */
    private static final double MIN_LIMITED_RATE_RATIO = 0.7;

    /** A low figure for the phases after the backfill together, as on a node under load. */
    private static final double ROWS_PER_SECOND_AFTER_BACKFILL = 150_000;

    private record Sample(long timeNanos, double fraction) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private @Nullable Sample firstSample;

    /** Corrects {@code extrapolatedTime} while the rate limit determines the speed of the backfill, because it does not slow the later phases. */
    static Duration correctForRateLimit(Duration extrapolatedTime, ShadowProgress progress, long maxRowsPerSecond) {
        if (maxRowsPerSecond == 0
                || progress.phase() != ShadowProgress.Phase.BACKFILL
                || progress.copiedRowCount() == 0) {
            return extrapolatedTime;
        }
        double extrapolatedSeconds = extrapolatedTime.toMillis() / 1e3;
        double rowsPerSecond =
                progress.copiedRowCount() / progress.fraction() * (1 - progress.fraction()) / extrapolatedSeconds;
        if (rowsPerSecond < MIN_LIMITED_RATE_RATIO * maxRowsPerSecond) {
            return extrapolatedTime;
        }
        double seconds = (double) (progress.estimatedRowCount() - progress.copiedRowCount()) / maxRowsPerSecond
                + progress.estimatedRowCount() / ROWS_PER_SECOND_AFTER_BACKFILL;
        return Duration.ofMillis((long) (1e3 * Math.min(seconds, extrapolatedSeconds)));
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
        while (nowNanos - samples.getFirst().timeNanos() > WINDOW_NANOS) {
            samples.removeFirst();
        }
        Sample oldest = samples.getFirst();
        double gain = fraction - oldest.fraction();
        boolean isStarting = fraction < MIN_EARLY_FRACTION && nowNanos - firstSample.timeNanos() < WINDOW_NANOS;
        return gain <= 0 || isStarting
                ? null
                : Duration.ofNanos((long) ((1 - fraction) / gain * (nowNanos - oldest.timeNanos())));
    }
}
