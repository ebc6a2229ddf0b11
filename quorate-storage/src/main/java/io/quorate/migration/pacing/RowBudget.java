package io.quorate.migration.pacing;

/** Tracks how far a build is ahead of the operator's row limit. Not thread-safe. */
final class RowBudget {
    /** Rows are charged when their task ends, so the time that it ran must count in their favor. */
    private static final int MAX_CREDIT_SECONDS = 1;

    private double rowsPerSecond = Double.POSITIVE_INFINITY;
    private double excessRows;
    private double deficitRows;
    private double catchUpFactor = 1;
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

    /** Multiplies the rate by {@code rateFactor} until it has allowed {@code rowCount} rows more than the limit. */
    void allowCatchUp(long rowCount, double rateFactor, long nowNanos) {
        advanceTime(nowNanos);
        // Without the credit of a running task, or the rounding of a report, the nodes would drive each other above the
        // limit.
        deficitRows = Math.max(0, rowCount - 1 + Math.min(0, excessRows));
        catchUpFactor = rateFactor;
    }

    /** Returns the rows that the next second allows, those of a catch-up included. */
    double getAllowedRowsPerSecond() {
        return Math.min(rowsPerSecond + deficitRows, catchUpFactor * rowsPerSecond);
    }

    double getExcessRows(long nowNanos) {
        advanceTime(nowNanos);
        return Math.max(0, excessRows);
    }

    private void advanceTime(long nowNanos) {
        if (Double.isInfinite(rowsPerSecond)) {
            excessRows = 0;
        } else {
            double allowedRows = rowsPerSecond * (nowNanos - updateNanos) / 1e9;
            double catchUpRows = Math.min(deficitRows, (catchUpFactor - 1) * allowedRows);
            deficitRows -= catchUpRows;
            excessRows = Math.max(-rowsPerSecond * MAX_CREDIT_SECONDS, excessRows - allowedRows - catchUpRows);
        }
        updateNanos = nowNanos;
    }
}
