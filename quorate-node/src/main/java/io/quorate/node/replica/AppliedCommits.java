package io.quorate.node.replica;

import io.quorate.replication.LogEntry;
import io.quorate.store.ApplyResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies batches, and keeps the results of their pending commits until the store's batch is written. For the apply thread. */
final class AppliedCommits {
    /** {@code result} is null if a snapshot has covered the entry. */
    private record Outcome(PendingCommit commit, @Nullable ApplyResult result) {}

    private final Function<LogEntry, ApplyResult> entryApplier;
    private final List<Outcome> outcomes = new ArrayList<>();

    AppliedCommits(Function<LogEntry, ApplyResult> entryApplier) {
        this.entryApplier = entryApplier;
    }

    /** Applies the entries above {@code appliedIndex} until one is blocked, and returns the index that it has reached. */
    long applyBatch(CommittedBatch batch, long appliedIndex) {
        for (LogEntry entry : batch.entries()) {
            ApplyResult result = entry.index() <= appliedIndex ? null : entryApplier.apply(entry);
            if (result instanceof ApplyResult.Blocked) {
                return entry.index() - 1;
            }
            PendingCommit commit = batch.commits().peek();
            if (commit != null && commit.getIndex() == entry.index()) {
                outcomes.add(new Outcome(batch.commits().remove(), result));
            }
        }
        return Math.max(appliedIndex, batch.getLastIndex());
    }

    /** Returns whether so many clients wait that the store's batch should be written now. */
    boolean isWriteDue() {
        return outcomes.size() >= ApplyLoop.MAX_COMMITS_PER_WRITE
                && !outcomes.getLast().commit().isAnswered();
    }

    /** Forgets the results of a batch that was not written. A snapshot covers its entries, or they are applied again. */
    void discardResults() {
        outcomes.replaceAll(outcome -> new Outcome(outcome.commit(), null));
    }

    void completeCommits() {
        outcomes.forEach(outcome -> CommitReplies.completeAfterApply(outcome.commit(), outcome.result()));
        outcomes.clear();
    }
}
