package io.quorate.sql.session;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.value.Text;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.payload.SessionResult;
import io.quorate.transaction.LockOwner;
import io.quorate.transaction.LockRequester;
import io.quorate.transaction.StatementReads;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transaction boundaries and savepoints of one session. */
final class SessionTransactions {

    private record Savepoint(String name, int undoPosition, boolean precedesFirstTable) {
        private static final long OVERHEAD_BYTES = 64;

        long estimateBytes() {
            return OVERHEAD_BYTES + name.length();
        }
    }

    final LockOwner lockOwner;
    final SessionLocks locks;
    final ImportSnapshots importSnapshots;

    @Nullable
    ShownTables shownTables;

    private final TransactionManager manager;
    private final Store store;
    private final TransactionDrain drain;
    private final SessionState state;
    private final BooleanSupplier isReplicaSession;
    private final Executor eventLoop;
    private final Executor workers;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final MemoryAccount savepointMemory;
    private @Nullable Transaction transaction;
    private @Nullable StatementReads statementReads;

    /** Whether the transaction continues after the current statement. After only SAVEPOINT, {@link #transaction} is null. */
    private boolean multiStatement;

    private boolean hasUsedTable;

    /** The transaction, if it began WITH CONSISTENT SNAPSHOT. */
    private @Nullable Transaction consistentTransaction;

    /** Completes once the last multi-statement transaction on a primary has its outcome. */
    private volatile CompletableFuture<Boolean> transactionEnd = CompletableFuture.completedFuture(true);

    private @Nullable Boolean nextRepeatableRead;
    private @Nullable Boolean nextReadOnly;

    SessionTransactions(
            EngineServices services, SessionState state, SessionOptions options, BooleanSupplier isReplicaSession) {
        this.isReplicaSession = isReplicaSession;
        lockOwner = new LockOwner(options.connectionId());
        workers = services.workers;
        store = services.store;
        manager = services.getTransactions();
        locks = new SessionLocks(manager, services.store);
        importSnapshots = new ImportSnapshots(manager, services.store, lockOwner);
        drain = services.getDrain();
        savepointMemory = new MemoryAccount(
                services.memoryPool,
                SqlLimits.MAX_SAVEPOINT_BYTES,
                ErrorCode.OUT_OF_RESOURCES,
                "The transaction has too many savepoints; release unused ones");
        this.state = state;
        eventLoop = options.eventLoop();
    }

    /** Sets the reads of the running statement in every transaction that {@link #getOrBeginTransaction} can return. */
    void setStatementReads(@Nullable StatementReads reads) {
        statementReads = reads;
        if (transaction != null) {
            transaction.setStatementReads(reads);
        }
        Transaction lockSnapshot = locks.getSnapshot();
        if (lockSnapshot != null) {
            lockSnapshot.setStatementReads(reads);
        }
    }

    boolean isMultiStatement() {
        return multiStatement;
    }

    boolean isLarge() {
        return transaction != null && transaction.isLarge();
    }

    boolean holdsRowLocks() {
        return transaction != null && transaction.hasLocks();
    }

    /** Returns whether the session is under LOCK TABLES or FLUSH TABLES WITH READ LOCK. */
    boolean holdsSessionLocks() {
        return locks.holdsLocks();
    }

    boolean holdsLocks() {
        return holdsSessionLocks() || holdsRowLocks();
    }

    /** Returns what SET TRANSACTION has set for the next transaction, or null. */
    Statement.@Nullable SetNextTransaction getNextCharacteristics() {
        String isolation = nextRepeatableRead == null ? null : formatIsolation(nextRepeatableRead);
        return isolation == null && nextReadOnly == null
                ? null
                : new Statement.SetNextTransaction(isolation, nextReadOnly);
    }

    /** Returns the characteristics of the open transaction if they are not the session's, and otherwise null. */
    Statement.@Nullable SetNextTransaction findOwnCharacteristics() {
        SessionSettings settings = state.getSettings();
        return transaction == null
                        || (transaction.isRepeatableRead() == settings.isRepeatableRead()
                                && transaction.isReadOnly() == settings.isReadOnly())
                ? null
                : new Statement.SetNextTransaction(
                        formatIsolation(transaction.isRepeatableRead()), transaction.isReadOnly());
    }

    private static String formatIsolation(boolean repeatableRead) {
        return repeatableRead ? "REPEATABLE-READ" : "READ-COMMITTED";
    }

    boolean hasSnapshot() {
        return transaction == null ? locks.getSnapshot() != null : transaction.hasSnapshot();
    }

    Transaction getOrBeginTransaction() {
        Transaction current = transaction != null ? transaction : locks.getSnapshot();
        if (current == null) {
            current = beginTransaction(!state.getSettings().isAutocommit(), null);
        }
        recordTableUse();
        return current;
    }

    /** Makes a rollback to a later savepoint of this transaction keep the snapshot and the locks. */
    void recordTableUse() {
        hasUsedTable = multiStatement || !state.getSettings().isAutocommit();
    }

    boolean hasUsedTable() {
        return hasUsedTable;
    }

    /** Runs BEGIN. The transaction continues the snapshot of a replica's global read lock, whose position the client may have. */
    void beginExplicitTransaction(Statement.Begin begin) {
        Transaction lockSnapshot = locks.takeGlobalSnapshot();
        if (lockSnapshot != null) {
            transaction = lockSnapshot;
            consistentTransaction = lockSnapshot;
            multiStatement = true;
            hasUsedTable = false;
            return;
        }
        unlockTables();
        Transaction begun = beginTransaction(true, begin.readOnly());
        if (begin.consistentSnapshot()) {
            begun.openSnapshot();
            consistentTransaction = begun;
        }
    }

    Stream<String> listDatabaseNames() {
        return store.getCatalog().listDatabases().stream().map(DatabaseDefinition::name);
    }

    /**
     * Returns the log index of what the session reads, if that is one snapshot. The global read lock stops all changes but
     * those of imports, so the snapshots of the imported databases then decide it.
     */
    OptionalLong findConsistentSnapshotIndex() {
        OptionalLong importIndex =
                importSnapshots.findCommonIndex(locks.holdsGlobalLock() ? listDatabaseNames() : Stream.empty());
        ReadView snapshot = findConsistentSnapshot();
        return importIndex.isEmpty() && snapshot != null ? OptionalLong.of(snapshot.getAppliedIndex()) : importIndex;
    }

    /** Returns the snapshot at {@link #findConsistentSnapshotIndex}, or null unless the session has asked for a consistent one. */
    @Nullable
    ReadView findConsistentSnapshot() {
        Transaction consistent = consistentTransaction != null ? consistentTransaction : locks.getSnapshot();
        return consistent != null && consistent.hasSnapshot()
                ? importSnapshots.findAnySnapshot().orElse(consistent).openSnapshot()
                : null;
    }

    /** Takes the snapshot of an open transaction after a confirmed read of the data dictionary. */
    void openDictionarySnapshot() {
        if (transaction != null && multiStatement) {
            transaction.openSnapshot();
        }
    }

    Transaction beginTransaction(boolean continuesAfterStatement, @Nullable Boolean readOnly) {
        if (continuesAfterStatement) {
            announceTransaction();
        }
        transaction = new Transaction(
                manager,
                lockOwner,
                requireNonNullElse(nextRepeatableRead, state.getSettings().isRepeatableRead()),
                readOnly != null ? readOnly : isNextReadOnly());
        transaction.setStatementReads(statementReads);
        multiStatement = continuesAfterStatement;
        hasUsedTable = false;
        return transaction;
    }

    /** Makes a switchover wait for the next transaction, or suspends the statement if one is about to begin. */
    private void announceTransaction() {
        if (multiStatement || isReplicaSession.getAsBoolean()) {
            return;
        }
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        transactionEnd = end;
        CompletableFuture<?> pauseEnd = drain.getPauseEnd();
        if (!pauseEnd.isDone()) {
            end.complete(true);
            throw Suspension.waitFor(pauseEnd);
        }
    }

    /** Thread-safe. */
    CompletableFuture<Boolean> getTransactionEnd() {
        return transactionEnd;
    }

    void checkWritable() {
        locks.checkNoGlobalLock();
        if (transaction != null ? transaction.isReadOnly() : isNextReadOnly()) {
            throw new SqlException(
                    ErrorCode.READ_ONLY_TRANSACTION, "Cannot execute statement in a READ ONLY transaction.");
        }
    }

    void checkEpoch() {
        if (transaction != null) {
            transaction.checkEpoch();
        }
    }

    /** Returns once the commits that earlier replies have not awaited have their outcomes. {@link #checkEpoch} reports a failure. */
    void awaitDeferredDependencies(ExecutionControl control) {
        if (transaction != null) {
            control.awaitOrSuspend(transaction.getLocks().flushDeferredDependencies());
        }
    }

    void releaseLocksIfAborted() {
        if (transaction != null) {
            transaction.releaseLocksIfAborted();
        }
    }

    void setNextCharacteristics(Statement.SetNextTransaction statement) {
        if (multiStatement && transaction != null) {
            throw new SqlException(
                    ErrorCode.TRANSACTION_IN_PROGRESS,
                    "Transaction characteristics can't be changed while a transaction is in progress");
        }
        if (statement.isolation() != null) {
            nextRepeatableRead = state.getSettings()
                    .withValue("transaction_isolation", Text.of(statement.isolation()))
                    .isRepeatableRead();
        }
        nextReadOnly = statement.readOnly() != null ? statement.readOnly() : nextReadOnly;
    }

    /** A change of the session's characteristic replaces one that was set for the next transaction. */
    void clearNextCharacteristic(String variableName) {
        if (variableName.equals("transaction_isolation")) {
            nextRepeatableRead = null;
        } else if (variableName.equals("transaction_read_only")) {
            nextReadOnly = null;
        }
    }

    /** Ends the transaction, unless this method throws {@link Suspension}. */
    CompletableFuture<@Nullable Void> commit(@Nullable SessionResult result, LockRequester requester) {
        CompletableFuture<@Nullable Void> outcome = Futures.COMPLETED;
        try {
            if (transaction != null) {
                outcome = transaction.commit(result, requester, isLarge() ? workers : eventLoop);
            }
        } catch (Suspension e) {
            throw e;
        } catch (RuntimeException e) {
            detachTransaction(true, outcome);
            throw e;
        }
        detachTransaction(true, outcome);
        return outcome;
    }

    void rollback() {
        rollback(true);
        clearNextCharacteristics();
    }

    private void rollback(boolean usesCharacteristics) {
        if (transaction != null) {
            transaction.rollback();
        }
        detachTransaction(usesCharacteristics, Futures.COMPLETED);
    }

    /** Releases what one attempt held. A deadlock or a change of primary ends the whole transaction. */
    void endAttempt(@Nullable SqlException error, boolean lastAttempt) {
        if (transaction == null) {
            return;
        }
        if (!multiStatement || (error != null && isEndedBy(error))) {
            rollback(lastAttempt);
        } else {
            transaction.endStatement();
        }
    }

    /** Returns whether {@code error} rolls back the whole transaction, and not only its statement. */
    boolean isEndedBy(SqlException error) {
        return transaction != null
                && (error.getCode() == ErrorCode.DEADLOCK
                        || (error.getCode() == ErrorCode.WRITE_REFUSED && transaction.hasLostEpoch()));
    }

    /** Returns whether a rollback to some savepoint would keep a part of the transaction. */
    boolean hasNestedBlock() {
        return !savepoints.isEmpty() && !savepoints.getLast().precedesFirstTable();
    }

    void addSavepoint(String name) {
        if (multiStatement || !state.getSettings().isAutocommit()) {
            if (locks.getSnapshot() == null) {
                announceTransaction();
                multiStatement = true;
            }
            Savepoint added = transaction == null
                    ? new Savepoint(name, 0, !hasUsedTable)
                    : new Savepoint(name, transaction.getUndoPosition(), !hasUsedTable && !transaction.hasSnapshot());
            long totalBytes = added.estimateBytes()
                    + savepoints.stream().mapToLong(Savepoint::estimateBytes).sum();
            savepointMemory.addBytes(totalBytes - savepointMemory.getUsedBytes());
            savepoints.removeIf(savepoint -> savepoint.name().equalsIgnoreCase(name));
            savepoints.add(added);
        }
    }

    void rollbackToSavepoint(String name) {
        Savepoint savepoint = savepoints.get(findSavepoint(name));
        releaseSavepoint(name);
        savepoints.add(savepoint);
        if (transaction == null) {
            return;
        }
        transaction.rollbackTo(savepoint.undoPosition());
        if (savepoint.precedesFirstTable()) {
            // As in MySQL, whose storage engine had no transaction at the savepoint.
            transaction = transaction.restartTransaction();
            hasUsedTable = false;
            closeUnusedImportSnapshots();
        }
    }

    void releaseSavepoint(String name) {
        savepoints.subList(findSavepoint(name), savepoints.size()).clear();
    }

    void reset() {
        rollback();
        unlockAll();
    }

    /** Ends LOCK TABLES, and keeps the global read lock. */
    void unlockTables() {
        locks.unlockTables();
        closeUnusedImportSnapshots();
    }

    void unlockAll() {
        locks.unlockAll();
        closeUnusedImportSnapshots();
    }

    /** A transaction can outlast the global read lock, and its reads must stay repeatable. */
    private void closeUnusedImportSnapshots() {
        if (!locks.holdsLocks() && !hasSnapshot()) {
            importSnapshots.closeSnapshots();
        }
    }

    private boolean isNextReadOnly() {
        return nextReadOnly != null ? nextReadOnly : state.getSettings().isReadOnly();
    }

    private int findSavepoint(String name) {
        return IntStream.range(0, savepoints.size())
                .filter(index -> savepoints.get(index).name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() ->
                        new SqlException(ErrorCode.OBJECT_DOES_NOT_EXIST, "SAVEPOINT " + name + " does not exist"));
    }

    private void detachTransaction(boolean usesCharacteristics, CompletableFuture<?> outcome) {
        if (multiStatement) {
            CompletableFuture<Boolean> end = transactionEnd;
            var _ = outcome.whenComplete((_, _) -> end.complete(true));
        }
        if (transaction != null && usesCharacteristics) {
            clearNextCharacteristics();
        }
        transaction = null;
        shownTables = null;
        consistentTransaction = null;
        multiStatement = false;
        hasUsedTable = false;
        savepoints.clear();
        savepointMemory.releaseAll();
        closeUnusedImportSnapshots();
    }

    /** Ends the effect of SET TRANSACTION, as COMMIT and most implicit commits do even if no transaction has begun. */
    void clearNextCharacteristics() {
        nextRepeatableRead = null;
        nextReadOnly = null;
    }
}
