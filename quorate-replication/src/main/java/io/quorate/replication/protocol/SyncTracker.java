package io.quorate.replication.protocol;

import io.quorate.replication.LogStorage;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tracks which changes to the log and the saved state are durable. */
final class SyncTracker {
    private record PendingSync(long sequence, long lastIndex, long requestMillis) {}

    private final Deque<PendingSync> pendingSyncs = new ArrayDeque<>();
    private long changeSequence;
    private long requestedSequence;
    private long syncedSequence;
    private long truncationSequence;
    private long durableIndex;

    SyncTracker(long durableIndex) {
        this.durableIndex = durableIndex;
    }

    void recordChange() {
        changeSequence++;
    }

    /** A sync requested before a truncation says nothing about the entries that later take the same indexes. */
    void recordTruncation(long lastKeptIndex) {
        recordChange();
        truncationSequence = changeSequence;
        durableIndex = Math.min(durableIndex, lastKeptIndex);
        for (int remaining = pendingSyncs.size(); remaining > 0; remaining--) {
            PendingSync sync = pendingSyncs.removeFirst();
            pendingSyncs.addLast(
                    new PendingSync(sync.sequence(), Math.min(sync.lastIndex(), lastKeptIndex), sync.requestMillis()));
        }
    }

    void requestSync(LogStorage storage, long lastIndex, long nowMillis) {
        if (requestedSequence < changeSequence) {
            requestedSequence = changeSequence;
            pendingSyncs.addLast(new PendingSync(changeSequence, lastIndex, nowMillis));
            storage.requestSync(changeSequence);
        }
    }

    void onSynced(long sequence) {
        syncedSequence = Math.max(syncedSequence, sequence);
        while (!pendingSyncs.isEmpty() && pendingSyncs.getFirst().sequence() <= sequence) {
            durableIndex = pendingSyncs.removeFirst().lastIndex();
        }
    }

    /** Returns a value for {@link #isSynced} that covers every change so far. */
    long getChangeSequence() {
        return changeSequence;
    }

    boolean isSynced(long sequence) {
        return sequence <= syncedSequence;
    }

    boolean isTruncationSynced() {
        return isSynced(truncationSequence);
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getOldestRequestAgeMillis(long nowMillis) {
        return pendingSyncs.isEmpty() ? 0 : nowMillis - pendingSyncs.getFirst().requestMillis();
    }
}
