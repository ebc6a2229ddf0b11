package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.LogStorage;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.ReplicationListener;
import java.util.List;

/**
 * A node's log and saved state. Every change to {@link LogStorage} goes through this class.
 *
 * <p>Invariant: baseIndex &le; commitIndex &le; lastIndex, and no entry up to commitIndex is replaced. The applied
 * index is independent of all three: tables come from snapshots too, and may be flushed before the local log is.
 */
final class LocalLog {
    private final LogStorage storage;
    private final ReplicationListener listener;
    private final LogOutline outline;
    private final SyncTracker syncs;
    private final LogPosition recoveredCommitPosition;
    private DurableState state;
    private long commitIndex;

    LocalLog(RecoveredState recovered, LogStorage storage, ReplicationListener listener) {
        this.storage = storage;
        this.listener = listener;
        state = recovered.state();
        recoveredCommitPosition = recovered.commitPosition();
        outline = new LogOutline(state.base());
        commitIndex = outline.getBaseIndex();
        for (LogEntry entry : recovered.controlEntries()) {
            if (entry.index() > commitIndex) {
                outline.add(entry);
            }
        }
        outline.setLastIndex(Math.max(commitIndex, recovered.lastIndex()));
        syncs = new SyncTracker(outline.getLastIndex());
        if (recovered.lastIndex() <= commitIndex) {
            storage.resetLog(commitIndex);
            syncs.recordChange();
        }
    }

    LogOutline getOutline() {
        return outline;
    }

    SyncTracker getSyncs() {
        return syncs;
    }

    DurableState getState() {
        return state;
    }

    long getLastIndex() {
        return outline.getLastIndex();
    }

    long getCommitIndex() {
        return commitIndex;
    }

    /** Like {@link #getCommitIndex}, including the entries of this log that an earlier process knew to be committed. */
    long findLastCommittedIndex() {
        long index = Math.min(recoveredCommitPosition.index(), getLastIndex());
        return index > commitIndex && outline.getPosition(index).epoch() == recoveredCommitPosition.epoch()
                ? index
                : commitIndex;
    }

    List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        return storage.readEntries(fromIndex, maxBytes);
    }

    void saveState(DurableState newState) {
        state = newState;
        storage.saveState(newState);
        syncs.recordChange();
    }

    void requestSync(long nowMillis) {
        syncs.requestSync(storage, getLastIndex(), nowMillis);
    }

    void advanceCommitIndex(long index) {
        if (index > getLastIndex()) {
            throw new IllegalStateException("commitIndex=%d is above lastIndex=%d".formatted(index, getLastIndex()));
        }
        if (index > commitIndex) {
            commitIndex = index;
            storage.recordCommitPosition(outline.getPosition(index));
            listener.onCommitIndexAdvanced(index);
        }
    }

    /** Appends a new entry in the current epoch and returns its index. */
    long append(EntryKind kind, byte[] payload) {
        appendEntry(new LogEntry(state.epoch(), getLastIndex() + 1, kind, payload));
        return getLastIndex();
    }

    /** Returns whether {@code entries} differ from a committed entry of this log. */
    boolean conflictsWithCommitted(List<LogEntry> entries) {
        return entries.stream().takeWhile(entry -> entry.index() <= commitIndex).anyMatch(entry -> !contains(entry));
    }

    /** Adds consecutive entries whose predecessor is in this log, replacing a tail that differs from them. */
    void merge(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (entry.index() > getLastIndex()) {
                appendEntry(entry);
            } else if (!contains(entry)) {
                truncateAfter(entry.index() - 1);
                appendEntry(entry);
            }
        }
    }

    /** Replaces the log by an empty one that follows the committed position {@code base}, which it lacks. */
    void reset(LogBase base) {
        long baseIndex = base.position().index();
        if (getLastIndex() >= baseIndex) {
            // Otherwise a crash after saveState would leave divergent entries that appear to follow the new base.
            truncateAfter(baseIndex - 1);
        }
        saveState(state.withBase(base));
        storage.resetLog(baseIndex);
        outline.reset(base);
        syncs.recordTruncation(commitIndex);
        advanceCommitIndex(baseIndex);
    }

    void trimThrough(long requestedIndex) {
        long index = Math.min(requestedIndex, Math.min(commitIndex, syncs.getDurableIndex()));
        if (index > outline.getBaseIndex()) {
            saveState(state.withBase(outline.getBaseAt(index)).withFlushedIndex(index));
            outline.trimTo(state.base());
            storage.trimThrough(index);
        }
    }

    /**
     * Durably records that the tables have reached the base, before any later entry is acknowledged again. Without the
     * record, a node that lost its tables would seem to await its snapshot, and its entries would bind no candidate.
     */
    void recordTablesAtBase() {
        long baseIndex = outline.getBaseIndex();
        if (state.flushedIndex() < baseIndex) {
            saveState(state.withFlushedIndex(baseIndex));
            // Lowers the durable index until the record is fsynced, which withholds the acknowledgements.
            syncs.recordTruncation(baseIndex);
        }
    }

    private boolean contains(LogEntry entry) {
        return outline.contains(new LogPosition(entry.epoch(), entry.index()));
    }

    private void appendEntry(LogEntry entry) {
        outline.add(entry);
        storage.appendEntry(entry);
        syncs.recordChange();
    }

    private void truncateAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException(
                    "cannot truncate the log after index=%d: commitIndex=%d".formatted(index, commitIndex));
        }
        storage.truncateAfter(index);
        outline.setLastIndex(index);
        syncs.recordTruncation(index);
    }
}
