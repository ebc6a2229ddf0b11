package io.quorate.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The pending commits on which a transaction depends, but for which no reply has had to wait, because the reply was the
 * same with and without them (journal/hot-row-transactions.md). Only the transaction's thread uses it.
 */
final class DeferredDependencies {
    private final List<PendingCommit> commits = new ArrayList<>(2);

    void addCommit(PendingCommit commit) {
        commits.removeIf(PendingCommit::isAcknowledged);
        commits.add(commit);
    }

    List<PendingCommit> listCommits() {
        return commits;
    }

    boolean hasFailedCommit() {
        for (PendingCommit commit : commits) {
            if (commit.acknowledged.isCompletedExceptionally()) {
                return true;
            }
        }
        return false;
    }

    /** Returns a future that succeeds once every commit is acknowledged or has failed. */
    CompletableFuture<Boolean> combineOutcomes() {
        return PendingCommit.combineAcknowledgements(commits).handle((_, _) -> true);
    }
}
