package io.quorate.sql.session;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.Plan;
import io.quorate.sql.plan.QueryPlan;
import io.quorate.sql.plan.RowSource;
import io.quorate.sql.write.WritePlan;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.TableAccess;
import io.quorate.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a query or a write in the session's transaction, and decides what its reply must wait for. */
record DataStatementExecutor(StatementRunner runner, Execution execution) {
    Outcome executeStatement(Statement.DataStatement statement) {
        SqlSession session = execution.session;
        Duration selectTimeout = session.state.getSettings().getSelectTimeout();
        if (statement instanceof Statement.Select && !selectTimeout.isZero()) {
            execution.control.setTimeout(selectTimeout);
        }
        if (session.transactions.locks.holdsTableLocks()) {
            checkTableLocks(statement);
        }
        if (statement instanceof Statement.Select select && (select.locking() == null || select.from() == null)) {
            if (select.from() != null) {
                session.transactions.checkEpoch();
                if (session.transactions.hasSnapshot()) {
                    execution.checkReplicaReadable();
                } else {
                    runner.confirmQuery();
                }
                leaveEventLoopIfDiskBound();
            }
            QueryPlan plan = (QueryPlan) execution.getPlan(select);
            if (plan.access() != null) {
                // As in MySQL, even a query that reads no row waits for a WRITE lock and begins the transaction.
                execution.awaitAccess(
                        plan.access().path().getTable().getDefinition().id(), TableAccess.PLAIN_READ);
                session.transactions.getOrBeginTransaction();
            }
            runQuery(select, plan);
            return Outcome.RESULT_SET;
        }
        session.checkRole(Role.WRITER, "Changing or locking rows");
        session.transactions.checkEpoch();
        if (!(statement instanceof Statement.Select select)
                || requireNonNull(select.locking()).exclusive()) {
            session.transactions.checkWritable();
        }
        long epoch = session.requireWritableEpoch();
        if (statement instanceof Statement.Insert insert
                && insert.query() != null
                && !session.transactions.hasSnapshot()) {
            runner.confirmRead();
        }
        leaveEventLoopIfDiskBound();
        return executeWithLocks(statement, epoch);
    }

    /**
     * An event loop would wait for one disk read at a time, and delay all its connections (journal/large-tables.md).
     */
    private void leaveEventLoopIfDiskBound() {
        if (execution.session.services.store.isDiskBound()) {
            execution.control.leaveEventLoop();
        }
    }

    private void checkTableLocks(Statement.DataStatement statement) {
        switch (statement) {
            case Statement.Select select ->
                checkTableLock(
                        select.from(),
                        select.locking() != null && select.locking().exclusive());
            case Statement.Update update -> checkTableLock(update.table(), true);
            case Statement.Delete delete -> checkTableLock(delete.table(), true);
            case Statement.Insert insert -> {
                checkTableLock(insert.table(), true);
                if (insert.query() != null) {
                    checkTableLocks(insert.query());
                }
            }
        }
    }

    private void checkTableLock(@Nullable TableSource source, boolean exclusive) {
        if (source instanceof TableSource.Named table) {
            String database = table.database() != null ? table.database() : execution.getDatabase();
            if (database != null && !execution.session.services.metadata.isSystemDatabase(database)) {
                Catalog catalog = execution.session.services.store.getCatalog();
                execution.session.transactions.locks.checkTableLock(
                        table.alias(), lock -> lock.coversTable(catalog, database, table), exclusive);
            }
        }
    }

    private void runQuery(Statement.Select select, QueryPlan plan) {
        SessionStatement.checkColumnCount(plan.columns());
        SessionSettings settings = execution.session.state.getSettings();
        long maxRowCount = select.selection().limit() == null ? settings.getSelectLimit() : Long.MAX_VALUE;
        ResultBuffer results = runner.results;
        results.beginResultSet(plan.columns());
        if (maxRowCount > 0) {
            // A locking query sends no row before it has all its locks, because a deadlock can restart it.
            RowSource rows = select.locking() == null
                    ? plan.rows()
                    : RowSource.fromList(_ -> collectLockedRows(plan, maxRowCount));
            rows.produceRows(execution, row -> {
                results.addRow(row);
                return results.getRowCount() < maxRowCount;
            });
        }
    }

    private List<@Nullable Object[]> collectLockedRows(QueryPlan plan, long maxRowCount) {
        List<@Nullable Object[]> rows = plan.rows().collectRows(execution, maxRowCount);
        checkLayouts();
        return rows;
    }

    private void checkLayouts() {
        execution.getTransaction().checkStatementLayouts(!execution.effects.isIrreversible());
    }

    private Outcome executeWithLocks(Statement.DataStatement statement, long epoch) {
        SessionTransactions transactions = execution.session.transactions;
        Transaction transaction = transactions.getOrBeginTransaction();
        int undoPosition = transaction.getUndoPosition();
        UpdateResult result = null;
        try {
            Plan plan = execution.getPlan(statement);
            if (plan instanceof WritePlan write) {
                if (!hasIgnore(statement)) {
                    execution.enforceStrictMode();
                }
                if (execution.getCommitTag() != null && !transactions.isMultiStatement()) {
                    execution.effects.refuseStateChanges();
                }
                execution.control.getTrace().markAsWrite();
                result = write.executeWrite(execution);
                checkLayouts();
                if (transaction.isLarge() && !transactions.isMultiStatement()) {
                    execution.control.requireWorker();
                }
            } else {
                runner.results.setBarrier(() -> confirmObservations(transaction, epoch));
                runQuery((Statement.Select) statement, (QueryPlan) plan);
            }
        } catch (RuntimeException | StackOverflowError e) {
            transaction.rollbackTo(undoPosition);
            boolean mayResultFromLayout =
                    e instanceof SqlException error ? mayDependOnRows(error) : !(e instanceof Suspension);
            if (mayResultFromLayout && runner.results.getRowCount() == 0) {
                checkLayouts();
            }
            if (e instanceof SqlException error && mayDependOnRows(error)) {
                return new Outcome(null, error, confirmObservations(transaction, epoch));
            }
            throw e;
        }
        if (result == null || transaction.getUndoPosition() == undoPosition) {
            return new Outcome(result, null, confirmObservations(transaction, epoch));
        }
        return new Outcome(
                result,
                null,
                transactions.isMultiStatement()
                        ? transaction.getLocks().drainDependencies()
                        : transactions.commit(execution.createSessionResult(result), execution.createLockRequester()));
    }

    /** Without a log entry of its own, a reply waits for the pending images that it read and for a majority. */
    private CompletableFuture<?> confirmObservations(Transaction transaction, long epoch) {
        return CompletableFuture.allOf(
                transaction.getLocks().drainDependencies(),
                CommitService.adaptCallback(
                        callback -> execution.session.services.commitService.confirmEpoch(epoch, callback)));
    }

    private static boolean mayDependOnRows(SqlException error) {
        return switch (error.getCode()) {
            case DEADLOCK, LOCK_WAIT_TIMEOUT, LOCK_NOWAIT, QUERY_INTERRUPTED, QUERY_TIMEOUT, WRITE_REFUSED -> false;
            default -> true;
        };
    }

    static boolean hasIgnore(Statement.DataStatement statement) {
        return switch (statement) {
            case Statement.Insert insert -> insert.ignore();
            case Statement.Update update -> update.ignore();
            case Statement.Delete delete -> delete.ignore();
            case Statement.Select _ -> false;
        };
    }
}
