package io.quorate.router;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A semaphore for event loops: it grants permits in the order of the requests, and never blocks. Thread-safe. */
final class PermitQueue {
    private final Deque<CompletableFuture<@Nullable Void>> waiting = new ArrayDeque<>();
    private int availableCount;

    PermitQueue(int permitCount) {
        availableCount = permitCount;
    }

    /** Returns a future that completes once the caller holds a permit. The caller must release it exactly once. */
    synchronized CompletableFuture<@Nullable Void> requestPermit() {
        CompletableFuture<@Nullable Void> permit = new CompletableFuture<>();
        if (availableCount > 0) {
            availableCount--;
            permit.complete(null);
        } else {
            waiting.add(permit);
        }
        return permit;
    }

    /** Returns {@code permit}, or withdraws its request if it has not been granted. */
    synchronized void releasePermit(CompletableFuture<@Nullable Void> permit) {
        if (permit.cancel(false)) {
            waiting.removeIf(CompletableFuture::isCancelled);
            return;
        }
        if (waiting.isEmpty()) {
            availableCount++;
        } else {
            waiting.removeFirst().complete(null);
        }
    }
}
