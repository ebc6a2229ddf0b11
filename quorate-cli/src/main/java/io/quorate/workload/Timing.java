package io.quorate.workload;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The monotonic clock that all workload timestamps use, and waits on it. */
public final class Timing {
    /** The timestamp of an event that has not happened. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final long ORIGIN_NANOS = System.nanoTime();

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private Timing() {}

    /** Returns a non-negative timestamp, so that timestamps can be compared directly. */
    public static long getNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    /** Returns the wall-clock time of a timestamp. */
    public static Instant toInstant(long nanos) {
        return Instant.now().plusNanos(nanos - getNanos());
    }

    /** Converts to milliseconds, rounded to a microsecond. */
    public static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }

    /** Converts to seconds, rounded to a millisecond. */
    public static double toSeconds(long nanos) {
        return Math.round(nanos / 1e6) / 1e3;
    }

    public static void sleep(Duration duration) {
        sleepUntil(getNanos() + duration.toNanos());
    }

    /** Throws a {@code CancellationException} if the thread is interrupted. */
    public static void sleepUntil(long deadlineNanos) {
        for (long now = getNanos(); now < deadlineNanos; now = getNanos()) {
            LockSupport.parkNanos(deadlineNanos - now);
            if (Thread.currentThread().isInterrupted()) {
                throw Tasks.propagateInterrupt();
            }
        }
    }

    /** Polls {@code condition} and returns whether it held within {@code timeout}. */
    public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
        return Deadline.after(timeout).waitUntil(condition, POLL_INTERVAL);
    }

    /** Throws an {@link OperationException} if {@code condition} does not hold within {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!pollUntil(timeout, condition)) {
            throw OperationException.ofFailure(
                    "timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description));
        }
    }
}
