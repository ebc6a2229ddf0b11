package io.quorate.node.check;

import java.time.Duration;

/** Decides when a snapshot's receiver stops an unfinished comparison and serves reads. */
final class ComparisonLimit {
    /** The upper bound, for a group that completes no steps. */
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Duration TARGET_DURATION = Duration.ofSeconds(5);

    /** Keeps a slow primary or disk from reducing the comparison to nothing. */
    private static final int MIN_STEP_COUNT = 4;

    private ComparisonLimit() {}

    /** {@code stepCount} counts the steps that compared at least one range. */
    static boolean isReached(Duration elapsedTime, int stepCount) {
        Duration limit = stepCount >= MIN_STEP_COUNT ? TARGET_DURATION : TIMEOUT;
        return elapsedTime.compareTo(limit) >= 0;
    }
}
