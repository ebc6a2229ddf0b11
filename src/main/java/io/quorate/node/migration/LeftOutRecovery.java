package io.quorate.node.migration;

import io.quorate.migration.LocalBuilds;
import java.time.Duration;

/**
 * Chooses how a node that a cut-over left out catches up: by finishing its build, or by installing a snapshot. Only
 * the migration thread uses it.
 */
final class LeftOutRecovery {
    /** The build must have run without pacing for this long before its rate predicts its end. */
    static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);

    private static final Duration MIN_SNAPSHOT_TIME = Duration.ofSeconds(20);
    private static final long SNAPSHOT_BYTES_PER_SECOND = 50L << 20;

    private long blockedIndex;
    private long blockedSinceNanos;

    /** Returns whether a snapshot of {@code storeBytes} would unblock apply sooner than the build. */
    boolean prefersSnapshot(LocalBuilds.BlockedCutOver blocked, long storeBytes, long nowNanos) {
        if (blocked.logIndex() != blockedIndex) {
            blockedIndex = blocked.logIndex();
            blockedSinceNanos = nowNanos;
        }
        if (blocked.report().isFailed()) {
            return true;
        }
        Duration buildTime = blocked.report().remainingTime();
        Duration snapshotTime = MIN_SNAPSHOT_TIME.plusSeconds(storeBytes / SNAPSHOT_BYTES_PER_SECOND);
        return nowNanos - blockedSinceNanos >= OBSERVATION_TIME.toNanos()
                && (buildTime == null || buildTime.compareTo(snapshotTime) > 0);
    }
}
