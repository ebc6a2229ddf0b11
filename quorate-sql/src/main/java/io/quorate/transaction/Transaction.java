package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.runtime.TransactionMemory;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.ReplyBarrier;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The snapshot, locks and uncommitted writes of one transaction. One thread at a time uses it. */
public final class Transaction {
    /** From this size on, an entry records its account, and {@code quorate archive changes} lists it. */
    private static final int MIN_ATTRIBUTED_CHANGE_COUNT = 10;

    private static final int WRITE_BYTES = 80;
    private static final int MAX_INLINE_LOCK_COUNT = 2000;

    /** Larger transactions commit one at a time, because encoding and applying an entry takes several copies of it. */
    private static final int MAX_CONCURRENT_COMMIT_BYTES = 8 << 20;

    static final String SIZE_ERROR = "Transaction is too large; change or lock fewer rows in each transaction";

    /** Follows the submitted entry. Its images stay pending until it is applied, also after an early reply. */
    private final class Commit implements CommitService.Callback {
        private final PendingCommit pending = new PendingCommit();

        /** Like {@link PendingCommit#acknowledged}, but completes on {@link #executor}. */
        private final CompletableFuture<@Nullable Void> reply = new CompletableFuture<>();

        /** Completes once the entry is applied or has failed. */
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        private final Executor executor;

        private final WriteTrace trace;

        private final @Nullable String account;

        Commit(Executor executor, WriteTrace trace, @Nullable String account) {
            this.account = account;
            this.executor = executor;
            this.trace = trace;
        }

        @Override
        public @Nullable String getAccount() {
            return account;
        }

        @Override
        public WriteTrace getTrace() {
            return trace;
        }

        @Override
        public void recordAppend() {
            pending.awaitsBatch = false;
        }

        @Override
        public void acknowledgeEarly() {
            trace.replacePhase(WritePhase.APPLY, WritePhase.QUEUE);
            // The next holder of a lock keeps it until its reply, which need not wait for this session's event loop.
            pending.acknowledged.complete(null);
            runOnExecutor(() -> reply.complete(null));
        }

        @Override
        public void complete(@Nullable SqlException error) {
            trace.replacePhase(WritePhase.APPLY, WritePhase.QUEUE);
            runOnExecutor(() -> {
                finishCommit(pending, error);
                Futures.completeFuture(pending.acknowledged, error);
                Futures.completeFuture(reply, error);
                completion.complete(true);
            });
        }

        private void runOnExecutor(Runnable action) {
            try {
                executor.execute(action);
            } catch (RejectedExecutionException _) {
                // The node is shutting down, and the session has ended with its event loop.
            }
        }
    }

    /** The holders of every key that only this transaction has locked. */
    final List<Transaction> soleHolder = List.of(this);

    private final TransactionManager manager;
    private final LockOwner owner;
    private final boolean repeatableRead;
    private final boolean readOnly;
    private final MemoryAccount memory;
    private final TransactionLocks locks;
    private final List<TableWrites> tables = new ArrayList<>(1);
    private final List<UndoRecord> undoLog = new ArrayList<>(2);

    private long epoch;
    private boolean hasLargeCommitPermit;

    /** The table whose hold has aborted this transaction, once {@link #releaseLocksIfAborted} has rolled it back. */
    private @Nullable TableLayout abortingTable;

    private @Nullable ReadView snapshot;

    /** Whether an earlier statement has opened {@link #snapshot}. */
    private boolean hasEarlierSnapshot;

    private @Nullable SnapshotNames snapshotNames;
    private @Nullable StatementReads statementReads;

    public Transaction(TransactionManager manager, LockOwner owner, boolean repeatableRead, boolean readOnly) {
        this.manager = manager;
        this.owner = owner;
        this.repeatableRead = repeatableRead;
        this.readOnly = readOnly;
        memory = manager.memory.openAccount(SqlLimits.MAX_TRANSACTION_MEMORY_BYTES, SIZE_ERROR);
        locks = new TransactionLocks(this, manager.commitService, memory);
        epoch = manager.commitService.getWritableEpoch();
    }

    public TransactionLocks getLocks() {
        return locks;
    }

    public void setStatementReads(@Nullable StatementReads reads) {
        statementReads = reads;
    }

    public @Nullable StatementReads getStatementReads() {
        return statementReads;
    }

    /** Returns null if the statement's next read may block, because it is on a worker or the store is in memory. */
    public @Nullable StatementReads findAsynchronousReads() {
        return statementReads != null && statementReads.isOnEventLoop() ? statementReads : null;
    }

    /** Precedes a read that has no asynchronous form, and moves the statement to a worker if it could wait for the disk. */
    public void prepareBlockingRead() {
        StatementReads reads = findAsynchronousReads();
        if (reads != null) {
            throw reads.leaveEventLoop();
        }
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public boolean isRepeatableRead() {
        return repeatableRead;
    }

    /** Returns whether the transaction has run a write or a locking read. */
    public boolean hasLocks() {
        return !tables.isEmpty();
    }

    /** A large transaction runs and ends on a worker thread. */
    public boolean isLarge() {
        return locks.getLockCount() > MAX_INLINE_LOCK_COUNT || memory.getUsedBytes() > MAX_CONCURRENT_COMMIT_BYTES;
    }

    public boolean hasSnapshot() {
        return snapshot != null;
    }

    /** Throws if the node has stopped being the primary on which this transaction began, or the transaction has lost its locks. */
    public void checkEpoch() {
        checkNotRolledBack();
        if (hasLostEpoch()) {
            throw manager.commitService.getWritableEpoch() == CommitService.NO_EPOCH
                    ? manager.commitService.createWriteRefusal()
                    : new SqlException(
                            ErrorCode.DEADLOCK,
                            "The transaction was aborted by a change of primary; try restarting transaction");
        }
    }

    /** A failed dependency counts too, because its images stay in the lock table until the epoch ends. */
    public boolean hasLostEpoch() {
        return (epoch != CommitService.NO_EPOCH && epoch != manager.commitService.getWritableEpoch())
                || locks.hasFailedDependency();
    }

    /**
     * Follows a statement that has acquired one lock and changed only that row. Its reply then does not wait for the row's
     * pending commits if {@code hasSameReply} holds for every image that the row can have after a failover.
     */
    public void deferDependency(Predicate<byte[]> hasSameReply) {
        PendingCommit commit = locks.deferDependency(hasSameReply);
        if (commit != null) {
            manager.extendReadBarrier(commit);
        }
    }

    private void checkNotRolledBack() {
        if (abortingTable != null) {
            throw createLayoutError(abortingTable);
        }
    }

    /** Rolls back between statements if a hold has aborted this transaction. Its next use of any table then gets error 1213. */
    public void releaseLocksIfAborted() {
        for (TableWrites writes : tables) {
            if (abortingTable == null && writes.writer.hasState(TableWriter.State.ABORTED)) {
                abortingTable = writes.getTable();
                undoLog.clear();
                rollback();
            }
        }
    }

    public ReadView openSnapshot() {
        checkNotRolledBack();
        if (snapshot == null) {
            snapshot =
                    statementReads == null ? manager.store.openReadView() : statementReads.openSnapshot(manager.store);
        }
        return snapshot;
    }

    /** Returns the snapshot for a read of {@code table} without locks. */
    public ReadView getSnapshot(TableLayout table) {
        ReadView view = openSnapshot();
        checkSearchable(table);
        checkLayout(table);
        return view;
    }

    /** Like {@link #getSnapshot}, but opens none. A condition that no row of {@code table} can meet may hold in an older snapshot. */
    public void checkSnapshotLayout(TableLayout table) {
        if (snapshot != null) {
            checkLayout(table);
        }
    }

    /** Throws error 1412, which fails only the statement, if {@code table} was created after the snapshot. */
    public void checkSearchable(TableLayout table) {
        if (isCreatedAfterSnapshot(table)) {
            throw new SqlException(
                    ErrorCode.TABLE_DEFINITION_CHANGED, "Table definition has changed, please retry transaction");
        }
    }

    private boolean isCreatedAfterSnapshot(TableLayout table) {
        TableDefinition definition = table.getDefinition();
        return hasEarlierSnapshot
                && snapshot != null
                && snapshot.getCatalog().findTable(definition.id()) == null
                && snapshot.getCatalog().findTable(definition.database(), definition.name()) == null;
    }

    /** Returns this transaction's locks and writes in {@code table}, or null if it has none. */
    public @Nullable TableWrites findWrites(TableLayout table) {
        checkNotRolledBack();
        for (TableWrites writes : tables) {
            if (writes.getTable().getDefinition().id() == table.getDefinition().id()) {
                writes.adoptCurrentLayout();
                writes.checkColumnNames();
                if (writes.getTable().getVersion() != table.getVersion()) {
                    throw Suspension.planAgain();
                }
                return writes;
            }
        }
        return null;
    }

    /** Prepares a statement to lock and write rows of {@code table}. Call it before any side effect. */
    public TableWrites openWrites(TableLayout table, boolean exclusive, long writableEpoch, LockRequester requester) {
        epoch = epoch == CommitService.NO_EPOCH ? writableEpoch : epoch;
        if (epoch != writableEpoch) {
            throw manager.commitService.createWriteRefusal();
        }
        if (statementReads != null) {
            // A snapshot that the statement opens after its locks must not be older than they are.
            statementReads.discardSnapshot();
        }
        EpochState state = manager.getEpochState(epoch);
        locks.setLockTable(state.locks());
        TableWrites writes = findWrites(table);
        if (writes == null) {
            TableWriter writer = getGate().enterTable(table.getDefinition().id(), exclusive, requester);
            try {
                checkLayout(table);
            } catch (Suspension | SqlException e) {
                getGate().leaveTable(writer);
                throw e;
            }
            writes = new TableWrites(this, table, writer, state, manager.store);
            tables.add(writes);
        } else if (exclusive) {
            getGate().awaitWriteAccess(writes.writer, requester);
        }
        writes.beginStatement(table, requester);
        return writes;
    }

    private void checkLayout(TableLayout table) {
        if (!table.isCurrent(manager.store.getCatalog())) {
            throw Suspension.planAgain();
        }
        TableDefinition definition = table.getDefinition();
        for (TableWrites writes : tables) {
            TableDefinition written = writes.getTable().getDefinition();
            if (written.id() != definition.id() && written.hasName(definition.database(), definition.name())) {
                throw createLayoutError(table);
            }
        }
        if (snapshot != null && !table.isCurrent(snapshot.getCatalog()) && !isCreatedAfterSnapshot(table)) {
            if (snapshotNames == null) {
                snapshotNames = new SnapshotNames(snapshot.getCatalog());
            }
            if (!snapshot.hasValidRows(definition) || !snapshotNames.bindNames(definition)) {
                throw createLayoutError(table);
            }
        }
    }

    static SqlException createLayoutError(TableLayout table) {
        return new SqlException(
                ErrorCode.DEADLOCK,
                "The transaction was aborted by a schema change of table '"
                        + table.getDefinition().getQualifiedName() + "'; try restarting transaction");
    }

    /**
     * Restarts the running statement if a table has changed under it, because it may then have read rows of
     * the new layout as rows of the old one. Throws error 1213 instead unless it is {@code repeatable}.
     */
    public void checkStatementLayouts(boolean repeatable) {
        for (TableWrites writes : tables) {
            if (writes.hasUsedOutdatedLayout()) {
                throw repeatable ? Suspension.planAgain() : createLayoutError(writes.getTable());
            }
        }
    }

    public void endStatement() {
        hasEarlierSnapshot = isRepeatableRead() && snapshot != null;
        locks.endStatement();
        tables.forEach(TableWrites::endStatement);
        if (!repeatableRead) {
            closeSnapshot();
        }
    }

    /** Returns a position for {@link #rollbackTo}. It rises with every write. */
    public int getUndoPosition() {
        return undoLog.size();
    }

    /** Undoes the writes after {@code position}. As in InnoDB, only the locks of inserted keys are released. */
    public void rollbackTo(int position) {
        Set<KeyLock> insertedKeys = new HashSet<>();
        while (undoLog.size() > position) {
            UndoRecord record = undoLog.removeLast();
            memory.addBytes(-estimateWriteBytes(requireNonNull(record.lock().uncommittedValue)));
            record.undoWrite();
            if (record.isInsertion()) {
                insertedKeys.add(record.lock());
            }
        }
        locks.releaseRecentLocks(insertedKeys);
    }

    public void rollback() {
        locks.removeRanges();
        locks.releaseLocks(null);
        closeSnapshot();
        releaseMemory();
        leaveTables();
    }

    /** Rolls back, and returns a transaction without a snapshot or locks that has the same characteristics and epoch. */
    public Transaction restartTransaction() {
        rollback();
        Transaction restarted = new Transaction(manager, owner, repeatableRead, readOnly);
        restarted.epoch = epoch;
        return restarted;
    }

    public boolean hasWrites() {
        return !undoLog.isEmpty();
    }

    /** Ends the transaction, unless this method throws {@link Suspension}. A submitted commit completes on {@code executor}. */
    public CompletableFuture<@Nullable Void> commit(
            @Nullable SessionResult sessionResult, LockRequester requester, Executor executor) {
        if (undoLog.isEmpty()) {
            return commitWithoutEntry();
        }
        byte[] payload;
        try {
            do {
                for (TableWrites writes : tables) {
                    getGate().awaitAccess(writes.writer.tableId, TableAccess.COMMIT, requester);
                }
                payload = buildPayload(sessionResult, requester.control());
            } while (!tryBeginCommit());
        } catch (Suspension e) {
            throw e;
        } catch (RuntimeException e) {
            rollback();
            throw e;
        }
        WriteTrace trace = requester.control().getTrace();
        trace.markAsWrite();
        trace.enterPhase(WritePhase.BATCH);
        Commit commit =
                new Commit(executor, trace, undoLog.size() >= MIN_ATTRIBUTED_CHANGE_COUNT ? requester.account() : null);
        // Started before the submission, so that a step-down either refuses the entry or ends the timer.
        CompletableFuture<Boolean> timer = startReplyTimer(commit, payload.length);
        // A large transaction finishes on a worker, which no hold may have to await after it has appended its entry.
        boolean finishesPromptly = !isLarge();
        // The monitor keeps finishCommit from running before the release when a worker thread commits.
        synchronized (this) {
            manager.commitService.submit(epoch, payload, commit);
            if (locks.hasWaiters()) {
                commit.pending.awaitsBatch = false;
                manager.commitService.flushEntries();
            }
            locks.releaseLocks(commit.pending);
        }
        if (finishesPromptly) {
            for (TableWrites writes : tables) {
                getGate().recordSubmission(writes.writer);
            }
        }
        closeSnapshot();
        if (timer == null) {
            return commit.reply;
        }
        // Only the session waits: the entry, its locks and the transactions that depend on it do not.
        return commit.reply.thenCompose(_ -> {
            trace.enterPhase(WritePhase.APPLY);
            return timer.thenRunAsync(() -> {}, executor);
        });
    }

    /** Returns null unless a compaction backlog, or a build of one of the transaction's tables, slows this session. */
    private @Nullable CompletableFuture<Boolean> startReplyTimer(Commit commit, int payloadBytes) {
        long delayNanos = manager.store.reserveBulkWriteDelay(payloadBytes);
        CompletableFuture<?> release = Futures.COMPLETED;
        for (TableWrites writes : tables) {
            long tableId = writes.writer.tableId;
            delayNanos = Math.max(delayNanos, manager.store.reserveReplyDelay(tableId));
            ReplyBarrier barrier = manager.store.createReplyBarrier(tableId, writes.getChangeCount());
            if (barrier != null) {
                release = CompletableFuture.allOf(release, commit.completion.thenCompose(_ -> barrier.awaitRelease()));
            }
        }
        return delayNanos == 0 && release.isDone() ? null : manager.startReplyTimer(delayNanos, release);
    }

    /** Succeeds only if the locks of the transaction have held until now, because its client may have relied on them. */
    private CompletableFuture<@Nullable Void> commitWithoutEntry() {
        try {
            if (!hasLocks()) {
                return Futures.COMPLETED;
            }
            checkEpoch();
            tables.forEach(TableWrites::adoptCurrentLayout);
            return CommitService.adaptCallback(callback -> manager.commitService.confirmEpoch(epoch, callback));
        } finally {
            rollback();
        }
    }

    private byte[] buildPayload(@Nullable SessionResult sessionResult, ExecutionControl control) {
        if (memory.getUsedBytes() > MAX_CONCURRENT_COMMIT_BYTES) {
            // The holder of the permit may need this worker's slot before it releases the permit.
            control.blockWithoutSlot(manager.largeCommitPermit::acquireUninterruptibly);
            hasLargeCommitPermit = true;
        }
        checkEpoch();
        WriteEntryBuilder entry = new WriteEntryBuilder();
        for (TableWrites table : tables) {
            table.adoptCurrentLayout();
            table.appendChanges(entry);
        }

        byte[] payload = entry.build(sessionResult);
        // A coordinator must be able to record the cancellation of a rollout on a full disk.
        boolean isInternal =
                tables.getFirst().getTable().getDefinition().database().equals(InternalDatabase.NAME);
        manager.commitService.reserveDiskSpace(payload, entry.hasAfterImage() && !isInternal);
        return payload;
    }

    private boolean tryBeginCommit() {
        for (TableWrites writes : tables) {
            if (!writes.tryBeginCommit()) {
                tables.forEach(begun -> getGate().cancelCommit(begun.writer));
                releaseLargeCommitPermit();
                return false;
            }
        }
        return true;
    }

    private synchronized void finishCommit(PendingCommit commit, @Nullable SqlException error) {
        locks.removeRanges();
        releaseMemory();
        leaveTables();
        // A failed commit stays pending until its epoch's locks are discarded, so every reader of its images fails.
        if (error == null) {
            locks.finishCommit(commit);
        }
    }

    private void leaveTables() {
        for (TableWrites writes : tables) {
            getGate().leaveTable(writes.writer);
        }
    }

    private void releaseMemory() {
        memory.releaseAll();
        for (TableWrites writes : tables) {
            writes.writer.rows.releaseIndexes();
        }
        releaseLargeCommitPermit();
    }

    private void releaseLargeCommitPermit() {
        if (hasLargeCommitPermit) {
            hasLargeCommitPermit = false;
            manager.largeCommitPermit.release();
        }
    }

    public void closeSnapshot() {
        if (snapshot != null) {
            if (statementReads == null || !statementReads.tryRetainSnapshot(snapshot)) {
                snapshot.close();
            }
            snapshot = null;
            snapshotNames = null;
        }
    }

    WaitForGraph getWaits() {
        return manager.waits;
    }

    WaitForGraph.Wait createWait(
            String state, Supplier<List<Transaction>> blockers, CompletableFuture<Boolean> signal) {
        return new WaitForGraph.Wait(
                owner,
                state,
                () -> blockers.get().stream().map(blocker -> blocker.owner).toList(),
                signal);
    }

    void awaitSignal(WaitForGraph.Wait wait, ExecutionControl control, long timeoutNanos) {
        manager.waits.awaitSignal(wait, this::checkEpoch, control, timeoutNanos);
    }

    WriteGate getGate() {
        return manager.getGate();
    }

    boolean ownsRows(UncommittedRows rows) {
        for (TableWrites writes : tables) {
            if (writes.writer.rows.equals(rows)) {
                return true;
            }
        }
        return false;
    }

    TransactionMemory getMemoryPool() {
        return manager.memory;
    }

    void addMemory(int bytes) {
        memory.addBytes(bytes);
    }

    private static int estimateWriteBytes(byte[] value) {
        return WRITE_BYTES + value.length;
    }

    /** {@code rows} is null for a secondary index. {@code lockPosition} precedes the locks that were acquired for this write. */
    void writeValue(@Nullable UncommittedRows rows, KeyLock lock, byte[] value, int lockPosition) {
        if (!memory.tryAddBytes(estimateWriteBytes(value))) {
            throw memory.createRefusal(estimateWriteBytes(value));
        }
        boolean insertion =
                lock.getValue().length == 0 && lock.uncommittedValue == null && locks.isLockedAfter(lockPosition, lock);
        undoLog.add(
                rows == null
                        ? new UndoRecord.IndexWrite(lock, lock.uncommittedValue, insertion)
                        : rows.addVersion(lock, value, insertion));
        lock.uncommittedValue = value;
    }
}
