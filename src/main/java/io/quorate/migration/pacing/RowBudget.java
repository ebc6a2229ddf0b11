package io.quorate.migration.pacing;

/** Tracks how far a build is ahead of the operator's row limit. Not thread-safe. */
final class RowBudget {
    /** Rows are charged when their task ends, so the time that it ran must count in their favor. */
    private static final int MAX_CREDIT_SECONDS = 1;

    private double rowsPerSecond = Double.POSITIVE_INFINITY;
    private double excessRows;
    private long updateNanos;

    /** {@code newRowsPerSecond} is 0 during a pause, and infinite without a limit. */
    void setRate(double newRowsPerSecond, long nowNanos) {
        excessRows = getExcessRows(nowNanos);
        rowsPerSecond = newRowsPerSecond;
    }

    void chargeRows(double rowCount, long nowNanos) {
        advanceTime(nowNanos);
        excessRows += rowCount;
    }

    double getExcessRows(long nowNanos) {
        advanceTime(nowNanos);
        return Math.max(0, excessRows);
    }

    private void advanceTime(long nowNanos) {
        excessRows = Double.isInfinite(rowsPerSecond)
                ? 0
                : Math.max(
                        -rowsPerSecond * MAX_CREDIT_SECONDS,
                        excessRows - rowsPerSecond * (nowNanos - updateNanos) / 1e9);
        updateNanos = nowNanos;
    }
}
