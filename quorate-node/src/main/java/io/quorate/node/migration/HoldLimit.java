package io.quorate.node.migration;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits how long one migration holds writes before it appends an entry. Expiries do not raise the limit. Only a
 * latency that the writes already have without a hold does, so that a group with slow commits still cuts over. It at most
 * doubles from one attempt to the next. Thread-safe.
 */
final class HoldLimit {
    private static final Duration BASE_LIMIT = Duration.ofMillis(500);

    /** Bounds the age of the confirmation that a majority is ready. No write is held meanwhile. */
    private static final Duration MEASUREMENT_TIMEOUT = Duration.ofMinutes(1);

    private static final int LATENCY_FACTOR = 2;

    private volatile Duration limit = BASE_LIMIT;
    private volatile boolean hasExpired;
    private volatile CompletableFuture<Boolean> current = new CompletableFuture<>();
    private volatile boolean isCancelled;

    /**
     * Completes with whether a hold may begin, which it must then do at once. After an expiry, this first measures the
     * latency of {@code probe}, which waits for the same events as the hold but delays no write.
     */
    CompletableFuture<Boolean> prepareHold(Supplier<CompletableFuture<?>> probe) {
        if (!hasExpired) {
            return CompletableFuture.completedFuture(true);
        }
        // The first probe can begin in the middle of a commit. The minimum of the other two ignores a single stall.
        CompletableFuture<Duration> latency = probe.get()
                .thenCompose(_ -> measureLatency(probe))
                .thenCompose(first ->
                        measureLatency(probe).thenApply(second -> first.compareTo(second) < 0 ? first : second));
        CompletableFuture<Boolean> result = startWait(latency.thenApply(_ -> true), MEASUREMENT_TIMEOUT);
        return result.thenApply(isMeasured -> {
            if (isMeasured) {
                limit = Collections.min(List.of(
                        limit.multipliedBy(2), BASE_LIMIT.plus(latency.join().multipliedBy(LATENCY_FACTOR))));
            }
            return isMeasured;
        });
    }

    private static CompletableFuture<Duration> measureLatency(Supplier<CompletableFuture<?>> probe) {
        long startNanos = System.nanoTime();
        return probe.get().thenApply(_ -> Duration.ofNanos(System.nanoTime() - startNanos));
    }

    /** Returns the result of {@code readiness}, or false once the limit expires or {@link #cancelWaits} is called. */
    CompletableFuture<Boolean> limitWait(CompletableFuture<Boolean> readiness) {
        return startWait(readiness, limit);
    }

    private CompletableFuture<Boolean> startWait(CompletableFuture<Boolean> awaited, Duration timeout) {
        CompletableFuture<Boolean> result = awaited.copy();
        current = result;
        if (isCancelled) {
            result.complete(false);
        }
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> {
                    if (!result.isDone()) {
                        hasExpired = true;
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
