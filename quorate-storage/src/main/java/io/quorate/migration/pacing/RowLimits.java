package io.quorate.migration.pacing;

/** What the operator's row limit leaves for a build that is behind (journal/returning-nodes.md). */
public final class RowLimits {
    /** A node that is behind the most advanced build may run at this multiple of the limit. */
    public static final double CATCH_UP_FACTOR = 4;

    /** The same for a node that serves no reads, where the build delays no client. */
    public static final double OUT_OF_SERVICE_CATCH_UP_FACTOR = 32;

    /** About the lowest rate of a paced build at peak load in journal/separate-machines.md. */
    private static final double MIN_UNLIMITED_ROWS_PER_SECOND = 250_000;

    private RowLimits() {}

    /** Returns how many times faster a build would at least run without {@code maxRowsPerSecond}, which is 0 for no limit. */
    public static double estimateSpeedup(long maxRowsPerSecond) {
        return maxRowsPerSecond == 0 ? 1 : Math.max(1, MIN_UNLIMITED_ROWS_PER_SECOND / maxRowsPerSecond);
    }

    /** Returns how many times faster than the others a build is expected to run while it is behind. */
    public static double estimateCatchUpSpeedup(long maxRowsPerSecond) {
        return Math.min(CATCH_UP_FACTOR, estimateSpeedup(maxRowsPerSecond));
    }
}
