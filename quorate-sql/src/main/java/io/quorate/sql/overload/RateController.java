package io.quorate.sql.overload;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many new transactions a second are admitted (journal/admission-control.md). Not thread-safe.
 *
 * <p>The throughput during a persistent backlog is the capacity. The limit stays above a fixed fraction of it, so refusals
 * can use only the processor time that this leaves, even if clients repeat them without a pause.
 */
final class RateController {
    static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private static final double MIN_CAPACITY_FRACTION = 0.82;
    private static final double DECREASE_FACTOR = 0.9;

    /** The limit rises by this fraction for each consecutive sample without a backlog, up to the maximum. */
    private static final double INCREASE_STEP = 0.005;

    private static final double MAX_INCREASE = 0.1;

    /** The time constant of the smoothed throughput. */
    private static final long SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The limit is removed after this time without a refusal or a backlog. */
    private static final long RELEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** If refusals have not ended a backlog within this time, or half of it if they are costly, they pause, and the capacity is measured again. */
    private static final long MAX_INEFFECTIVE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Refusals that end no backlog only cost throughput, so each consecutive pause is twice as long, within these bounds. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final BacklogDetector detector = new BacklogDetector();
    private double limit = UNLIMITED;
    private double throughput;
    private double capacity;
    private double increase;
    private long unusedNanos;
    private long unreachedNanos;
    private long ineffectiveNanos;
    private long nextPauseNanos = MIN_PAUSE_NANOS;
    private long remainingPauseNanos;
    private boolean hasBacklog;

    boolean hasBacklog() {
        return hasBacklog;
    }

    /** Returns the limit until the next sample. While {@code isWarmingUp}, the throughput is not the capacity. */
    double updateLimit(LoadSample sample, boolean isWarmingUp) {
        double weight = (double) sample.durationNanos() / (sample.durationNanos() + SMOOTHING_NANOS);
        throughput += weight * (sample.getAdmittedPerSecond() - throughput);
        remainingPauseNanos = Math.max(0, remainingPauseNanos - sample.durationNanos());
        boolean isPersistent = detector.recordSample(sample);
        hasBacklog = detector.hasBacklog(sample);
        if (!detector.isBacklogOngoing()) {
            nextPauseNanos = MIN_PAUSE_NANOS;
            remainingPauseNanos = 0;
        }
        if (isWarmingUp || sample.durationNanos() >= RELEASE_NANOS) {
            limit = UNLIMITED;
        } else if (limit != UNLIMITED) {
            adjustLimit(sample);
        } else if (isPersistent && remainingPauseNanos == 0) {
            adoptCapacity();
        }
        return limit;
    }

    private void adjustLimit(LoadSample sample) {
        boolean hasRefused = sample.refusedCount() > 0;
        unusedNanos = hasBacklog || hasRefused ? 0 : unusedNanos + sample.durationNanos();
        unreachedNanos = hasBacklog && !hasRefused ? unreachedNanos + sample.durationNanos() : 0;
        // Refusals that do not even outnumber the admissions are costly, and cannot end a large overload.
        int costFactor = sample.refusedCount() < sample.admittedCount() ? 2 : 1;
        ineffectiveNanos = detector.isBacklogOngoing() ? ineffectiveNanos + costFactor * sample.durationNanos() : 0;
        if (unusedNanos >= RELEASE_NANOS) {
            limit = UNLIMITED;
        } else if (ineffectiveNanos >= MAX_INEFFECTIVE_NANOS) {
            limit = UNLIMITED;
            remainingPauseNanos = nextPauseNanos;
            nextPauseNanos = Math.min(2 * nextPauseNanos, MAX_PAUSE_NANOS);
        } else if (hasBacklog && hasRefused) {
            increase = 0;
            limit = Math.max(MIN_CAPACITY_FRACTION * capacity, DECREASE_FACTOR * Math.min(limit, throughput));
        } else if (unreachedNanos >= MEASUREMENT_NANOS) {
            // The node cannot keep up with the limit.
            adoptCapacity();
        } else if (hasRefused && sample.completedCount() > sample.refusedCount()) {
            increase = Math.min(increase + INCREASE_STEP, MAX_INCREASE);
            limit *= 1 + increase;
        }
    }

    private void adoptCapacity() {
        capacity = Math.max(1, throughput);
        limit = MIN_CAPACITY_FRACTION * capacity;
        increase = 0;
        unusedNanos = 0;
        unreachedNanos = 0;
        ineffectiveNanos = 0;
    }
}
