package io.quorate.platform;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits that an interrupt must not end. */
public final class Threads {
    private Threads() {}

    /** Sleeps for all of {@code duration}, and preserves the interrupt status. */
    public static void sleepUninterruptibly(Duration duration) {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        boolean interrupted = false;
        for (long nanos = duration.toNanos(); nanos > 0; nanos = deadlineNanos - System.nanoTime()) {
            interrupted |= Thread.interrupted();
            LockSupport.parkNanos(nanos);
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
