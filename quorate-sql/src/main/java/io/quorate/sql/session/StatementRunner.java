package io.quorate.sql.session;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.base.WritePhase;
import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.language.parse.StatementDigest;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.UpdateResult;
import io.quorate.store.payload.StoreException;
import io.quorate.transaction.DeadlockException;
import io.quorate.transaction.StatementReads;
import io.quorate.transaction.StoreReader;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one statement from its first attempt on the event loop, through any suspensions, to its terminal call. One
 * thread at a time runs it; executors and futures order the handoffs.
 */
final class StatementRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementRunner.class);

    /** An autocommit statement that a schema change aborts is run again this many times. */
    private static final int MAX_RETRY_COUNT = 16;

    final ResultBuffer results;
    final ExecutionControl control;
    final StatementMemory memory;
    final ReadValidator validator = new ReadValidator();
    private final SqlSession session;
    private final StatementLoad load;
    private final Function<StatementRunner, Invocation> resolver;

    /** The statement that is only planned, or null if the statement is run. */
    private final @Nullable SessionStatement preparation;

    private final @Nullable CommitTag commitTag;
    private final ResultSink sink;

    /** Null while the store is in memory. */
    private final @Nullable StatementReads reads;

    private final Thread eventLoopThread = Thread.currentThread();
    private @Nullable Execution execution;
    private @Nullable Instant startTime;
    private @Nullable CompletableFuture<@Nullable Void> readConfirmation;
    private int retryCount;
    private @Nullable DeadlockBackoff deadlockBackoff;
    private boolean wasSuspended;

    StatementRunner(
            SqlSession session,
            Function<StatementRunner, Invocation> resolver,
            long statementBytes,
            @Nullable SessionStatement preparation,
            @Nullable CommitTag commitTag,
            ResultSink sink) {
        this.session = session;
        this.resolver = resolver;
        this.commitTag = commitTag;
        this.sink = sink;
        this.preparation = preparation;
        load = new StatementLoad(session, statementBytes);
        control = new ExecutionControl(this::reportActivity, sink.getTrace());
        memory = new StatementMemory(
                session.services.admission, control, session::holdsLocks, sink::reportHighMemoryUsage);
        results = new ResultBuffer(sink, control, memory, session.options.closeConnection());
        StoreReader storeReader = session.services.storeReader;
        reads = storeReader.isDiskBound() ? new StatementReads(storeReader, control, memory) : null;
        session.transactions.setStatementReads(reads);
    }

    /** Returns the value of NOW(). The clock is read at the first use, or before the statement can wait for a lock. */
    Instant getStartTime() {
        if (startTime == null) {
            startTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
        }
        return startTime;
    }

    void kill() {
        control.kill();
        load.releaseBulkPermit();
    }

    void cancel() {
        control.cancel();
        load.releaseBulkPermit();
    }

    private void reportActivity(boolean isComputing) {
        if (!isComputing) {
            load.recordWait();
        }
        sink.reportActivity(isComputing);
    }

    /** May be called from any thread, as it reads only final fields of the attempt. */
    String describeStatement() {
        Execution current = execution;
        return current == null ? "" : current.invocation.statement().getText().toString();
    }

    void start() {
        if (control.getTrace().isEnabled()) {
            control.getTrace().connectionId = session.options.connectionId();
        }
        CompletableFuture<?> condition = load.findStartCondition();
        if (condition == null) {
            runAttempts();
            return;
        }
        wasSuspended = true;
        control.getTrace().enterPhase(WritePhase.QUEUE);
        // A new task bounds the depth of the stack when the end of each statement starts the next.
        runOnEventLoop(condition, () -> session.options.eventLoop().execute(this::resumeAttempts));
    }

    private void runAttempts() {
        while (true) {
            try {
                Outcome outcome = runAttempt();
                if (outcome != null) {
                    control.releaseSlot();
                    control.getTrace().replacePhase(WritePhase.EXECUTION, WritePhase.REPLICATION);
                    if (outcome.barrier().isDone() && isOnEventLoop()) {
                        sendReply(outcome);
                    } else {
                        runOnEventLoop(outcome.barrier(), () -> sendReply(outcome));
                    }
                    return;
                }
            } catch (Suspension suspension) {
                wasSuspended = true;
                endAttempt(null, false);
                results.discardRows();
                memory.releaseWorkingBytes();
                CompletableFuture<?> condition = suspension.getCondition();
                if (reads != null && reads.isSuspended()) {
                    SuspensionStatistics.READ_WAITS.increment();
                }
                if (condition == null) {
                    if (!control.needsAdmission()) {
                        SuspensionStatistics.BLOCKING_READS.increment();
                    }
                    moveToWorker();
                    return;
                }
                if (!condition.isDone()) {
                    control.releaseSlot();
                    if (reads != null && !reads.isSuspended()) {
                        // Another session may lock the table during this wait, and insert rows with explicit ids.
                        reads.getRetainedIds().cancelUnusedReservations();
                    }
                    WritePhase phase = classifyWait();
                    if (phase == WritePhase.LOCK) {
                        load.recordWait();
                    }
                    control.getTrace().enterPhase(phase);
                    runOnEventLoop(condition, control.isOnWorker() ? this::moveToWorker : this::resumeAttempts);
                    return;
                }
            }
        }
    }

    private WritePhase classifyWait() {
        if (reads != null && reads.isSuspended()) {
            return WritePhase.DISK_READ;
        }
        return readConfirmation != null && !readConfirmation.isDone() ? WritePhase.REPLICATION : WritePhase.LOCK;
    }

    private void resumeAttempts() {
        control.getTrace().enterPhase(WritePhase.EXECUTION);
        runAttempts();
    }

    /** Returns once a read that starts now is linearizable on a primary, or permitted on a replica. */
    void confirmRead() {
        awaitConfirmation(false);
    }

    /** Like {@link #confirmRead}, for a query that reads only rows, and can therefore outlast a switchover. */
    void confirmQuery() {
        awaitConfirmation(true);
    }

    private void awaitConfirmation(boolean isQuery) {
        if (readConfirmation == null) {
            long epoch = session.getReadEpoch();
            // A node that has just stepped down may not have applied every write that it acknowledged.
            readConfirmation = epoch == CommitService.NO_EPOCH
                    ? session.services.getTransactions().getVisibilityBarrier()
                    : confirmAfterReadBarrier(epoch, isQuery);
        }
        control.awaitOrSuspend(readConfirmation);
    }

    private CompletableFuture<@Nullable Void> confirmAfterReadBarrier(long epoch, boolean isQuery) {
        CompletableFuture<?> barrier = session.services.getTransactions().getReadBarrier();
        // A commit whose outcome is unknown has ended the epoch, which the confirmation reports.
        return barrier.isDone()
                ? requestConfirmation(epoch, isQuery)
                : barrier.handle((_, _) -> true).thenCompose(_ -> requestConfirmation(epoch, isQuery));
    }

    private CompletableFuture<@Nullable Void> requestConfirmation(long epoch, boolean isQuery) {
        CommitService commitService = session.services.commitService;
        return CommitService.adaptCallback(
                isQuery
                        ? callback -> commitService.confirmQuery(epoch, callback)
                        : callback -> commitService.confirmRead(epoch, callback));
    }

    /** Returns null if the statement is to be run again. */
    private @Nullable Outcome runAttempt() {
        Outcome outcome;
        try {
            if (reads != null) {
                reads.beginAttempt();
            }
            // A ROLLBACK cannot be refused. Before the first attempt, the kind of the statement is unknown.
            if ((wasSuspended || retryCount > 0) && control.isCancelled() && findRole() != TransactionRole.ROLLS_BACK) {
                control.checkCancellation();
            }
            execution = new Execution(
                    session, this, execution == null ? resolver.apply(this) : execution.invocation, commitTag);
            if (session.earlierOutcomeUnknown) {
                checkCannotHaveCommitted(execution);
            }
            // SET reports the loss once it has evaluated its values.
            boolean isSet = execution.getStatement() instanceof Statement.SetVariables;
            SqlException loss = preparation == null && !isSet ? session.lostTransaction.reportLoss(execution) : null;
            if (loss != null) {
                // Unlike after a deadlock, the statement must not run again.
                endAttempt(loss, true);
                return Outcome.ofError(loss);
            }
            if (preparation == null) {
                load.admitStatement(execution);
            }
            if (isSet) {
                // SET holds all its values until it has evaluated the last.
                memory.openScope();
            }
            boolean hadUsedTable = session.transactions.hasUsedTable();
            outcome = preparation != null
                    ? preparation.describeColumns(execution)
                    : new StatementExecutor(this, execution).executeStatement();
            if (preparation == null && DictionaryReads.opensTable(execution)) {
                if (!hadUsedTable && DictionaryReads.hasReadRows(execution)) {
                    session.transactions.openDictionarySnapshot();
                }
                session.transactions.recordTableUse();
            }
        } catch (Suspension suspension) {
            throw suspension;
        } catch (RuntimeException | StackOverflowError e) {
            outcome = Outcome.ofError(convertError(e));
        }
        SqlException error = outcome.error();
        if (error instanceof DeadlockException && isRepeatable() && !session.transactions.holdsSessionLocks()) {
            if (deadlockBackoff == null) {
                deadlockBackoff =
                        new DeadlockBackoff(session.state.getSettings().getLockWaitTimeout());
            }
            deadlockBackoff.suspendStatement();
        }
        boolean retry = error != null
                && error.getCode() == ErrorCode.DEADLOCK
                && isRepeatable()
                && retryCount++ < MAX_RETRY_COUNT;
        endAttempt(error, !retry);
        if (error != null
                && preparation == null
                && execution != null
                && execution.getStatement() instanceof Statement.EndTransaction) {
            // A client takes the transaction of a failed COMMIT for ended, and its next BEGIN would commit it.
            session.transactions.rollback();
        }
        return retry ? null : outcome;
    }

    private TransactionRole findRole() {
        return execution == null || preparation != null
                ? TransactionRole.NONE
                : TransactionRole.classifyStatement(execution);
    }

    /** Throws error 1180 if an earlier attempt, whose result has expired, may have committed anything. */
    private void checkCannotHaveCommitted(Execution current) {
        Statement statement = current.getStatement();
        boolean lost = session.lostTransaction.isPending();
        boolean isWrite = statement instanceof Statement.DataStatement && !(statement instanceof Statement.Select);
        if (statement instanceof Statement.Ddl
                || (isWrite && session.isAutocommit() && !lost)
                || (lost && findRole() == TransactionRole.COMMITS)) {
            throw new SqlException(
                    ErrorCode.OUTCOME_UNKNOWN, "The session's result expired before the router reconnected");
        }
        session.earlierOutcomeUnknown = false;
    }

    private boolean isRepeatable() {
        return execution != null
                && (execution.getStatement() instanceof Statement.DataStatement
                        || execution.admission.getExpressionEpoch() != CommitService.NO_EPOCH)
                && !session.isInTransaction()
                && !execution.effects.isIrreversible();
    }

    private void endAttempt(@Nullable SqlException error, boolean lastAttempt) {
        memory.endAttempt();
        // MySQL rolls back only for a deadlock, after which it lets a client continue with a new transaction.
        if (error != null
                && !(error instanceof DeadlockException)
                && execution != null
                && session.transactions.hasNestedBlock()
                && session.transactions.isEndedBy(error)) {
            session.lostTransaction.abortNestedBlock(execution.getStatement(), findRole());
        }
        if (!validator.tryRetainLocks()) {
            session.transactions.endAttempt(error, lastAttempt);
        }
        if (reads != null) {
            reads.endAttempt();
        }
    }

    private void moveToWorker() {
        var _ = getStartTime();
        // The end of a transaction and the release of a named lock are never refused, as others may wait for them.
        boolean mayRefuse = control.needsAdmission()
                && !(execution != null
                        && (execution.effects.releasesNamedLock() || StatementLoad.isInspection(execution)))
                && !(session.transactions.holdsRowLocks() && findRole().endsTransaction());
        SqlException overload = mayRefuse ? session.services.workerSlots.findOverloadError() : null;
        if (overload != null) {
            sendReply(Outcome.ofError(overload));
            return;
        }
        control.getTrace().enterPhase(WritePhase.QUEUE);
        try {
            session.services.workers.execute(() -> {
                control.attachWorker(session.services.workerSlots);
                resumeAttempts();
            });
        } catch (RejectedExecutionException e) {
            sendReply(Outcome.ofError(new SqlException(ErrorCode.SERVER_SHUTDOWN, "Server shutdown in progress", e)));
        }
    }

    private void runOnEventLoop(CompletableFuture<?> condition, Runnable action) {
        if (!condition.isDone()) {
            sink.reportActivity(false);
            var _ = condition.whenComplete((_, _) -> {
                if (isOnEventLoop()) {
                    resumeActivity(action);
                } else {
                    enqueueTask(() -> resumeActivity(action));
                }
            });
        } else if (isOnEventLoop()) {
            action.run();
        } else {
            enqueueTask(action);
        }
    }

    private boolean isOnEventLoop() {
        return Thread.currentThread().equals(eventLoopThread);
    }

    private void resumeActivity(Runnable action) {
        sink.reportActivity(true);
        action.run();
    }

    private void enqueueTask(Runnable task) {
        control.getTrace().enterPhase(WritePhase.QUEUE);
        session.options.eventLoop().execute(task);
    }

    private void sendReply(Outcome outcome) {
        SqlException error = outcome.error();
        try {
            Futures.joinFuture(outcome.barrier());
            if (error == null && outcome.update() == null) {
                results.flushRows();
            }
        } catch (RuntimeException e) {
            error = convertError(e);
            session.transactions.endAttempt(error, true);
        }
        if (error != null && commitTag == null) {
            error = session.convertRefusalAfterCommit(error);
        }
        if (preparation == null || error != null) {
            recordResult(outcome.update(), error);
        } else if (!readsDiagnostics(requireNonNull(execution).getStatement())) {
            session.setDiagnostics(new Diagnostics());
        }
        if (reads != null) {
            reads.getRetainedIds().cancelUnusedReservations();
            session.transactions.setStatementReads(null);
        }
        memory.releaseAll();
        long durationNanos = sink.measureDelayNanos();
        load.finishStatement(control.hasUsedSlot(), durationNanos);
        if (preparation == null) {
            recordStatistics(durationNanos, error == null ? outcome.update() : null, error);
        }
        session.finishStatement();
        if (error != null) {
            sink.failStatement(error);
        } else if (outcome.update() != null) {
            sink.completeUpdate(outcome.update());
        } else {
            sink.endResultSet();
        }
    }

    private void recordStatistics(long durationNanos, @Nullable UpdateResult update, @Nullable SqlException error) {
        EngineServices services = session.services;
        StatementDigest digest = execution == null
                ? DigestStatistics.OTHER
                : execution.invocation.statement().getDigest();
        services.digests.recordStatement(digest, durationNanos, results.getRowCount(), update, error != null);
        if (services.slowQueries.isSlow(durationNanos)) {
            services.slowQueries.addEntry(new SlowQueryLog.Entry(
                    digest,
                    durationNanos,
                    update == null ? results.getRowCount() : update.affectedRows(),
                    error == null ? 0 : error.getCode().getNumber(),
                    session.options,
                    session.getDatabase()));
        }
    }

    /** MySQL cannot prepare these statements. */
    private static boolean readsDiagnostics(Statement statement) {
        return statement instanceof Statement.ShowWarnings
                || (statement instanceof Statement.Select select
                        && select.items().stream()
                                .flatMap(item -> item.expression().listNodes().stream())
                                .anyMatch(node -> node instanceof Node.SystemVariable variable
                                        && variable.name().equals("warning_count")));
    }

    private void recordResult(@Nullable UpdateResult update, @Nullable SqlException error) {
        Diagnostics conditions = execution == null
                ? new Diagnostics()
                : execution.getStatement() instanceof Statement.ShowWarnings
                        ? session.diagnostics
                        : execution.diagnostics;
        session.recordResult(conditions, update, error);
        if (error != null) {
            return;
        }
        session.setLastInsertId(requireNonNull(execution).effects.getLastInsertId());
        if (update == null) {
            session.previousFoundRows = results.getRowCount() + execution.effects.getSkippedRowCount();
        }
    }

    private SqlException convertError(Throwable failure) {
        if (failure instanceof SqlException error) {
            return error;
        }
        LOGGER.error("statement failed: connection_id={}", session.options.connectionId(), failure);
        return new SqlException(
                failure instanceof StoreException ? ErrorCode.STORAGE_ERROR : ErrorCode.INTERNAL_ERROR,
                "Internal error: " + failure + "; see the node's log",
                failure);
    }
}
