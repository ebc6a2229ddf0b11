package io.quorate.base;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The instant on the monotonic clock at which {@code timeout} expires. */
public record Deadline(long expiryNanos, Duration timeout) {
    public static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos(), timeout);
    }

    public boolean isExpired() {
        return System.nanoTime() - expiryNanos >= 0;
    }

    /** Returns the remaining time, and at least 1 ms so that the result is a valid request timeout. */
    public Duration getRemaining() {
        return Duration.ofNanos(Math.max(1_000_000, expiryNanos - System.nanoTime()));
    }

    /** Returns the smaller of {@code limit} and the remaining time. */
    public Duration limitTimeout(Duration limit) {
        Duration remaining = getRemaining();
        return remaining.compareTo(limit) < 0 ? remaining : limit;
    }

    /** Evaluates {@code condition} every {@code interval}; returns false if it is still false at the deadline. */
    public boolean waitUntil(BooleanSupplier condition, Duration interval) {
        while (!condition.getAsBoolean()) {
            if (isExpired()) {
                return false;
            }
            sleepAtMost(interval);
        }
        return true;
    }

    /** Sleeps for {@code interval} or until the deadline. */
    public void sleepAtMost(Duration interval) {
        try {
            Thread.sleep(limitTimeout(interval));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw OperationException.ofFailure("interrupted while waiting", e);
        }
    }
}
