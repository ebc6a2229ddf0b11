package io.quorate.node.replica;

import io.quorate.replication.LogEntry;
import java.util.List;
import java.util.Queue;

/**
 * Consecutive committed entries on their way to the apply thread.
 *
 * @param commitNanos when this node learned that they are committed
 * @param commits the pending commits among the entries, in index order; the apply thread removes them
 */
record CommittedBatch(List<LogEntry> entries, long byteCount, long commitNanos, Queue<PendingCommit> commits) {
    long getLastIndex() {
        return entries.getLast().index();
    }
}
