package io.quorate.transaction;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A submitted commit, as the later holders of its locks see it.  */
final class PendingCommit {
    /**
     * Completes once the entry is committed and every new read waits for its apply. Fails if the commit does. It may
     * complete on the replication thread, so its callbacks must only pass work to another thread.
     */
    final CompletableFuture<@Nullable Void> acknowledged = new CompletableFuture<>();

    /** False once the entry is appended to the log, or a flush of its batch has been requested. */
    volatile boolean awaitsBatch = true;

    static CompletableFuture<@Nullable Void> combineAcknowledgements(Collection<PendingCommit> commits) {
        return CompletableFuture.allOf(
                commits.stream().map(commit -> commit.acknowledged).toArray(CompletableFuture<?>[]::new));
    }

    boolean isAcknowledged() {
        return acknowledged.isDone() && !acknowledged.isCompletedExceptionally();
    }
}
