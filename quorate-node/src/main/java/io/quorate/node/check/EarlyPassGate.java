package io.quorate.node.check;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Decides when a group with traffic has capacity for a requested pass (journal/sequential-check.md). One thread polls it. */
final class EarlyPassGate {
    /** After a promotion or a cut-over, the caches are cold and compactions are due. */
    static final Duration DELAY = Duration.ofMinutes(2);

    private final BooleanSupplier hasUnfinishedMigration;
    private final LongSupplier nanoClock;
    private long openingNanos;

    /** A paused migration counts as unfinished, because an operator pauses one to relieve the group. */
    EarlyPassGate(BooleanSupplier hasUnfinishedMigration, LongSupplier nanoClock) {
        this.hasUnfinishedMigration = hasUnfinishedMigration;
        this.nanoClock = nanoClock;
        restartDelay();
    }

    void restartDelay() {
        openingNanos = nanoClock.getAsLong() + DELAY.toNanos();
    }

    boolean isOpen() {
        if (hasUnfinishedMigration.getAsBoolean()) {
            restartDelay();
        }
        return nanoClock.getAsLong() - openingNanos >= 0;
    }
}
