package io.quorate.migration.shadow;

import java.time.Duration;

/**
 * Spaces the replies to a table's commits, so that a build's costly expressions take about half of the apply thread at
 * most. A session has one commit in progress, so a later reply slows its writes. Thread-safe.
 */
final class WritePacer {
    private static final int INTERVAL_TO_COST_RATIO = 2;
    private static final int AVERAGED_ENTRY_COUNT = 8;

    /** Replies may be this far ahead of their schedule, so that an occasional costly row delays none. */
    private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();

    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    /** The exponential moving average over the table's entries. */
    private long entryCostNanos;

    private long nextReplyNanos;

    WritePacer(long nowNanos) {
        nextReplyNanos = nowNanos;
    }

    synchronized void startEntry() {
        entryCostNanos -= Math.ceilDiv(entryCostNanos, AVERAGED_ENTRY_COUNT);
    }

    /** Adds to the cost of the current entry. */
    synchronized void addCost(long costNanos) {
        entryCostNanos += costNanos / AVERAGED_ENTRY_COUNT;
    }

    /** Returns the earliest time of the reply to a commit, in nanoseconds after {@code nowNanos}. */
    synchronized long reserveReplyDelay(long nowNanos) {
        long delayNanos = Math.clamp(nextReplyNanos - nowNanos, 0, MAX_DELAY_NANOS);
        nextReplyNanos = nowNanos + delayNanos + INTERVAL_TO_COST_RATIO * entryCostNanos;
        return Math.max(0, delayNanos - BURST_NANOS);
    }
}
