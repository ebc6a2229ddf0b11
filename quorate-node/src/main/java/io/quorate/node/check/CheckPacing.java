package io.quorate.node.check;

import java.time.Duration;

/** Decides the pause after each step of the background check. Thread-safe and free of I/O. */
final class CheckPacing {
    /** For the first range of each keyspace in a first comparison, which finds the tables that are empty on a node. */
    static final int FIRST_RANGE_PAUSE_FACTOR = 4;

    /** For a requested pass in a group with traffic, whose steps also wait for the budgets of every node's builds. */
    private static final int EARLY_PAUSE_FACTOR = 4;

    /** A pause is this many times as long as the step before it. */
    private static final int PAUSE_FACTOR = 49;

    private static final Duration PASS_INTERVAL = Duration.ofMinutes(1);

    /** A step that waited for a slow node says nothing about its cost. */
    private static final Duration MAX_CHARGED_TIME = Duration.ofMillis(400);

    private static final long NO_INDEX = -1;

    private long requestedIndex = NO_INDEX;
    private boolean isEarlyPassRequested;

    /** Omits the pauses of an idle group until the end of a pass that starts at {@code logIndex} or later. */
    synchronized void requestPass(long logIndex) {
        requestedIndex = Math.max(requestedIndex, logIndex);
    }

    /** Like {@link #requestPass}, for a node with data to verify. Such a pass may also be faster under traffic. */
    synchronized void requestEarlyPass(long logIndex) {
        requestPass(logIndex);
        isEarlyPassRequested = true;
    }

    synchronized boolean isEarlyPassRequested() {
        return isEarlyPassRequested;
    }

    /**
     * Returns the pause after a step that led from {@code before}, which is unfinished, to {@code after}.
     *
     * @param isEarly whether the step was one of an early pass, and so was charged to the nodes' budgets
     */
    synchronized Duration computePause(
            PassProgress before, PassProgress after, Duration stepTime, boolean isIdle, boolean isEarly) {
        boolean isFinished = after.pass().isFinished();
        if (isFinished && after.startIndex() >= requestedIndex) {
            requestedIndex = NO_INDEX;
            isEarlyPassRequested = false;
        }
        if (isIdle && requestedIndex != NO_INDEX) {
            return Duration.ZERO;
        }
        Duration chargedTime = stepTime.compareTo(MAX_CHARGED_TIME) < 0 ? stepTime : MAX_CHARGED_TIME;
        if (isEarly && isEarlyPassRequested) {
            return chargedTime.multipliedBy(EARLY_PAUSE_FACTOR);
        }
        if (isFinished) {
            return PASS_INTERVAL;
        }
        boolean isFirstRange = before.completedPassCount() == 0
                && before.pass().positions().getFirst().isAtFirstRange();
        return chargedTime.multipliedBy(isFirstRange ? FIRST_RANGE_PAUSE_FACTOR : PAUSE_FACTOR);
    }
}
