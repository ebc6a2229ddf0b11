package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.LockingScan;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.LockedRowList;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects and locks the rows of a locking query, an UPDATE or a DELETE.
 *
 * <p>At READ COMMITTED, nothing protects the keys that a scan has passed, so the previous holder of a row that it then
 * locks may have written there. The scan is repeated, under the locks that it has, if that can have happened.
 *
 * @param residual the conjuncts with subqueries, which a scan must not evaluate while it can release their locks
 * @param ordering the order in which {@code limit} applies, or null for that of {@code path}
 * @param update whether the statement is an UPDATE
 */
public record LockingRead(
        AccessPath path,
        @Nullable Expression residual,
        Statement.Locking mode,
        @Nullable Ordering ordering,
        Limit limit,
        boolean update) {
    /** Ends a statement that finds newly inserted rows to wait for in every scan. */
    private static final int MAX_SCAN_COUNT = 8;

    /** Passes the values of the selected rows to {@code consumer} until it returns false. */
    boolean produceRows(TableWrites writes, ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        return context.getTransaction().isRepeatableRead()
                ? streamRows(writes, context, consumer)
                : lockRows(writes, context).stream().map(LockedRow::getValues).allMatch(consumer);
    }

    /** Like {@link #produceRows} without a repeated scan, and locks no row beyond the last that {@code consumer} takes. */
    boolean streamRows(TableWrites writes, ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        // Range locks protect the rows at REPEATABLE READ, so a query needs no memory for each of them.
        return new LockingScan(path, writes, mode, context)
                .visitRows(
                        !context.getTransaction().isRepeatableRead(),
                        false,
                        row -> !matchesResidual(row, context) || consumer.test(row.getValues()));
    }

    /** Returns the selected rows in order, each with its row lock. */
    public List<LockedRow> lockRows(TableWrites writes, ExecutionContext context) {
        return lockRows(writes, context, limit.getEnd(context));
    }

    /** {@code maxRowCount} replaces {@code limit}. */
    public List<LockedRow> lockRows(TableWrites writes, ExecutionContext context, long maxRowCount) {
        if (maxRowCount == 0) {
            return List.of();
        }
        Transaction transaction = context.getTransaction();
        LockingScan scan = new LockingScan(path, writes, mode, context);
        MemoryAccount memory = context.getMemory();
        long initialBytes = memory.getUsedBytes();
        int lockPosition = transaction.getLocks().getLockPosition();
        for (int scanCount = 1; ; scanCount++) {
            int conflictCount = transaction.getLocks().getConflictCount();
            List<LockedRow> rows = ordering == null
                    ? lockFirstRows(scan, maxRowCount, writes.getLocker(), context)
                    : lockSortedRows(scan, ordering.createSorter(context, maxRowCount), writes.getLocker(), context);
            boolean mayBeOutdated = scan.hasMissedWrite()
                    && mode.lockWait() != Statement.LockWait.SKIP_LOCKED
                    && scanCount < MAX_SCAN_COUNT
                    && (transaction.getLocks().getConflictCount() > conflictCount
                            || (scanCount == 1 && transaction.getLocks().getLockPosition() > lockPosition));
            if (rows != null && !mayBeOutdated) {
                if (scanCount > 1) {
                    transaction.getLocks().releaseOtherLocksAfter(lockPosition, rows);
                }
                return rows;
            }
            memory.addBytes(initialBytes - memory.getUsedBytes());
        }
    }

    /** Locks a row only once it has passed {@link #residual}, and returns null if it has changed until then. */
    private @Nullable List<LockedRow> lockFirstRows(
            LockingScan scan, long maxRowCount, RowLocker locker, ExecutionContext context) {
        // InnoDB has semi-consistent reads under the same conditions.
        boolean semiConsistent =
                update && !context.getTransaction().isRepeatableRead() && path.getIndexNumber() == TableLayout.PRIMARY;
        List<LockedRow> rows = new LockedRowList(path.getTable());
        boolean isExhausted = scan.visitRows(residual == null, semiConsistent, row -> {
            if (!matchesResidual(row, context)) {
                return true;
            }
            LockedRow locked = residual == null ? row : lockUnchangedRow(row, locker);
            if (locked == null) {
                return false;
            }
            context.getMemory().addBytes(MemoryAccount.estimateRowBytes(row.getValues()));
            rows.add(locked);
            return rows.size() < maxRowCount;
        });
        return isExhausted || rows.size() == maxRowCount ? rows : null;
    }

    /** Under a LIMIT, locks only the rows that the sort retains, and returns null if one of those has changed. */
    private @Nullable List<LockedRow> lockSortedRows(
            LockingScan scan, Ordering.Sorter<LockedRow> sorter, RowLocker locker, ExecutionContext context) {
        boolean locksEveryRow = limit.count() == null && residual == null;
        scan.visitRows(locksEveryRow, false, row -> {
            if (matchesResidual(row, context)) {
                sorter.addItem(row.getValues(), row);
            }
            return true;
        });
        List<LockedRow> sorted = sorter.listItems();
        if (locksEveryRow) {
            return sorted;
        }
        List<LockedRow> unchanged = new ArrayList<>();
        for (LockedRow row : sorted) {
            LockedRow locked = lockUnchangedRow(row, locker);
            if (locked != null) {
                unchanged.add(locked);
            }
        }
        return unchanged.size() == sorted.size() ? unchanged : null;
    }

    private @Nullable LockedRow lockUnchangedRow(LockedRow row, RowLocker locker) {
        LockedRow locked =
                locker.lockRow(path.getTable().getKeyCodec(TableLayout.PRIMARY).encodeKey(row.getValues()), mode);
        return locked != null && Arrays.equals(locked.getImage(), row.getImage()) ? locked : null;
    }

    private boolean matchesResidual(LockedRow row, ExecutionContext context) {
        return residual == null || residual.isTrue(row.getValues(), context);
    }
}
