package io.quorate.node.check;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Pauses the background check for a short build, but not for the hours of a long one. One thread polls it. */
final class BuildPause {
    static final Duration MAX_DURATION = Duration.ofMinutes(5);

    private final BooleanSupplier isBuildRunning;
    private final LongSupplier nanoClock;
    private boolean wasBuildRunning;
    private long startNanos;

    BuildPause(BooleanSupplier isBuildRunning, LongSupplier nanoClock) {
        this.isBuildRunning = isBuildRunning;
        this.nanoClock = nanoClock;
    }

    boolean isActive() {
        if (!wasBuildRunning) {
            startNanos = nanoClock.getAsLong();
        }
        wasBuildRunning = isBuildRunning.getAsBoolean();
        return wasBuildRunning && nanoClock.getAsLong() - startNanos < MAX_DURATION.toNanos();
    }
}
