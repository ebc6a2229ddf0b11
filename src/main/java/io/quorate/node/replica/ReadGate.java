package io.quorate.node.replica;

import io.quorate.replication.Role;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node that has started, or has returned from an absence, serves reads (journal/returning-nodes.md).
 * Confined to the replication thread.
 */
final class ReadGate {
    /** A replica is current once it applies a commit index of the primary within this time of receiving it. */
    private static final Duration MAX_STALENESS = Duration.ofMillis(250);

    /** Longer than a failover or a garbage collection, neither of which may interrupt reads. */
    private static final Duration PRIMARY_TIMEOUT = Duration.ofSeconds(3);

    /** A paused process first receives the appends that were queued for it, whose commit indexes are old. */
    private static final Duration RETURN_DURATION = Duration.ofSeconds(5);

    /** More than a failover leaves uncommitted. Fewer entries are applied within {@link #MAX_STALENESS}. */
    private static final long MAX_MISSED_ENTRY_COUNT = 10_000;

    private record CommitSample(long index, long receiveNanos) {}

    private long barrierIndex = Long.MAX_VALUE;
    private long snapshotIndex;
    private boolean isCurrent;
    private CommitSample latestSample;
    private @Nullable CommitSample awaitedSample;
    private long returnEndNanos;

    ReadGate(long nowNanos) {
        latestSample = new CommitSample(0, nowNanos);
        returnEndNanos = nowNanos;
    }

    /** Sets a commit index that a confirmed primary reported after the start. The node never showed a later one. */
    void setBarrier(long index) {
        barrierIndex = index;
    }

    /** Records that the log no longer continues the tables, and that a snapshot at {@code index} must replace them. */
    void requireSnapshot(long index) {
        snapshotIndex = index;
        isCurrent = false;
    }

    /** Records the commit index in an append of the primary, and this node's own before that append. */
    void recordAppend(long primaryCommitIndex, long localCommitIndex, long nowNanos) {
        if (isPrimarySilent(nowNanos)) {
            returnEndNanos = nowNanos + RETURN_DURATION.toNanos();
        }
        if (nowNanos - returnEndNanos < 0 && primaryCommitIndex - localCommitIndex > MAX_MISSED_ENTRY_COUNT) {
            isCurrent = false;
        }
        latestSample = new CommitSample(primaryCommitIndex, nowNanos);
        if (!isCurrent && awaitedSample == null) {
            awaitedSample = latestSample;
        }
    }

    /**
     * No read precedes the barrier, so the node never goes back to older rows or layouts. While it hears a primary, a
     * replica also catches up first, so that it returns no old rows and reads do not slow its replay.
     *
     * @param injectedDelayNanos the delay of {@link FaultInjection#setApplyDelay}, which does not count as staleness
     */
    boolean allowsReads(Role role, long appliedIndex, long injectedDelayNanos, long nowNanos) {
        boolean hasAppliedBarrier = appliedIndex >= Math.max(barrierIndex, snapshotIndex);
        if (awaitedSample != null && appliedIndex >= awaitedSample.index()) {
            isCurrent |= nowNanos - awaitedSample.receiveNanos() - injectedDelayNanos < MAX_STALENESS.toNanos();
            awaitedSample = null;
        }
        isCurrent |= role == Role.PRIMARY;
        return hasAppliedBarrier && (isCurrent || isPrimarySilent(nowNanos));
    }

    private boolean isPrimarySilent(long nowNanos) {
        return nowNanos - latestSample.receiveNanos() > PRIMARY_TIMEOUT.toNanos();
    }
}
