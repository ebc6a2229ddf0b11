package io.quorate.replication.protocol;

/**
 * Spreads the entries that a returning replica lacks over small batches, while the group commits without it. A burst would
 * delay new writes in the replication thread and the network (journal/failover-tail.md).
 */
final class ReplayPacer {
    /** After this time without a commit, the group is idle or needs the replica. */
    private static final int COMMIT_TIMEOUT_MILLIS = 30;

    /** The replay gains on any write rate. */
    private static final int MIN_ENTRIES_PER_COMMITTED_ENTRY = 2;

    // With one batch a millisecond, these give at least 16 and 64 MiB/s.
    private static final int SHORT_REPLAY_BATCH_DIVISOR = 16;
    private static final int LONG_REPLAY_BATCH_DIVISOR = 4;

    private final NodeContext node;
    private long commitIndex;
    private long pacingEndMillis;
    private long nextBatchMillis;
    private long dueIndex;

    ReplayPacer(NodeContext node) {
        this.node = node;
        commitIndex = node.log.getCommitIndex();
    }

    /** Must precede the batches of each poll. */
    void observeCommits(long nextIndex) {
        long committedCount = node.log.getCommitIndex() - commitIndex;
        commitIndex += committedCount;
        dueIndex = nextIndex + MIN_ENTRIES_PER_COMMITTED_ENTRY * committedCount;
        if (committedCount > 0) {
            pacingEndMillis = node.nowMillis + COMMIT_TIMEOUT_MILLIS;
        }
    }

    /** Returns the size of the batch that may now be sent from {@code nextIndex}, or 0 if none may. */
    int takeBatchBytes(long nextIndex) {
        long missingCount = commitIndex - nextIndex;
        long backlogLimit = node.settings.maxPromotionBacklog();
        if (missingCount <= backlogLimit / 10 || node.nowMillis >= pacingEndMillis) {
            return node.settings.maxBatchBytes();
        }
        if (node.nowMillis < nextBatchMillis && nextIndex >= dueIndex) {
            return 0;
        }
        nextBatchMillis = node.nowMillis + 1;
        return Math.ceilDiv(
                node.settings.maxBatchBytes(),
                missingCount > backlogLimit * 20 ? LONG_REPLAY_BATCH_DIVISOR : SHORT_REPLAY_BATCH_DIVISOR);
    }

    long getDeadlineMillis() {
        return nextBatchMillis > node.nowMillis ? nextBatchMillis : Long.MAX_VALUE;
    }
}
