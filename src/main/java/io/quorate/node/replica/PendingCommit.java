package io.quorate.node.replica;

import io.quorate.schema.SqlException;
import io.quorate.sql.CommitService;

/** An entry that this node appended as primary, and whose outcome a client awaits. */
record PendingCommit(long index, long appendNanos, CommitService.Callback callback) {
    /** Returns the outcome of an entry that a snapshot covers, whose apply result this node never sees. */
    static SqlException createSnapshotError() {
        return CommitPipeline.createUnknownOutcome("the node installed a snapshot");
    }
}
