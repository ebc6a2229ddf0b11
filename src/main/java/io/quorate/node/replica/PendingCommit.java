package io.quorate.node.replica;

import io.quorate.sql.CommitService;

/** An entry that this node appended as primary, and whose outcome a client awaits. */
record PendingCommit(long index, long appendNanos, CommitService.Callback callback) {}
