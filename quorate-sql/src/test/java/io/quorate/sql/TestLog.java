package io.quorate.sql;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ApplyResult;
import io.quorate.store.Store;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log on one store whose commits a test can delay and fail. Entries are applied on the calling thread. */
public final class TestLog implements CommitService {
    private record Entry(byte[] payload, Callback callback) {}

    private final Store store;
    private final Deque<Entry> pendingEntries = new ArrayDeque<>();
    private volatile long currentEpoch = 1;
    private volatile long writableEpoch = 1;
    private volatile boolean majorityReachable = true;
    private volatile CompletableFuture<Boolean> acknowledgedEntriesApplied = CompletableFuture.completedFuture(true);
    private volatile boolean servingReads = true;
    private volatile Runnable readCheckAction = () -> {};
    private volatile Runnable epochReadAction = () -> {};
    private boolean paused;
    private volatile boolean delaysApply;
    private boolean draining;
    private int flushCount;

    TestLog(Store store) {
        this.store = store;
    }

    void setEpochReadAction(Runnable action) {
        epochReadAction = action;
    }

    public synchronized void pauseCommits() {
        paused = true;
    }

    /** From now on, acknowledges each write at once, and applies it only when a read or another entry has to wait for it. */
    public void delayApply() {
        delaysApply = true;
    }

    /** Applies the writes that {@link #delayApply} has left. */
    public void applyDelayedEntries() {
        if (delaysApply) {
            commitPendingEntries();
        }
    }

    public synchronized void resumeCommits() {
        paused = false;
        commitPendingEntries();
    }

    public synchronized int getPendingCount() {
        return pendingEntries.size();
    }

    synchronized void appendLastEntry() {
        pendingEntries.getLast().callback().recordAppend();
    }

    /** Acknowledges the last pending entry. Read confirmations then wait until it is applied. */
    synchronized void acknowledgeLastEntry() {
        if (acknowledgedEntriesApplied.isDone()) {
            acknowledgedEntriesApplied = new CompletableFuture<>();
        }
        pendingEntries.getLast().callback().acknowledgeEarly();
    }

    /** Fails the visibility barrier, as a former primary does when the apply of an acknowledged entry times out. */
    public void failVisibilityBarrier() {
        acknowledgedEntriesApplied = CompletableFuture.failedFuture(new SqlException(
                ErrorCode.WRITE_REFUSED, "unapplied writes", new SqlException(ErrorCode.OUTCOME_UNKNOWN, "timeout")));
    }

    /** Steps down at a moment when all pending entries are committed. */
    public void endEpoch() {
        writableEpoch = NO_EPOCH;
    }

    /** Commits and applies only the oldest pending entry. */
    synchronized void commitFirstEntry() {
        Entry first = pendingEntries.removeFirst();
        List<Entry> laterEntries = List.copyOf(pendingEntries);
        pendingEntries.clear();
        pendingEntries.add(first);
        commitPendingEntries();
        pendingEntries.addAll(laterEntries);
    }

    synchronized void commitPendingEntries() {
        List<Runnable> callbacks = new ArrayList<>();
        long index = store.getAppliedIndex();
        while (!pendingEntries.isEmpty()) {
            Entry entry = pendingEntries.removeFirst();
            ApplyResult result = store.getApplier().apply(++index, entry.payload());
            callbacks.add(() -> entry.callback()
                    .complete(result instanceof ApplyResult.Rejected rejected ? rejected.error() : null));
        }
        if (!callbacks.isEmpty()) {
            store.getApplier().writeBatch();
            callbacks.forEach(Runnable::run);
            acknowledgedEntriesApplied.complete(true);
        }
    }

    /** Replaces a table's definition, as the apply of a cut-over does. */
    public synchronized void replaceTable(TableDefinition target) {
        store.getApplier().skipEntry(store.getAppliedIndex() + 1);
        store.getApplier().replaceTable(target.assignKeyspaceIds(store.getApplier()::allocateKeyspaceId), 0);
        store.getApplier().writeBatch();
    }

    public synchronized void stepDown() {
        writableEpoch = NO_EPOCH;
        pendingEntries.forEach(
                entry -> entry.callback().complete(new SqlException(ErrorCode.OUTCOME_UNKNOWN, "deposed")));
        pendingEntries.clear();
    }

    /** Refuses queued and new entries but still confirms reads, as a primary does when a switchover begins. */
    synchronized void beginSwitchover() {
        draining = true;
        pendingEntries.forEach(entry -> entry.callback().complete(createWriteRefusal()));
        pendingEntries.clear();
    }

    public synchronized void startNextEpoch() {
        draining = false;
        writableEpoch = currentEpoch + 1;
        currentEpoch = writableEpoch;
    }

    /** Makes a node that is not the primary refuse reads, as one does that has been removed from its group. */
    public void stopServingReads() {
        servingReads = false;
    }

    void runAfterNextReadCheck(Runnable action) {
        readCheckAction = action;
    }

    public void loseMajority() {
        majorityReachable = false;
    }

    @Override
    public long getWritableEpoch() {
        epochReadAction.run();
        return writableEpoch;
    }

    @Override
    public long getVisibleIndex() {
        return store.getAppliedIndex();
    }

    @Override
    public CompletableFuture<Void> getVisibilityBarrier() {
        applyDelayedEntries();
        return acknowledgedEntriesApplied.thenRun(() -> {});
    }

    @Override
    public long getCurrentEpoch() {
        return currentEpoch;
    }

    @Override
    public SqlException createWriteRefusal() {
        return new SqlException(ErrorCode.WRITE_REFUSED, "not the primary");
    }

    @Override
    public void checkReadable() {
        if (!servingReads) {
            throw new SqlException(ErrorCode.WRITE_REFUSED, "serves no reads");
        }
        Runnable action = readCheckAction;
        readCheckAction = () -> {};
        action.run();
    }

    @Override
    public synchronized void submit(long epoch, byte[] payload, Callback callback) {
        if (!majorityReachable || draining || epoch != writableEpoch) {
            callback.complete(createWriteRefusal());
            return;
        }
        pendingEntries.add(new Entry(payload, callback));
        List<TableHeader> tables = delaysApply ? TableHeader.findHeaders(payload) : null;
        if (tables != null && !tables.isEmpty()) {
            callback.acknowledgeEarly();
        } else if (!paused) {
            commitPendingEntries();
        }
    }

    @Override
    public synchronized void flushEntries() {
        flushCount++;
    }

    synchronized int getFlushCount() {
        return flushCount;
    }

    @Override
    public void confirmRead(long epoch, Callback callback) {
        applyDelayedEntries();
        var _ = acknowledgedEntriesApplied.thenRun(() -> confirmEpoch(epoch, callback));
    }

    @Override
    public void confirmEpoch(long epoch, Callback callback) {
        callback.complete(majorityReachable && epoch == writableEpoch ? null : createWriteRefusal());
    }
}
