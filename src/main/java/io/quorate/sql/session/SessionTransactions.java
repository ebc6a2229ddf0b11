package io.quorate.sql.session;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.SessionOptions;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.TableHold;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.runtime.MemoryAccount;
import io.quorate.sql.runtime.Suspension;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import io.quorate.sql.transaction.LockOwner;
import io.quorate.sql.transaction.Transaction;
import io.quorate.sql.transaction.TransactionManager;
import io.quorate.store.payload.SessionResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The transaction boundaries, savepoints and table locks of one session. */
final class SessionTransactions {

    private record Savepoint(String name, int undoPosition) {
        private static final long OVERHEAD_BYTES = 64;

        long estimateBytes() {
            return OVERHEAD_BYTES + name.length();
        }
    }

    final LockOwner lockOwner;
    private final TransactionManager manager;
    private final SessionState state;
    private final Executor eventLoop;
    private final Executor workers;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final MemoryAccount savepointMemory;
    private final List<TableHold> tableHolds = new ArrayList<>();
    private List<TableLock> tableLocks = List.of();
    private @Nullable Transaction transaction;

    /** Whether the transaction continues after the current statement. */
    private boolean multiStatement;

    /** The snapshot that stands for FLUSH TABLES WITH READ LOCK, or for read locks on a replica. */
    private @Nullable Transaction lockedSnapshot;

    private @Nullable Boolean nextRepeatableRead;
    private @Nullable Boolean nextReadOnly;

    SessionTransactions(EngineServices services, SessionState state, SessionOptions options) {
        lockOwner = new LockOwner(options.connectionId());
        workers = services.workers;
        manager = services.getTransactions();
        savepointMemory = new MemoryAccount(
                services.memoryPool,
                SqlLimits.MAX_SAVEPOINT_BYTES,
                ErrorCode.OUT_OF_RESOURCES,
                "The transaction has too many savepoints; release unused ones");
        this.state = state;
        eventLoop = options.eventLoop();
    }

    boolean isMultiStatement() {
        return multiStatement;
    }

    boolean isLarge() {
        return transaction != null && transaction.isLarge();
    }

    boolean hasState() {
        return multiStatement
                || holdsTableLocks()
                || lockedSnapshot != null
                || nextRepeatableRead != null
                || nextReadOnly != null;
    }

    boolean holdsRowLocks() {
        return transaction != null && transaction.hasLocks();
    }

    /** Returns whether the session is under LOCK TABLES or FLUSH TABLES WITH READ LOCK. */
    boolean holdsSessionLocks() {
        return holdsTableLocks() || lockedSnapshot != null;
    }

    boolean holdsLocks() {
        return holdsSessionLocks() || holdsRowLocks();
    }

    /** Returns what SET TRANSACTION has set for the next transaction, or null. */
    Statement.@Nullable SetNextTransaction getNextCharacteristics() {
        String isolation =
                nextRepeatableRead == null ? null : nextRepeatableRead ? "REPEATABLE-READ" : "READ-COMMITTED";
        return isolation == null && nextReadOnly == null
                ? null
                : new Statement.SetNextTransaction(isolation, nextReadOnly);
    }

    boolean hasSnapshot() {
        return transaction == null ? lockedSnapshot != null : transaction.hasSnapshot();
    }

    Transaction getOrBeginTransaction() {
        if (transaction != null) {
            return transaction;
        }
        return lockedSnapshot != null
                ? lockedSnapshot
                : beginTransaction(!state.getSettings().isAutocommit(), null);
    }

    Transaction beginTransaction(boolean continuesAfterStatement, @Nullable Boolean readOnly) {
        transaction = new Transaction(
                manager,
                lockOwner,
                requireNonNullElse(nextRepeatableRead, state.getSettings().isRepeatableRead()),
                readOnly != null ? readOnly : isNextReadOnly());
        multiStatement = continuesAfterStatement;
        return transaction;
    }

    /** Under LOCK TABLES, throws unless {@code source} is locked in a sufficient mode. */
    void checkTableLock(String database, TableSource.Named source, boolean exclusive) {
        TableLock lock = tableLocks.stream()
                .filter(candidate -> candidate.coversTable(database, source))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        ErrorCode.TABLE_NOT_LOCKED, "Table '" + source.alias() + "' was not locked with LOCK TABLES"));
        if (exclusive && !lock.exclusive()) {
            throw new SqlException(
                    ErrorCode.TABLE_NOT_LOCKED_FOR_WRITE,
                    "Table '" + source.alias() + "' was locked with a READ lock and can't be updated");
        }
    }

    void checkWritable() {
        if (lockedSnapshot != null || (holdsTableLocks() && tableLocks.stream().noneMatch(TableLock::exclusive))) {
            throw new SqlException(
                    ErrorCode.TABLE_NOT_LOCKED_FOR_WRITE,
                    "Tables were locked with a READ lock and can't be updated; run UNLOCK TABLES");
        }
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

    void setNextCharacteristics(Statement.SetNextTransaction statement) {
        if (multiStatement) {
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

    CompletableFuture<@Nullable Void> commit(@Nullable SessionResult result) {
        Executor executor = isLarge() ? workers : eventLoop;
        Transaction ended = detachTransaction(true);
        return ended == null ? ExecutionControl.COMPLETED : ended.commit(result, executor);
    }

    void rollback() {
        rollback(true);
    }

    private void rollback(boolean usesCharacteristics) {
        Transaction ended = detachTransaction(usesCharacteristics);
        if (ended != null) {
            ended.rollback();
        }
    }

    /** Releases what one attempt held. A deadlock or a change of primary ends the whole transaction. */
    void endAttempt(@Nullable SqlException error, boolean lastAttempt) {
        if (transaction == null) {
            return;
        }
        if (!multiStatement
                || (error != null
                        && (error.getCode() == ErrorCode.DEADLOCK
                                || (error.getCode() == ErrorCode.WRITE_REFUSED && transaction.hasLostEpoch())))) {
            rollback(lastAttempt);
        } else {
            transaction.endStatement();
        }
    }

    void addSavepoint(String name) {
        if (multiStatement || !state.getSettings().isAutocommit()) {
            Savepoint added = new Savepoint(name, getOrBeginTransaction().getUndoPosition());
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
        getOrBeginTransaction().rollbackTo(savepoint.undoPosition());
    }

    void releaseSavepoint(String name) {
        savepoints.subList(findSavepoint(name), savepoints.size()).clear();
    }

    /** Makes the session read one snapshot until {@link #unlockTables}, without blocking any writer. */
    void lockSnapshot(List<TableLock> locks) {
        unlockTables();
        tableLocks = locks;
        lockedSnapshot = new Transaction(manager, lockOwner, true, true);
        lockedSnapshot.openSnapshot();
    }

    /** Excludes other writers from the tables. Locking in the order of their ids avoids deadlocks. */
    void lockTables(List<TableLock> locks, ExecutionControl control) {
        unlockTables();
        tableLocks = locks;
        try {
            locks.stream()
                    .sorted(Comparator.comparingLong(lock -> lock.table().id()))
                    .forEach(lock -> tableHolds.add(manager.getGate()
                            .lockTable(
                                    lock.table().id(),
                                    lockOwner,
                                    !lock.exclusive(),
                                    control,
                                    state.getSettings().getLockWaitTimeout())));
        } catch (SqlException | Suspension e) {
            unlockTables();
            throw e;
        }
    }

    boolean holdsTableLocks() {
        return !tableLocks.isEmpty();
    }

    void unlockTables() {
        tableHolds.forEach(TableHold::close);
        tableHolds.clear();
        tableLocks = List.of();
        if (lockedSnapshot != null) {
            lockedSnapshot.rollback();
            lockedSnapshot = null;
        }
    }

    void reset() {
        rollback();
        unlockTables();
        clearNextCharacteristics();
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

    private @Nullable Transaction detachTransaction(boolean usesCharacteristics) {
        Transaction ended = transaction;
        if (ended != null && usesCharacteristics) {
            clearNextCharacteristics();
        }
        transaction = null;
        multiStatement = false;
        savepoints.clear();
        savepointMemory.releaseAll();
        return ended;
    }

    private void clearNextCharacteristics() {
        nextRepeatableRead = null;
        nextReadOnly = null;
    }
}
