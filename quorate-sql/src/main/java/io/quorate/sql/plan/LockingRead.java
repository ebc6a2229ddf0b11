package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.LockingScan;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.LockedRowList;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionLocks;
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

    /** A sort under a LIMIT releases the locks of the rows that it has discarded once it has this many. */
    private static final int MIN_RELEASE_LOCK_COUNT = 1024;

    /** Passes the values of the selected rows to {@code consumer} until it returns false. */
    boolean produceRows(TableWrites writes, ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        return context.getTransaction().isRepeatableRead()
                ? streamRows(writes, context, consumer)
                : lockRows(writes, context).stream().map(LockedRow::getValues).allMatch(consumer);
    }

    /** Like {@link #produceRows}, but leaves a repetition to the statement, and locks no row beyond the last that {@code consumer} takes. */
    boolean streamRows(TableWrites writes, ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        Transaction transaction = context.getTransaction();
        LockingScan scan = new LockingScan(path, writes, mode, context);
        int conflictCount = transaction.getLocks().getConflictCount();
        // Range locks protect the rows at REPEATABLE READ, so a query needs no memory for each of them.
        boolean isExhausted = scan.visitRows(
                !transaction.isRepeatableRead(),
                false,
                row -> !matchesResidual(row, context) || consumer.test(row.getValues()));
        if (scan.hasMissedWrite() && transaction.getLocks().getConflictCount() != conflictCount) {
            context.recordMissedWrite();
        }
        return isExhausted;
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
        LockingScan scan = new LockingScan(path, writes, mode, context);
        RowLocker locker = writes.getLocker();
        RowLocker.Mark start = locker.createMark();
        MemoryAccount memory = context.getMemory();
        long initialBytes = memory.getUsedBytes();
        List<LockedRow> rows = scanRows(scan, maxRowCount, start, writes, context);
        if (residual == null
                || !context.hasOutdatedCache()
                || locker.listRowsLockedBefore(start, rows).size() == rows.size()) {
            return rows;
        }

        // A cached subquery can lack the writes of a transaction that held a row before this attempt locked it.
        context.restartForNewReads();

        // The last attempt rechecks its rows instead, and replaces those that fail from twice as many candidates.
        for (long candidateCount = maxRowCount; ; ) {
            List<LockedRow> matches = recheckRows(rows, maxRowCount, context);
            if (matches.size() == maxRowCount || rows.size() < candidateCount) {
                locker.releaseOtherRows(start, matches);
                return matches;
            }
            candidateCount *= 2;
            memory.addBytes(initialBytes - memory.getUsedBytes());
            rows = scanRows(scan, candidateCount, start, writes, context);
        }
    }

    /** Returns the first {@code maxRowCount} of {@code rows} that satisfy {@link #residual} when its subqueries run again. */
    private List<LockedRow> recheckRows(List<LockedRow> rows, long maxRowCount, ExecutionContext context) {
        Subqueries.invalidateCachedSets(context);
        List<LockedRow> matches = new LockedRowList(path.getTable());
        rows.stream()
                .filter(row -> matchesResidual(row, context))
                .limit(maxRowCount)
                .forEachOrdered(matches::add);
        return matches;
    }

    /** Repeats {@code scan} until it cannot have missed a write. {@code start} precedes the attempt's first row lock. */
    private List<LockedRow> scanRows(
            LockingScan scan, long maxRowCount, RowLocker.Mark start, TableWrites writes, ExecutionContext context) {
        Transaction transaction = context.getTransaction();
        MemoryAccount memory = context.getMemory();
        long initialBytes = memory.getUsedBytes();
        for (int scanCount = 1; ; scanCount++) {
            int conflictCount = transaction.getLocks().getConflictCount();
            List<LockedRow> rows;
            try {
                rows = ordering == null
                        ? lockFirstRows(scan, maxRowCount, writes.getLocker(), context)
                        : lockSortedRows(
                                scan, ordering.createSorter(context, maxRowCount), writes.getLocker(), context);
            } catch (Suspension e) {
                if (residual != null && !transaction.isRepeatableRead()) {
                    // The next attempt would take the locks of unselected rows for those of an earlier statement.
                    writes.getLocker().releaseOtherRows(start, List.of());
                }
                throw e;
            }

            boolean mayBeOutdated = scan.hasMissedWrite()
                    && mode.lockWait() != Statement.LockWait.SKIP_LOCKED
                    && scanCount < MAX_SCAN_COUNT
                    && (transaction.getLocks().getConflictCount() > conflictCount
                            || (scanCount == 1 && transaction.getLocks().getLockPosition() > start.lockPosition()));
            if (rows != null && !mayBeOutdated) {
                if (scanCount > 1) {
                    writes.getLocker().releaseOtherRows(start, rows);
                }
                return rows;
            }
            memory.addBytes(initialBytes - memory.getUsedBytes());
        }
    }

    /** Returns null if a row has changed between its selection and its lock. */
    private @Nullable List<LockedRow> lockFirstRows(
            LockingScan scan, long maxRowCount, RowLocker locker, ExecutionContext context) {
        boolean isRepeatableRead = context.getTransaction().isRepeatableRead();
        // InnoDB has semi-consistent reads under the same conditions.
        boolean semiConsistent = update && !isRepeatableRead && path.getIndexNumber() == TableLayout.PRIMARY;
        boolean locksRows = residual == null || !isRepeatableRead;
        List<LockedRow> rows = new LockedRowList(path.getTable());
        boolean isExhausted = scan.visitRows(locksRows, semiConsistent, filterByResidual(locker, context, row -> {
            LockedRow locked = locksRows ? row : lockUnchangedRow(row, locker);
            if (locked == null) {
                return false;
            }
            context.getMemory().addBytes(MemoryAccount.estimateRowBytes(row.getValues()));
            rows.add(locked);
            return rows.size() < maxRowCount;
        }));
        return isExhausted || rows.size() == maxRowCount ? rows : null;
    }

    /** Under a LIMIT, keeps only the locks of the rows that the sort retains, and returns null if one of those has changed. */
    private @Nullable List<LockedRow> lockSortedRows(
            LockingScan scan, Ordering.Sorter<LockedRow> sorter, RowLocker locker, ExecutionContext context) {
        boolean locksEveryRow = residual == null
                ? limit.count() == null
                : !context.getTransaction().isRepeatableRead();
        boolean releasesRows = locksEveryRow && limit.count() != null;
        TransactionLocks locks = context.getTransaction().getLocks();
        RowLocker.Mark start = locker.createMark();
        int[] maxLockCount = {MIN_RELEASE_LOCK_COUNT};
        scan.visitRows(locksEveryRow, false, filterByResidual(locker, context, row -> {
            sorter.addItem(row.getValues(), row);
            if (releasesRows && locks.getLockPosition() - start.lockPosition() > maxLockCount[0]) {
                locker.releaseOtherRows(start, sorter.listItems());
                maxLockCount[0] = MIN_RELEASE_LOCK_COUNT + 2 * (locks.getLockPosition() - start.lockPosition());
            }
            return true;
        }));
        List<LockedRow> sorted = sorter.listItems();
        if (releasesRows) {
            locker.releaseOtherRows(start, sorted);
        }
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

    /**
     * Returns a visitor that passes the rows that satisfy {@link #residual} to {@code visitor}. Each row must be locked
     * before its subqueries run, so that nobody adds a child to it in between. At READ COMMITTED that takes a row lock,
     * which the visitor releases if the row fails.
     */
    private Predicate<LockedRow> filterByResidual(
            RowLocker locker, ExecutionContext context, Predicate<LockedRow> visitor) {
        if (residual == null) {
            return visitor;
        }
        RowLocker.Mark[] beforeRow = {locker.createMark()};
        return row -> {
            boolean continues = true;
            if (matchesResidual(row, context)) {
                continues = visitor.test(row);
            } else if (!context.getTransaction().isRepeatableRead()) {
                locker.releaseOtherRows(beforeRow[0], List.of());
            }
            beforeRow[0] = locker.createMark();
            return continues;
        };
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
