package io.quorate.sql.session;

import io.quorate.language.runtime.Suspension;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Delays the retries of an autocommit statement after deadlocks. An immediate retry takes the released locks before
 * their waiters wake up, and closes the same cycle.
 */
final class DeadlockBackoff {
    private static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private long delayNanos = MIN_DELAY_NANOS;

    DeadlockBackoff(Duration timeout) {
        this.timeout = timeout;
    }

    /** Throws the {@link Suspension} that precedes the next attempt. Returns once the deadlocks have lasted for the timeout. */
    void suspendStatement() {
        if (System.nanoTime() - startNanos < timeout.toNanos()) {
            CompletableFuture<Boolean> delay =
                    new CompletableFuture<Boolean>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
            delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
            throw Suspension.waitFor(delay);
        }
    }
}
