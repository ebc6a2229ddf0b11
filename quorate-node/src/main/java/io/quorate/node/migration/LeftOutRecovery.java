package io.quorate.node.migration;

import io.quorate.migration.LocalBuilds;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Chooses how a node that a cut-over left out catches up: by finishing its build, or by installing a snapshot. Only
 * the migration thread uses it.
 */
final class LeftOutRecovery {
    /** The build must have run without pacing for this long before its rate predicts its end. */
    static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);

    private static final Duration MIN_SNAPSHOT_TIME = Duration.ofSeconds(20);
    private static final Duration MIN_BACKLOG_TIME = Duration.ofSeconds(2);
    private static final long SNAPSHOT_BYTES_PER_SECOND = 50L << 20;

    private long blockedIndex;
    private long blockedSinceNanos;
    private long commitIndexAtBlock;
    private long lastCommitIndex;

    /** When apply blocked at the first of a series of cut-overs, each committed before the previous one was applied. */
    private long backlogSinceNanos;

    private OptionalLong snapshotStartNanos = OptionalLong.empty();
    private Duration lastSnapshotTime = Duration.ZERO;

    /**
     * Call it before {@link #chooseSnapshotIndex}, and regularly. A pending snapshot restarts the series of cut-overs,
     * which would otherwise raise the required index above that snapshot's before it is installed.
     */
    void recordSnapshotState(boolean isPending, long nowNanos) {
        if (isPending || snapshotStartNanos.isPresent()) {
            long startNanos = snapshotStartNanos.orElse(nowNanos);
            snapshotStartNanos = isPending ? OptionalLong.of(startNanos) : OptionalLong.empty();
            lastSnapshotTime = Duration.ofNanos(nowNanos - startNanos);
            backlogSinceNanos = nowNanos;
        }
    }

    /** Returns the least index of a snapshot, if copying {@code storeBytes} would catch up sooner than building. */
    OptionalLong chooseSnapshotIndex(
            LocalBuilds.BlockedCutOver blocked, long commitIndex, long storeBytes, long nowNanos) {
        if (blocked.logIndex() != blockedIndex) {
            blockedIndex = blocked.logIndex();
            blockedSinceNanos = nowNanos;
            commitIndexAtBlock = commitIndex;
            backlogSinceNanos = blockedIndex > lastCommitIndex ? nowNanos : backlogSinceNanos;
        }
        lastCommitIndex = commitIndex;
        Duration transferTime =
                Collections.max(List.of(lastSnapshotTime, Duration.ofSeconds(storeBytes / SNAPSHOT_BYTES_PER_SECOND)));
        // The number of further cut-overs is unknown, so the builds get as much time as a snapshot would take,
        // and as the replay of the cut-overs during the last one needs.
        if (blockedSinceNanos - backlogSinceNanos
                > MIN_BACKLOG_TIME.plus(transferTime).plus(lastSnapshotTime).toNanos()) {
            return OptionalLong.of(commitIndexAtBlock);
        }
        Duration buildTime = blocked.report().remainingTime();
        boolean isBuildSlower = nowNanos - blockedSinceNanos >= OBSERVATION_TIME.toNanos()
                && (buildTime == null || buildTime.compareTo(MIN_SNAPSHOT_TIME.plus(transferTime)) > 0);
        return blocked.report().isFailed() || isBuildSlower ? OptionalLong.of(blockedIndex) : OptionalLong.empty();
    }
}
