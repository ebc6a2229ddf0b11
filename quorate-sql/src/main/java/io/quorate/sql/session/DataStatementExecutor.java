package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.QueryPlan;
import io.quorate.sql.plan.RowSource;
import io.quorate.sql.plan.StatementPlan;
import io.quorate.sql.write.UpdatePlan;
import io.quorate.sql.write.WritePlan;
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
        StatementAdmission admission = execution.admission;
        if (!admission.takesLocks()) {
            admission.admitQuery();
            StatementPlan plan = execution.getPlan(statement);
            admission.admitTables(plan.tables());
            runQuery((Statement.Select) statement, (QueryPlan) plan.root());
            return Outcome.RESULT_SET;
        }
        return executeWithLocks(statement, admission.admitLocks());
    }

    /** Evaluates an admitted expression of SET or DO. Its value or error waits for what a locking query's reply does. */
    @Nullable
    Object evaluateExpression(Expression expression) {
        Object value;
        try {
            value = expression.evaluate(execution);
        } catch (SqlException e) {
            if (mayDependOnRows(e)) {
                awaitExpressionObservations();
            }
            throw e;
        }
        awaitExpressionObservations();
        return value;
    }

    private void awaitExpressionObservations() {
        long epoch = execution.admission.getExpressionEpoch();
        if (epoch != CommitService.NO_EPOCH) {
            checkLayouts();
            var _ = execution.awaitResult(confirmObservations(execution.getTransaction(), epoch));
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
            RowSource rows = execution.admission.takesLocks()
                    ? RowSource.fromList(_ -> collectLockedRows(plan, maxRowCount))
                    : plan.rows();
            rows.produceRows(execution, row -> {
                results.addRow(row);
                return results.getRowCount() < maxRowCount;
            });
        }
    }

    private List<@Nullable Object[]> collectLockedRows(QueryPlan plan, long maxRowCount) {
        List<@Nullable Object[]> rows = plan.rows().collectRows(execution, maxRowCount);
        execution.validateReads();
        checkLayouts();
        return rows;
    }

    private void checkLayouts() {
        execution.getTransaction().checkStatementLayouts(!execution.effects.isIrreversible());
    }

    private Outcome executeWithLocks(Statement.DataStatement statement, long epoch) {
        SessionTransactions transactions = execution.session.transactions;
        Transaction transaction = transactions.getOrBeginTransaction();
        runner.validator.beginAttempt(transaction);
        int undoPosition = transaction.getUndoPosition();
        UpdateResult result = null;
        try {
            StatementPlan plan = execution.getPlan(statement);
            if (plan.root() instanceof WritePlan) {
                execution.control.getTrace().markAsWrite();
            }
            // A write that uses only its target reads every row under a lock, which names the commit that it depends
            // on.
            if (transactions.isMultiStatement() && plan.tables().size() != 1) {
                transactions.awaitDeferredDependencies(execution.control);
                transaction.checkEpoch();
            }
            execution.admission.admitTables(plan.tables());
            if (plan.root() instanceof WritePlan write) {
                if (!hasIgnore(statement)) {
                    execution.enforceStrictMode();
                }
                if (execution.getCommitTag() != null && !transactions.isMultiStatement()) {
                    execution.effects.refuseStateChanges();
                }

                int acquisitionCount = transaction.getLocks().getAcquisitionCount();
                int lockPosition = transaction.getLocks().getLockPosition();
                result = executeWrite(write, statement);
                checkLayouts();
                if (transactions.isMultiStatement()
                        && write instanceof UpdatePlan update
                        && transaction.getLocks().getAcquisitionCount() == acquisitionCount + 1
                        && transaction.getLocks().getLockPosition() == lockPosition + 1
                        && transaction.getUndoPosition() == undoPosition + 1) {
                    update.deferDependency(execution);
                }
                if (transaction.isLarge() && !transactions.isMultiStatement()) {
                    execution.control.requireWorker();
                }
            } else {
                runner.results.setBarrier(() -> confirmObservations(transaction, epoch));
                runQuery((Statement.Select) statement, (QueryPlan) plan.root());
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
                        ? awaitDependencies(transaction)
                        : transactions.commit(execution.createSessionResult(result), execution.createLockRequester()));
    }

    private UpdateResult executeWrite(WritePlan write, Statement.DataStatement statement) {
        try {
            return write.executeWrite(execution);
        } catch (SqlException e) {
            // MySQL continues with a warning, and with a value that depends on its plan.
            throw e.getCode() == ErrorCode.SUBQUERY_MULTIPLE_ROWS && hasIgnore(statement)
                    ? SqlException.unsupported("IGNORE of a subquery that returns more than 1 row")
                    : e;
        }
    }

    /** Without a log entry of its own, a reply waits for the pending images that it read and for a majority. */
    private CompletableFuture<?> confirmObservations(Transaction transaction, long epoch) {
        CommitService commitService = execution.session.services.commitService;
        CompletableFuture<?> confirmation =
                CommitService.adaptCallback(callback -> commitService.confirmEpoch(epoch, callback));
        if (execution.session.transactions.isMultiStatement()
                && !transaction.isLarge()
                && transaction.getLocks().hasWaiters()) {
            commitService.flushEntries();
        }
        return CompletableFuture.allOf(awaitDependencies(transaction), confirmation);
    }

    /** An open transaction holds its locks during this wait, which therefore must not include the filling of a batch. */
    private CompletableFuture<?> awaitDependencies(Transaction transaction) {
        if (execution.session.transactions.isMultiStatement()) {
            transaction.getLocks().flushDependencies();
        }
        return transaction.getLocks().drainDependencies();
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
            case Statement.JoinUpdate update -> update.ignore();
            case Statement.JoinDelete delete -> delete.ignore();
            case Statement.Select _ -> false;
        };
    }
}
