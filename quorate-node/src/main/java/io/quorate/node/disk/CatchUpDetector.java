package io.quorate.node.disk;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Recognizes a long catch-up, by a snapshot or the log. Such a node has no clients to spare, and the group lacks a replica
 * until it ends (journal/long-copy.md). One thread polls it.
 */
final class CatchUpDetector {
    /** Longer than a restart, after which the majority may depend on this node's fsyncs at once. */
    static final Duration MIN_DURATION = Duration.ofSeconds(15);

    private final BooleanSupplier isCaughtUp;
    private long lastCaughtUpNanos;

    CatchUpDetector(BooleanSupplier isCaughtUp, long nowNanos) {
        this.isCaughtUp = isCaughtUp;
        lastCaughtUpNanos = nowNanos;
    }

    boolean isCatchUpLong(long nowNanos) {
        if (isCaughtUp.getAsBoolean()) {
            lastCaughtUpNanos = nowNanos;
        }
        return nowNanos - lastCaughtUpNanos >= MIN_DURATION.toNanos();
    }
}
