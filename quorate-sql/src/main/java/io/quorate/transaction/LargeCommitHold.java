package io.quorate.transaction;

import io.quorate.base.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Takes the permit that a large transaction needs from the start of its commit until it is applied. Thread-safe. */
final class LargeCommitHold implements TableHold {
    private final CompletableFuture<@Nullable Void> drained;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    LargeCommitHold(Semaphore permit) {
        drained = permit.tryAcquire()
                ? Futures.COMPLETED
                : CompletableFuture.runAsync(permit::acquireUninterruptibly, Thread::startVirtualThread);
        var _ = closed.runAfterBoth(drained, permit::release);
    }

    @Override
    public CompletableFuture<@Nullable Void> getDrained() {
        return drained;
    }

    @Override
    public void close() {
        closed.complete(true);
    }
}
