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
import org.jspecify.annotations.Nullable;

/** Passes committed entries from the log to the apply thread, within a memory limit. Runs on the replication thread. */
final class ApplyFeeder {
    private static final int MAX_QUEUED_BYTES = 2 << 20;
    private static final int MAX_BATCH_BYTES = 128 << 10;
    private static final long COMMIT_TIME_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Writes do not wait for a stall of apply up to this length (journal/early-acknowledgement.md). */
    private static final Duration MAX_LAG_FOR_EARLY_ACKNOWLEDGEMENT = Duration.ofMillis(150);

    /** The resolution becomes coarser as the lag grows, which keeps the number of commit times logarithmic. */
    private static final int LAG_TO_RESOLUTION_RATIO = 500;

    private record CommitTime(long lastIndex, long nanos) {}

    /** Has the contract of {@link LogStorage#readEntries}. */
    interface EntrySource {
        List<LogEntry> readEntries(long fromIndex, int maxBytes);
    }

    private final EntrySource log;
    private final ApplyLoop applyLoop;
    /** When the entries above {@code queuedIndex} were committed. */
    private final Deque<CommitTime> commitTimes = new ArrayDeque<>();

    private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
    private long queuedIndex;

    /** The last entry that is answered only once it is applied. It may change a layout, so later ones wait too. */
    private long deferredIndex;

    private volatile long acknowledgedIndex;
    private volatile long commitIndex;
    private volatile @Nullable CommitTime oldestCommitTime;

    ApplyFeeder(EntrySource log, ApplyLoop applyLoop) {
        this.log = log;
        this.applyLoop = applyLoop;
    }

    /** Thread-safe. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Thread-safe. */
    Duration measureApplyLag() {
        CommitTime unqueued = oldestCommitTime;
        CommittedBatch queued = applyLoop.peekOldestBatch();
        if (queued != null) {
            return Duration.ofNanos(System.nanoTime() - queued.commitNanos());
        }
        return unqueued == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - unqueued.nanos());
    }

    /** Returns the last index that is applied or acknowledged. Thread-safe. */
    long getVisibleIndex() {
        return Math.max(applyLoop.getAppliedIndex(), acknowledgedIndex);
    }

    boolean hasUnqueuedEntries() {
        return queuedIndex < commitIndex;
    }

    boolean hasPendingCommits() {
        return !pendingCommits.isEmpty();
    }

    void advanceCommitIndex(long index) {
        commitIndex = index;
        long nanos = System.nanoTime();
        if (!commitTimes.isEmpty()) {
            long lagNanos = nanos - commitTimes.getFirst().nanos();
            if (nanos - commitTimes.getLast().nanos()
                    < Math.max(COMMIT_TIME_RESOLUTION_NANOS, lagNanos / LAG_TO_RESOLUTION_RATIO)) {
                nanos = commitTimes.removeLast().nanos();
            }
        }
        commitTimes.add(new CommitTime(index, nanos));
    }

    void addPendingCommit(PendingCommit commit) {
        pendingCommits.add(commit);
    }

    /** After a step-down, another primary may commit or replace the entries above the commit index. */
    void failUncommitted(String cause) {
        List<PendingCommit> uncommitted = pendingCommits.stream()
                .filter(commit -> commit.index() > commitIndex)
                .toList();
        for (PendingCommit commit : uncommitted) {
            pendingCommits.removeLast();
            commit.callback().complete(CommitPipeline.createUnknownOutcome(cause));
        }
    }

    /** Queues nothing while the tables are below {@code snapshotIndex}, because the log does not continue them. */
    void queueEntries(long snapshotIndex) {
        long appliedIndex = applyLoop.getAppliedIndex();
        queuedIndex = Math.max(queuedIndex, appliedIndex);
        while (!pendingCommits.isEmpty() && pendingCommits.getFirst().index() <= queuedIndex) {
            pendingCommits.removeFirst().callback().complete(PendingCommit.createSnapshotError());
        }
        while (!commitTimes.isEmpty()) {
            CommitTime oldest = commitTimes.getFirst();
            if (oldest.lastIndex() <= queuedIndex) {
                commitTimes.removeFirst();
            } else if (appliedIndex < snapshotIndex
                    || applyLoop.getQueuedBytes() >= MAX_QUEUED_BYTES
                    || !queueBatch(oldest)) {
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
        int maxCount = pendingCommits.isEmpty()
                ? available.size()
                : Math.min(available.size(), ApplyLoop.MAX_COMMITS_PER_WRITE);
        List<LogEntry> entries = available.subList(0, (int) Math.min(maxCount, commitTime.lastIndex() - queuedIndex));
        queuedIndex += entries.size();
        boolean isApplyPrompt = measureApplyLag().compareTo(MAX_LAG_FOR_EARLY_ACKNOWLEDGEMENT) < 0;
        Queue<PendingCommit> commits = new ArrayDeque<>(Math.min(pendingCommits.size(), entries.size()));
        while (!pendingCommits.isEmpty() && pendingCommits.getFirst().index() <= queuedIndex) {
            PendingCommit commit = pendingCommits.removeFirst();
            commits.add(
                    isApplyPrompt && tryAcknowledge(commit) ? commit.markAcknowledged() : deferAcknowledgement(commit));
        }
        applyLoop.queueBatch(
                new CommittedBatch(entries, EntryLists.measureBytes(entries), commitTime.nanos(), commits));
        return true;
    }

    private boolean tryAcknowledge(PendingCommit commit) {
        if (applyLoop.getAppliedIndex() < deferredIndex) {
            return false;
        }
        // Set first, because the reply to a router carries this index.
        long previousIndex = acknowledgedIndex;
        acknowledgedIndex = commit.index();
        if (!commit.callback().acknowledgeEarly()) {
            acknowledgedIndex = previousIndex;
            return false;
        }
        applyLoop.recordCommitLatency(commit, System.nanoTime());
        return true;
    }

    private PendingCommit deferAcknowledgement(PendingCommit commit) {
        deferredIndex = commit.index();
        return commit;
    }
}
