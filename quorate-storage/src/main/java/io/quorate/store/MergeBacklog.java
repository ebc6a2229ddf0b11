package io.quorate.store;

/**
 * How far merges are behind, and the response: first more threads, and then a slower replay.
 *
 * @param excessBytes the space that waits to be freed
 */
record MergeBacklog(long excessBytes, long lastLevelBytes, int level0FileCount) {
    static final int MAX_THREAD_COUNT = 4;

    /** Apply keeps an eighth of its speed, so no compaction that fails can stop a replay. */
    static final double MAX_DELAY_FACTOR = 7;

    private static final double EXCESS_SHARE_PER_UNIT = 0.01;

    /** Two more files than are due arrive while the merges of other keyspaces run. */
    static final int MAX_USUAL_FILE_COUNT = MergePlanner.LEVEL_0_FILE_COUNT + 2;

    int countThreads(long baseLevelBytes) {
        return Math.clamp(1 + (long) countUnits(baseLevelBytes), 1, MAX_THREAD_COUNT);
    }

    /** Returns the time for which a replay should pause, as a multiple of the time that it has worked. */
    double computeDelayFactor(long baseLevelBytes) {
        return Math.clamp(countUnits(baseLevelBytes) - (MAX_THREAD_COUNT - 1), 0, MAX_DELAY_FACTOR);
    }

    /** One merge of level 0 adds up to {@code baseLevelBytes} at once, so no unit is smaller. */
    private double countUnits(long baseLevelBytes) {
        return Math.max(
                excessBytes / Math.max(EXCESS_SHARE_PER_UNIT * lastLevelBytes, (double) baseLevelBytes),
                level0FileCount - MAX_USUAL_FILE_COUNT);
    }
}
