package io.quorate.node.replica;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.store.ApplyResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides every reply to an appended entry, and its time (journal/early-acknowledgement.md). A committed write that
 * apply cannot reject is acknowledged at once while apply is prompt, and at a step-down. Any other entry gets the result
 * of its apply, or an unknown outcome after a step-down. Runs on the replication thread.
 */
final class CommitReplies {
    /** Writes do not wait for a stall of apply up to this length. Beyond it, waiting slows the clients down. */
    private static final Duration MAX_LAG_FOR_EARLY_ACKNOWLEDGEMENT = Duration.ofMillis(150);

    private final ApplyQueue apply;
    private final LongConsumer latencyRecorder;
    // Invariant: the four queues are in index order, and follow each other in this order.
    private final Deque<PendingCommit> awaitingCompletion = new ArrayDeque<>();
    private final Deque<PendingCommit> acknowledged = new ArrayDeque<>();
    private final Deque<PendingCommit> awaitingApply = new ArrayDeque<>();
    private final Deque<PendingCommit> unqueued = new ArrayDeque<>();
    private volatile @Nullable PendingCommit lastAcknowledged;

    /** Passes the nanoseconds that each successful commit took to {@code latencyRecorder}, on any thread. */
    CommitReplies(ApplyQueue apply, LongConsumer latencyRecorder) {
        this.apply = apply;
        this.latencyRecorder = latencyRecorder;
    }

    /** Returns the last index that is applied or acknowledged. Thread-safe. */
    long getVisibleIndex() {
        PendingCommit commit = lastAcknowledged;
        return Math.max(apply.getServedIndex(), commit == null ? 0 : commit.getIndex());
    }

    /** Returns the outcome of the last acknowledged commit, or null if that is applied. Thread-safe. */
    @Nullable
    CompletableFuture<@Nullable SqlException> findUnappliedAcknowledgement() {
        PendingCommit commit = lastAcknowledged;
        return commit != null && commit.getIndex() > apply.getAppliedIndex() ? commit.getOutcome() : null;
    }

    boolean hasUnqueuedCommits() {
        return !unqueued.isEmpty();
    }

    boolean hasCommitsAwaitingApply() {
        return !awaitingApply.isEmpty();
    }

    void addCommit(long index, long appendNanos, byte[] payload, CommitService.Callback callback) {
        unqueued.add(
                new PendingCommit(index, appendNanos, payload, callback, latencyRecorder));
    }

    /**
     * Forgets the applied commits once they are complete. A snapshot can cover one long before apply reaches its batch.
     * Those up to {@code queuedIndex} that were never queued are in a snapshot too.
     */
    void removeAppliedCommits(long queuedIndex) {
        long appliedIndex = apply.getAppliedIndex();
        removeThrough(acknowledged, appliedIndex, awaitingCompletion::add);
        removeThrough(awaitingApply, appliedIndex, awaitingCompletion::add);
        while (!awaitingCompletion.isEmpty()
                && awaitingCompletion.getFirst().getOutcome().isDone()) {
            awaitingCompletion.removeFirst();
        }
        removeThrough(unqueued, queuedIndex, commit -> completeAfterApply(commit, null));
    }

    /** Returns the commits up to {@code lastIndex}, which is committed, for the apply thread to complete. */
    Queue<PendingCommit> takeCommits(long lastIndex, Duration applyLag) {
        boolean isApplyPrompt = applyLag.compareTo(MAX_LAG_FOR_EARLY_ACKNOWLEDGEMENT) < 0;
        Queue<PendingCommit> commits = new ArrayDeque<>();
        removeThrough(unqueued, lastIndex, commit -> {
            commits.add(commit);
            (isApplyPrompt && awaitingApply.isEmpty() && tryAcknowledge(commit) ? acknowledged : awaitingApply)
                    .add(commit);
        });
        return commits;
    }

    /** {@code result} is null for an entry that a snapshot covers, whose apply this node never sees. Thread-safe. */
    static void completeAfterApply(PendingCommit commit, @Nullable ApplyResult result) {
        commit.complete(
                switch (result) {
                    case null -> createUnknownOutcome("the node installed a snapshot");
                    case ApplyResult.Rejected(SqlException error) -> error;
                    default -> null;
                });
    }

    /** Answers what is known now. Another primary may commit or replace the entries above {@code commitIndex}. */
    void handleStepDown(long commitIndex, String cause) {
        Deque<PendingCommit> uncommitted = new ArrayDeque<>();
        while (!unqueued.isEmpty() && unqueued.getLast().getIndex() > commitIndex) {
            uncommitted.addFirst(unqueued.removeLast());
        }
        for (PendingCommit commit :
                Stream.concat(awaitingApply.stream(), unqueued.stream()).toList()) {
            if (commit.getIndex() > apply.getAppliedIndex() && !tryAcknowledge(commit)) {
                break;
            }
        }
        failCommits(uncommitted, cause);
    }

    /** Completes every remaining commit. One that was acknowledged has been answered, and only ends. */
    void abandonCommits(String cause) {
        removeAppliedCommits(0);
        failCommits(awaitingCompletion, cause);
        failCommits(acknowledged, cause);
        failCommits(awaitingApply, cause);
        failCommits(unqueued, cause);
    }

    /**
     * Returns whether later writes may be acknowledged too. That must hold for every earlier entry that is not applied, so
     * that none can change the catalog first. A view marker delays no write, although its own reply follows its apply.
     */
    private boolean tryAcknowledge(PendingCommit commit) {
        if (commit.isViewMarker()) {
            return true;
        }
        if (!commit.isCertainToApply(apply.getCatalog())) {
            return false;
        }
        // Set first, because the reply to a router carries this index.
        if (!commit.isAnswered()) {
            lastAcknowledged = commit;
        }
        commit.acknowledgeEarly();
        return true;
    }

    private static void failCommits(Deque<PendingCommit> commits, String cause) {
        removeThrough(commits, Long.MAX_VALUE, commit -> commit.complete(createUnknownOutcome(cause)));
    }

    private static SqlException createUnknownOutcome(String cause) {
        return new SqlException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The outcome of the commit is unknown: " + cause
                        + "; read the data on the primary before repeating the transaction");
    }

    private static void removeThrough(Deque<PendingCommit> commits, long lastIndex, Consumer<PendingCommit> action) {
        while (!commits.isEmpty() && commits.getFirst().getIndex() <= lastIndex) {
            action.accept(commits.removeFirst());
        }
    }
}
