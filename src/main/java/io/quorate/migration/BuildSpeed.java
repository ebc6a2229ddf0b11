package io.quorate.migration;

import java.time.Duration;

/**
 * Converts the work of a build to elapsed time on this node. The last long build sets the ratio, which then includes
 * the node's hardware and the pacing under its load. Thread-safe.
 */
public final class BuildSpeed {
    /** Flushes, catch-up and the cut-over, which do not depend on the table's size. */
    private static final Duration FIXED_TIME = Duration.ofMillis(200);

    private static final Duration MIN_MEASURED_WORK = Duration.ofSeconds(2);

    /** Before any measurement, the disk is assumed to limit a build beyond this many workers. */
    private static final int MAX_ASSUMED_SPEEDUP = 8;

    private volatile double speedup;

    BuildSpeed(int workerCount) {
        speedup = Math.min(workerCount, MAX_ASSUMED_SPEEDUP);
    }

    public Duration estimateTime(BuildEstimate estimate) {
        return estimate.workTime().isZero()
                ? Duration.ZERO
                : FIXED_TIME.plusNanos((long) (estimate.workTime().toNanos() / speedup));
    }

    /** Records a build that ran from its start to its end without a pause or a rate limit. */
    void recordBuild(BuildEstimate estimate, Duration elapsedTime) {
        if (estimate.workTime().compareTo(MIN_MEASURED_WORK) >= 0) {
            speedup = (double) estimate.workTime().toNanos()
                    / Math.max(elapsedTime.minus(FIXED_TIME).toNanos(), elapsedTime.toNanos() / 2);
        }
    }
}
