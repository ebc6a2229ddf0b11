package io.quorate.node.replica;

import io.quorate.log.EntryLists;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Passes committed entries from the log to the apply thread, within a memory limit. Runs on the replication thread. */
final class ApplyFeeder {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_BATCH_BYTES = 128 << 10;

    /** The apply of a batch of this size can take so long that the writes behind it must not wait for it. */
    private static final int LARGE_BATCH_BYTES = 2 << 20;

    /** The writes that may be acknowledged behind a large batch. Their row images stay in memory until they are applied. */
    private static final int MAX_BYTES_BEHIND_LARGE_BATCH = 8 << 20;

    /** The time for a large batch and the backlog behind it, after which replies wait for apply again: 10 MB/s. */
    private static final long LARGE_BATCH_NANOS_PER_BYTE = 100;

    private static final long COMMIT_TIME_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The resolution becomes coarser as the lag grows, which keeps the number of commit times logarithmic. */
    private static final int LAG_TO_RESOLUTION_RATIO = 500;

    private record CommitTime(long lastIndex, long nanos) {}

    /** Has the contract of {@link LogStorage#readEntries}. */
    interface EntrySource {
        List<LogEntry> readEntries(long fromIndex, int maxBytes);
    }

    private final EntrySource log;
    private final ApplyQueue apply;
    /** When the entries above {@code queuedIndex} were committed. */
    private final Deque<CommitTime> commitTimes = new ArrayDeque<>();

    private final CommitReplies replies;
    private final LongSupplier nanoClock;
    private long queuedIndex;

    /** The last large batch of this primary, and the time until which it explains a lag of apply. */
    private long largeBatchIndex;

    private long largeBatchBytes;
    private long largeBatchEndNanos;
    private long appliedPartCount;

    private volatile long commitIndex;
    private volatile @Nullable CommitTime oldestCommitTime;

    ApplyFeeder(EntrySource log, ApplyQueue apply, CommitReplies replies, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        largeBatchEndNanos = nanoClock.getAsLong();
        this.replies = replies;
        this.log = log;
        this.apply = apply;
    }

    /** Thread-safe. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Thread-safe. */
    Duration measureApplyLag() {
        CommitTime unqueued = oldestCommitTime;
        CommittedBatch queued = apply.peekOldestBatch();
        if (queued != null) {
            return Duration.ofNanos(nanoClock.getAsLong() - queued.commitNanos());
        }
        return unqueued == null ? Duration.ZERO : Duration.ofNanos(nanoClock.getAsLong() - unqueued.nanos());
    }

    boolean hasUnqueuedEntries() {
        return queuedIndex < commitIndex;
    }

    /** Returns whether committed entries wait because the apply queue is full. */
    boolean isQueueFull() {
        return hasUnqueuedEntries() && !hasQueueSpace();
    }

    private boolean hasQueueSpace() {
        long queuedBytes = apply.getQueuedBytes();
        if (queuedBytes < MAX_QUEUED_BYTES) {
            return true;
        }
        long unappliedLargeBytes = apply.getAppliedIndex() < largeBatchIndex ? largeBatchBytes : 0;
        return isLagExpected() && queuedBytes - unappliedLargeBytes < MAX_BYTES_BEHIND_LARGE_BATCH;
    }

    private boolean isLagExpected() {
        return nanoClock.getAsLong() - largeBatchEndNanos < 0;
    }

    /** Each part that apply completes restarts the time of the large batch, so only a stall ends it, and not a slow processor. */
    void recordApplyProgress(long partCount) {
        if (partCount != appliedPartCount && apply.getAppliedIndex() < largeBatchIndex) {
            restartLargeBatchTime();
        }
        appliedPartCount = partCount;
    }

    private void restartLargeBatchTime() {
        largeBatchEndNanos = nanoClock.getAsLong() + largeBatchBytes * LARGE_BATCH_NANOS_PER_BYTE;
    }

    void advanceCommitIndex(long index) {
        commitIndex = index;
        long nanos = nanoClock.getAsLong();
        if (!commitTimes.isEmpty()) {
            long lagNanos = nanos - commitTimes.getFirst().nanos();
            if (nanos - commitTimes.getLast().nanos()
                    < Math.max(COMMIT_TIME_RESOLUTION_NANOS, lagNanos / LAG_TO_RESOLUTION_RATIO)) {
                nanos = commitTimes.removeLast().nanos();
            }
        }
        commitTimes.add(new CommitTime(index, nanos));
    }

    /** Queues nothing while the tables are below {@code snapshotIndex}, because the log does not continue them. */
    void queueEntries(long snapshotIndex) {
        long appliedIndex = apply.getAppliedIndex();
        queuedIndex = Math.max(queuedIndex, appliedIndex);
        replies.removeAppliedCommits(queuedIndex);
        while (!commitTimes.isEmpty()) {
            CommitTime oldest = commitTimes.getFirst();
            if (oldest.lastIndex() <= queuedIndex) {
                commitTimes.removeFirst();
            } else if (appliedIndex < snapshotIndex || !hasQueueSpace() || !queueBatch(oldest)) {
                break;
            }
        }
        oldestCommitTime = commitTimes.peekFirst();
    }

    private boolean queueBatch(CommitTime commitTime) {
        List<LogEntry> available = log.readEntries(queuedIndex + 1, MAX_BATCH_BYTES);
        if (available.isEmpty()) {
            return false;
        }
        int maxCount = replies.hasUnqueuedCommits()
                ? Math.min(available.size(), ApplyLoop.MAX_COMMITS_PER_WRITE)
                : available.size();
        List<LogEntry> entries = available.subList(0, (int) Math.min(maxCount, commitTime.lastIndex() - queuedIndex));
        queuedIndex += entries.size();
        long byteCount = EntryLists.measureBytes(entries);
        // One at a time, so that continuous large writes are slowed down to the rate of apply.
        if (byteCount >= LARGE_BATCH_BYTES
                && replies.hasUnqueuedCommits()
                && apply.getAppliedIndex() >= largeBatchIndex) {
            largeBatchIndex = queuedIndex;
            largeBatchBytes = byteCount;
            restartLargeBatchTime();
        }
        Queue<PendingCommit> commits =
                replies.takeCommits(queuedIndex, isLagExpected() ? Duration.ZERO : measureApplyLag());
        apply.queueBatch(new CommittedBatch(entries, byteCount, commitTime.nanos(), commits));
        return true;
    }
}
