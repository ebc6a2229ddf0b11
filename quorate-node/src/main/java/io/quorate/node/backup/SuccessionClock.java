package io.quorate.node.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Provides the time from which a recovery or restore takes its epoch range. */
public final class SuccessionClock {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private SuccessionClock() {}

    /** Returns the time at the start of the next second, so that successive operations never share a range. */
    public static Instant waitForNextSecond() {
        long startSecond = Instant.now().getEpochSecond();
        while (Instant.now().getEpochSecond() == startSecond) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return Instant.now();
    }
}
