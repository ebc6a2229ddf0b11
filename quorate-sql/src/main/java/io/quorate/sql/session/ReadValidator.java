package io.quorate.sql.session;

import io.quorate.language.runtime.Suspension;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.TableScan;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionLocks;
import io.quorate.transaction.TransactionManager;
import io.quorate.transaction.WriteWatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one statement from using what it has read or generated before a wait (journal/statement-waits.md). Locks are
 * released when a commit is submitted, and replies precede apply, so a snapshot that follows a lock first waits for the
 * earlier holders' commits. A statement whose snapshot, subquery result or generated id precedes a wait starts again.
 */
final class ReadValidator {
    /** A restarted statement keeps its locks, so it can wait again only for other rows. After the last restart its reads are as old as MySQL's. */
    private static final int MAX_READ_RESTART_COUNT = 4;

    private static final int MAX_ID_RESTART_COUNT = 16;
    private static final int NO_READ = -1;

    /** The transaction of the current attempt, if the statement takes locks. */
    private @Nullable Transaction transaction;

    /** The tables of the attempt's cached locking reads. */
    private @Nullable Map<Long, WriteWatch> watchesByTableId;

    private boolean hasMissedWrite;

    private boolean hasEarlierSnapshot;
    private boolean hasUnreadSnapshot;
    private int initialAcquisitionCount;

    /** The transaction's conflict count at the first read whose result the statement keeps. */
    private int firstReadConflictCount = NO_READ;

    private int readRestartCount;
    private int idRestartCount;
    private boolean isRestarting;

    /** Precedes each attempt of a statement that takes locks. */
    void beginAttempt(Transaction current) {
        if (transaction == null) {
            hasEarlierSnapshot = current.hasSnapshot();
            initialAcquisitionCount = current.getLocks().getAcquisitionCount();
        }
        if (!current.hasSnapshot()) {
            firstReadConflictCount = NO_READ;
        }
        transaction = current;
        watchesByTableId = null;
        hasMissedWrite = false;
    }

    /** Returns whether the attempt has ended in {@link #restartForNewReads}, and its transaction continues with the next. */
    boolean tryRetainLocks() {
        if (!isRestarting || transaction == null) {
            return false;
        }
        isRestarting = false;
        if (!hasEarlierSnapshot) {
            transaction.closeSnapshot();
        }
        transaction.endStatement();
        return true;
    }

    /** Returns once a new snapshot of {@code tables} has the commits of all earlier holders of the statement's row locks. */
    void awaitRowLockHolders(Execution execution, List<TableDefinition> tables) {
        if (transaction == null || transaction.getLocks().getAcquisitionCount() == initialAcquisitionCount) {
            return;
        }
        TransactionManager manager = execution.session.services.getTransactions();
        boolean outlastsStatement = transaction.isRepeatableRead() && execution.session.transactions.isMultiStatement();
        // Writes of a hot row that only read other tables do not wait for each other's apply.
        if (outlastsStatement
                || tables.stream().anyMatch(table -> manager.getGate().hasUnappliedCommit(table.id()))) {
            TransactionLocks locks = transaction.getLocks();
            locks.flushDependencies();
            var _ = execution.awaitResult(locks.combineDependencies());
            var _ = execution.awaitResult(manager.getVisibilityBarrier());
        }
    }

    /**
     * Returns true if a new snapshot has all writes of the table locks that have ended. Otherwise waits for those, and
     * returns false, because another lock may have begun meanwhile.
     */
    boolean awaitTableLockHolders(Execution execution) {
        var barrier = execution.session.services.getTransactions().getUnlockBarrier();
        boolean isDone = barrier.isDone();
        execution.control.awaitOrSuspend(barrier);
        return isDone;
    }

    void recordSnapshotOpening() {
        hasUnreadSnapshot = true;
    }

    /** Returns whether this statement has opened the transaction's snapshot, and has not yet read from it. */
    boolean hasUnreadSnapshot() {
        return hasUnreadSnapshot;
    }

    void recordSnapshotRead() {
        hasUnreadSnapshot = false;
        if (!hasEarlierSnapshot) {
            recordRead();
        }
    }

    /** Precedes the run of a subquery or derived table whose rows are kept. At REPEATABLE READ, range locks protect them. */
    void recordCachedRead(Execution execution, PlanNode rows) {
        if (transaction != null && !transaction.isRepeatableRead()) {
            recordRead();
            Map<Long, WriteWatch> watches = watchesByTableId != null ? watchesByTableId : new HashMap<>();
            watchesByTableId = watches;
            TableScan.listScans(rows)
                    .map(TableScan::table)
                    .filter(execution::locksRows)
                    .forEach(table -> watches.computeIfAbsent(
                            table.getTableId(),
                            _ -> execution.getWrites(table).getLocker().watchWrites()));
        }
    }

    /** Records that a scan has waited, in itself or in the rest of its join, and that a row was written behind it. */
    void recordMissedWrite() {
        hasMissedWrite = true;
    }

    /** A statement that cannot restart rechecks its rows instead, like a last attempt. */
    boolean hasOutdatedCache() {
        return watchesByTableId != null && watchesByTableId.values().stream().anyMatch(WriteWatch::hasWrites);
    }

    private void recordRead() {
        if (transaction != null && firstReadConflictCount == NO_READ) {
            firstReadConflictCount = transaction.getLocks().getConflictCount();
        }
    }

    /** Follows the selection of the statement's rows, and restarts it if it has waited for a lock since its first kept read. */
    void validateReads(Execution execution) {
        if (transaction != null
                && (hasMissedWrite
                        || (firstReadConflictCount != NO_READ
                                && transaction.getLocks().getConflictCount() != firstReadConflictCount))) {
            restartForNewReads(execution);
        }
    }

    void restartForNewReads(Execution execution) {
        if (!execution.effects.isIrreversible() && readRestartCount++ < MAX_READ_RESTART_COUNT) {

            isRestarting = true;
            throw Suspension.planAgain();
        }
    }

    /** Restarts a statement whose generated id another row has taken, so that its ids stay consecutive. Returns if it cannot. */
    void restartForNewIds(Execution execution) {
        if (!execution.effects.isIrreversible() && idRestartCount++ < MAX_ID_RESTART_COUNT) {
            throw Suspension.planAgain();
        }
    }
}
