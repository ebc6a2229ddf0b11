package io.quorate.sql.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.CommitService;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.runtime.MemoryAccount;
import io.quorate.sql.runtime.Suspension;
import io.quorate.store.ReadView;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot, locks and uncommitted writes of one transaction. One thread at a time uses it.
 *
 * <p>A commit releases its locks as soon as its entry is submitted to the log, and leaves its values as pending images.
 * A transaction that then acquires one of those locks depends on that commit. Its own entry follows in the log and
 * cannot commit first, but any other reply must wait for {@link #drainDependencies}.
 */
public final class Transaction {
    private static final int LOCK_BYTES = 160;
    private static final int WRITE_BYTES = 80;
    private static final int MAX_INLINE_LOCK_COUNT = 2000;

    /** Larger transactions commit one at a time, because encoding and applying an entry takes several copies of it. */
    private static final int MAX_CONCURRENT_COMMIT_BYTES = 8 << 20;

    static final String SIZE_ERROR = "Transaction is too large; change or lock fewer rows in each transaction";

    private record UndoRecord(TableWrites table, KeyLock lock, byte @Nullable [] previousValue) {}

    /** Follows the submitted entry. Its images stay pending until it is applied, also after an early reply. */
    private final class Commit implements CommitService.Callback {
        private final PendingCommit pending = new PendingCommit();
        private final Executor executor;

        Commit(Executor executor) {
            this.executor = executor;
        }

        @Override
        public void acknowledgeEarly() {
            executor.execute(() -> pending.acknowledged.complete(null));
        }

        @Override
        public void complete(@Nullable SqlException error) {
            executor.execute(() -> {
                finishCommit(pending, error);
                ExecutionControl.completeFuture(pending.acknowledged, error);
            });
        }
    }

    private final TransactionManager manager;
    private final Object session;
    private final boolean repeatableRead;
    private final boolean readOnly;
    private final MemoryAccount memory;
    private final List<KeyLock> locks = new ArrayList<>();
    private final List<TableWrites> tables = new ArrayList<>();
    private final List<UndoRecord> undoLog = new ArrayList<>();
    private final List<PendingCommit> dependencies = new ArrayList<>();
    private long epoch;
    private boolean hasLargeCommitPermit;
    private @Nullable EpochState epochState;
    private @Nullable ReadView snapshot;

    /** {@code session} identifies the owner of table locks. */
    public Transaction(TransactionManager manager, Object session, boolean repeatableRead, boolean readOnly) {
        this.manager = manager;
        this.session = session;
        this.repeatableRead = repeatableRead;
        this.readOnly = readOnly;
        memory = new MemoryAccount(
                manager.memoryPool,
                SqlLimits.MAX_TRANSACTION_MEMORY_BYTES,
                ErrorCode.TRANSACTION_TOO_LARGE,
                SIZE_ERROR);
        epoch = manager.commitService.getWritableEpoch();
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    /** A large transaction runs and ends on a worker thread. */
    public boolean isLarge() {
        return locks.size() > MAX_INLINE_LOCK_COUNT || memory.getUsedBytes() > MAX_CONCURRENT_COMMIT_BYTES;
    }

    public boolean hasSnapshot() {
        return snapshot != null;
    }

    /** Throws if the node has stopped being the primary on which this transaction began. */
    public void checkEpoch() {
        if (hasLostEpoch()) {
            throw manager.commitService.getWritableEpoch() == CommitService.NO_EPOCH
                    ? manager.commitService.createWriteRefusal()
                    : new SqlException(
                            ErrorCode.DEADLOCK,
                            "The transaction was aborted by a change of primary; try restarting transaction");
        }
    }

    public boolean hasLostEpoch() {
        return epoch != CommitService.NO_EPOCH && epoch != manager.commitService.getWritableEpoch();
    }

    public ReadView openSnapshot() {
        if (snapshot == null) {
            snapshot = manager.store.openReadView();
        }
        return snapshot;
    }

    /** Returns the snapshot for a read of {@code table} without locks. */
    public ReadView getSnapshot(TableLayout table) {
        ReadView view = openSnapshot();
        checkLayout(table);
        return view;
    }

    /** Returns this transaction's locks and writes in {@code table}, or null if it has none. */
    public @Nullable TableWrites findWrites(TableLayout table) {
        for (TableWrites writes : tables) {
            if (writes.getTable().getDefinition().id() == table.getDefinition().id()) {
                writes.checkNotAborted();
                return writes;
            }
        }
        return null;
    }

    /** Prepares a statement to lock and write rows of {@code table}. Call it before any side effect. */
    public TableWrites openWrites(
            TableLayout table, long writableEpoch, ExecutionControl control, Duration lockTimeout) {
        epoch = epoch == CommitService.NO_EPOCH ? writableEpoch : epoch;
        if (epoch != writableEpoch) {
            throw manager.commitService.createWriteRefusal();
        }
        EpochState state = manager.getEpochState(epoch);
        epochState = state;
        TableWrites writes = findWrites(table);
        if (writes == null) {
            WriteGate.Writer writer =
                    manager.getGate().enterTable(table.getDefinition().id(), session, control, lockTimeout);
            try {
                checkLayout(table);
            } catch (Suspension | SqlException e) {
                writer.leave();
                throw e;
            }
            writes = new TableWrites(this, table, writer, state, manager.store);
            tables.add(writes);
        }
        writes.beginStatement(control, lockTimeout);
        return writes;
    }

    private void checkLayout(TableLayout table) {
        if (!table.isCurrent(manager.store.getCatalog())) {
            throw Suspension.planAgain();
        }
        if (snapshot != null && !table.isCurrent(snapshot.getCatalog()) && !snapshot.canRead(table.getDefinition())) {
            throw createLayoutError(table);
        }
    }

    static SqlException createLayoutError(TableLayout table) {
        return new SqlException(
                ErrorCode.DEADLOCK,
                "The transaction was aborted by a schema change of table '"
                        + table.getDefinition().getQualifiedName() + "'; try restarting transaction");
    }

    public void endStatement() {
        if (!repeatableRead) {
            closeSnapshot();
        }
    }

    /** Returns a position for {@link #rollbackTo}. It rises with every write. */
    public int getUndoPosition() {
        return undoLog.size();
    }

    /** Undoes the writes after {@code position}, and keeps their locks. */
    public void rollbackTo(int position) {
        while (undoLog.size() > position) {
            UndoRecord record = undoLog.removeLast();
            record.table().setValue(record.lock(), record.previousValue());
        }
    }

    /** Returns a future of the pending commits whose locks were acquired since the last call. */
    public CompletableFuture<@Nullable Void> drainDependencies() {
        return drainDependencies(commit -> commit.applied);
    }

    /**
     * Like {@link #drainDependencies()}, but does not wait for their apply, which would lengthen every hold of a hot
     * row's lock. It suffices at the end of a statement, because the next one waits for the writes acknowledged before
     * it.
     */
    public CompletableFuture<@Nullable Void> drainAcknowledgements() {
        return drainDependencies(commit -> commit.acknowledged);
    }

    private CompletableFuture<@Nullable Void> drainDependencies(Function<PendingCommit, CompletableFuture<?>> stage) {
        if (dependencies.isEmpty()) {
            return ExecutionControl.COMPLETED;
        }
        CompletableFuture<?>[] commits = dependencies.stream().map(stage).toArray(CompletableFuture<?>[]::new);
        dependencies.clear();
        return CompletableFuture.allOf(commits).exceptionally(_ -> {
            // The outcome of the other commit may be unknown, but this transaction has submitted nothing.
            throw manager.commitService.createWriteRefusal();
        });
    }

    public void rollback() {
        release(null);
        releaseMemory();
        tables.forEach(TableWrites::leaveGate);
    }

    /** Ends the transaction, also if this method throws. A submitted commit completes on {@code executor}. */
    public CompletableFuture<@Nullable Void> commit(@Nullable SessionResult sessionResult, Executor executor) {
        byte[] payload;
        try {
            payload = undoLog.isEmpty() ? null : buildPayload(sessionResult);
        } catch (RuntimeException e) {
            rollback();
            throw e;
        }
        if (payload == null) {
            rollback();
            return ExecutionControl.COMPLETED;
        }
        Commit commit = new Commit(executor);
        // The monitor keeps finishCommit from running before the release when a worker thread commits.
        synchronized (this) {
            manager.commitService.submit(epoch, payload, commit);
            release(commit.pending);
        }
        return commit.pending.acknowledged;
    }

    private byte[] buildPayload(@Nullable SessionResult sessionResult) {
        if (memory.getUsedBytes() > MAX_CONCURRENT_COMMIT_BYTES) {
            manager.largeCommitPermit.acquireUninterruptibly();
            hasLargeCommitPermit = true;
        }
        checkEpoch();
        WriteEntryBuilder entry = new WriteEntryBuilder();
        for (TableWrites table : tables) {
            table.appendChanges(entry);
        }

        byte[] payload = entry.build(sessionResult);
        tables.forEach(TableWrites::beginCommit);
        return payload;
    }

    private void finishCommit(PendingCommit commit, @Nullable SqlException error) {
        synchronized (this) {
            releaseMemory();
            tables.forEach(TableWrites::leaveGate);
            // A failed commit stays pending until its epoch's locks are discarded, so every reader of its images fails.
            if (error == null) {
                for (KeyLock lock : locks) {
                    requireNonNull(epochState).locks().finishCommit(lock, commit);
                }
            }
        }
        ExecutionControl.completeFuture(commit.applied, error);
    }

    private void release(@Nullable PendingCommit commit) {
        for (KeyLock lock : locks) {
            requireNonNull(epochState).locks().releaseLock(lock, this, commit);
        }
        closeSnapshot();
    }

    private void releaseMemory() {
        memory.releaseAll();
        if (hasLargeCommitPermit) {
            hasLargeCommitPermit = false;
            manager.largeCommitPermit.release();
        }
    }

    private void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    CompletableFuture<?> getVisibilityBarrier() {
        return manager.getVisibilityBarrier();
    }

    void addLock(KeyLock lock) {
        locks.add(lock);
        addDependency(lock);
        addMemory(LOCK_BYTES + lock.key.bytes().length);
    }

    void addDependency(KeyLock lock) {
        PendingCommit commit = lock.getPendingCommit();
        if (commit != null) {
            dependencies.add(commit);
        }
    }

    void addMemory(int bytes) {
        memory.addBytes(bytes);
    }

    void writeValue(TableWrites table, KeyLock lock, byte[] value) {
        addMemory(WRITE_BYTES + value.length);
        undoLog.add(new UndoRecord(table, lock, lock.uncommittedValue));
        table.setValue(lock, value);
    }
}
