package io.quorate.node.replica;

import io.quorate.schema.SqlException;
import io.quorate.sql.CommitService;

/** An entry that this node appended as primary, and whose outcome a client awaits. */
record PendingCommit(long index, long appendNanos, CommitService.Callback callback, boolean acknowledged) {
    PendingCommit(long index, long appendNanos, CommitService.Callback callback) {
        this(index, appendNanos, callback, false);
    }

    PendingCommit markAcknowledged() {
        return new PendingCommit(index, appendNanos, callback, true);
    }

    /** Returns the outcome of an entry that a snapshot covers, whose apply result this node never sees. */
    static SqlException createSnapshotError() {
        return CommitPipeline.createUnknownOutcome("the node installed a snapshot");
    }
}
