package io.quorate.transaction;

import io.quorate.base.Futures;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.TransactionMemory;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The state that the transactions of one node share. Thread-safe. */
public final class TransactionManager {
    final Store store;
    final CommitService commitService;
    final TransactionMemory memory;
    private final LongPredicate mayBeMigrating;
    final Semaphore largeCommitPermit = new Semaphore(1, true);
    final WaitForGraph waits = new WaitForGraph();
    private final WriteGate gate = new WriteGate(waits, this::checkPrimary);
    private final Set<CompletableFuture<Boolean>> replyTimers = ConcurrentHashMap.newKeySet();
    private volatile EpochState state;
    private volatile CompletableFuture<@Nullable Void> unlockBarrier = Futures.COMPLETED;
    private volatile CompletableFuture<?> readBarrier = Futures.COMPLETED;

    public TransactionManager(Store store, CommitService commitService, Semaphore memoryPool) {
        this(store, commitService, memoryPool, _ -> true);
    }

    /** {@code mayBeMigrating} is {@link io.quorate.sql.api.DdlService#mayBeMigrating}. */
    public TransactionManager(
            Store store, CommitService commitService, Semaphore memoryPool, LongPredicate mayBeMigrating) {
        this.mayBeMigrating = mayBeMigrating;
        this.store = store;
        this.commitService = commitService;
        memory = new TransactionMemory(memoryPool);
        state = EpochState.create(CommitService.NO_EPOCH, mayBeMigrating);
    }

    /** Returns a future that completes once new read views show every write that this node has acknowledged. */
    public CompletableFuture<@Nullable Void> getVisibilityBarrier() {
        return commitService.getVisibilityBarrier();
    }

    /** Precedes the release of the table locks of {@code session}, whose last write may be acknowledged and not yet applied. */
    public void prepareTableUnlock(LockOwner session) {
        if (gate.hasCommittingWriter(writer -> writer.owner.equals(session))) {
            renewUnlockBarrier();
        }
    }

    /** Returns a future that completes once new read views show every write under a table lock that has been released. */
    public CompletableFuture<@Nullable Void> getUnlockBarrier() {
        if (unlockBarrier.isCompletedExceptionally()) {
            renewUnlockBarrier();
        }
        return unlockBarrier;
    }

    private synchronized void renewUnlockBarrier() {
        unlockBarrier = getVisibilityBarrier();
    }

    /**
     * Returns what must be done, in any way, before a read on the primary is confirmed. A client that has been granted a row lock
     * can rely on the writes of the previous holder on its other connections too.
     */
    public CompletableFuture<?> getReadBarrier() {
        return readBarrier;
    }

    /** Precedes a reply that does not wait for {@code commit}, although it follows the grant of one of its locks. */
    synchronized void extendReadBarrier(PendingCommit commit) {
        readBarrier =
                readBarrier.isDone() ? commit.acknowledged : CompletableFuture.allOf(readBarrier, commit.acknowledged);
    }

    public WriteGate getGate() {
        return gate;
    }

    /**
     * Holds a table for a change. Its AUTO_INCREMENT counter keeps the values of rolled-back transactions. {@code session} is
     * null for a migration.
     */
    public TableHold holdWrites(long tableId, @Nullable LockOwner session) {
        TableHold hold = gate.holdTable(tableId, HoldKind.SCHEMA_CHANGE, session);
        return new TableHold() {
            @Override
            public CompletableFuture<@Nullable Void> getDrained() {
                return hold.getDrained();
            }

            @Override
            public CompletableFuture<@Nullable Void> getSubmitted() {
                return hold.getSubmitted();
            }

            @Override
            public void discardAutoIncrementCounter() {
                state.counters().remove(tableId);
            }

            @Override
            public void close() {
                if (store.getCatalog().findTable(tableId) == null) {
                    discardAutoIncrementCounter();
                }
                hold.close();
            }
        };
    }

    public TableHold holdLargeCommits() {
        return new LargeCommitHold(largeCommitPermit);
    }

    public TableHold holdCommits(long tableId) {
        return holdCommits(tableId, null);
    }

    /** The table locks of {@code session} do not delay the hold. */
    public TableHold holdCommits(long tableId, @Nullable LockOwner session) {
        return gate.holdTable(tableId, HoldKind.METADATA_CHANGE, session);
    }

    /** Returns the lock for which a session waits and the connections that hold it, or null if it does not wait. */
    public @Nullable String describeWait(LockOwner session) {
        return waits.describeWait(session);
    }

    /** Returns a future that completes once {@code delayNanos} have elapsed and {@code release} is done, or at a step-down. */
    @SuppressWarnings("CollectionUndefinedEquality") // Timers are compared by identity.
    CompletableFuture<Boolean> startReplyTimer(long delayNanos, CompletableFuture<?> release) {
        CompletableFuture<Boolean> timer = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS)
                .thenCombine(release, (_, _) -> true);
        replyTimers.add(timer);
        var _ = timer.thenRun(() -> replyTimers.remove(timer));
        return timer;
    }

    /** Ends the lock waits and reply delays of the previous epoch. Its other transactions fail at their next statement. */
    public void handleStepDown() {
        waits.wakeAllWaiters();
        replyTimers.forEach(timer -> timer.complete(true));
    }

    /** Starts the clock of {@link #getEpochAge} if this node has become the primary. */
    public void observeEpoch() {
        advanceState(commitService.getWritableEpoch());
    }

    /** Returns a lower bound of the time for which this node has been the primary of {@code epoch}. */
    public Duration getEpochAge(long epoch) {
        return Duration.ofNanos(System.nanoTime() - advanceState(epoch).startNanos());
    }

    EpochState getEpochState(long epoch) {
        EpochState current = advanceState(epoch);
        if (current.epoch() != epoch || epoch == CommitService.NO_EPOCH) {
            throw commitService.createWriteRefusal();
        }
        return current;
    }

    private void checkPrimary() {
        if (commitService.getWritableEpoch() == CommitService.NO_EPOCH) {
            throw commitService.createWriteRefusal();
        }
    }

    private EpochState advanceState(long epoch) {
        if (state.epoch() < epoch) {
            synchronized (this) {
                if (state.epoch() < epoch) {
                    handleStepDown();
                    state = EpochState.create(epoch, mayBeMigrating);
                }
            }
        }
        return state;
    }
}
