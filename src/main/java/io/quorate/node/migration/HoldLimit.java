package io.quorate.node.migration;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits how long one migration's cut-over holds writes before it appends its entry. Each expiry doubles the limit, so
 * that a slow primary still cuts over. Thread-safe.
 */
final class HoldLimit {
    private static final long INITIAL_MILLIS = 500;
    private static final long MAX_MILLIS = 60_000;

    private final AtomicLong limitMillis = new AtomicLong(INITIAL_MILLIS);
    private volatile CompletableFuture<Boolean> current = new CompletableFuture<>();
    private volatile boolean isCancelled;

    /** Returns the result of {@code readiness}, or false once the limit expires or {@link #cancelWaits} is called. */
    CompletableFuture<Boolean> limitWait(CompletableFuture<Boolean> readiness) {
        CompletableFuture<Boolean> result = readiness.copy();
        current = result;
        if (isCancelled) {
            result.complete(false);
        }
        long millis = limitMillis.get();
        CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    if (!result.isDone()) {
                        limitMillis.set(Math.min(MAX_MILLIS, 2 * millis));
                        result.complete(false);
                    }
                });
        return result;
    }

    /** Ends the present and every later wait. After a step-down, apply may never run the readiness check. */
    void cancelWaits() {
        isCancelled = true;
        current.complete(false);
    }
}
