package io.quorate.sql.plan;

import io.quorate.language.expression.Binding;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.transaction.TableLayout;
import java.time.Duration;

/** Ends the use of a plan whose join order was chosen for a much smaller or larger table. Thread-safe. */
final class RowCountGuard implements Binding.TypeGuard {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_RATIO = 4;

    /** Any order is fast enough for tables up to this size. */
    private static final long MIN_ROW_COUNT = 100;

    private final TableLayout table;
    private final long plannedRowCount;
    private volatile long checkNanos = System.nanoTime();
    private volatile boolean isOutdated;

    RowCountGuard(TableLayout table, long rowCount) {
        this.table = table;
        plannedRowCount = Math.max(MIN_ROW_COUNT, rowCount);
    }

    @Override
    public boolean isSatisfied(EvaluationContext context) {
        if (!isOutdated && System.nanoTime() - checkNanos > CHECK_INTERVAL_NANOS) {
            long rowCount = Math.max(MIN_ROW_COUNT, ((ExecutionContext) context).estimateRowCount(table));
            isOutdated = rowCount > MAX_RATIO * plannedRowCount || plannedRowCount > MAX_RATIO * rowCount;
            checkNanos = System.nanoTime();
        }
        return !isOutdated;
    }
}
