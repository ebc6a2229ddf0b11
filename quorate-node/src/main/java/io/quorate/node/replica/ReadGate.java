package io.quorate.node.replica;

import io.quorate.replication.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica serves reads: after a start or an absence (journal/returning-nodes.md), and while its data ages.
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

    /** A replica serves reads for this long after it received a commit index that it has applied. */
    private static final Duration MAX_DATA_AGE = Duration.ofSeconds(30);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    private record CommitSample(long index, long receiveNanos) {}

    private final Deque<CommitSample> unappliedSamples = new ArrayDeque<>();
    private long barrierIndex = Long.MAX_VALUE;
    private boolean hasNewBarrier;
    private boolean isBarrierRequestDue;
    private long lastContactNanos;
    private long readDeadlineNanos;
    private long snapshotIndex;
    private boolean isCurrent;

    /** When this node last received an append, or was the primary. */
    private long lastPrimaryContactNanos;

    private @Nullable CommitSample awaitedSample;
    private long returnEndNanos;

    ReadGate(long nowNanos) {
        lastPrimaryContactNanos = nowNanos;
        returnEndNanos = nowNanos;
        lastContactNanos = nowNanos;
        readDeadlineNanos = nowNanos + MAX_DATA_AGE.toNanos();
    }

    /** Sets a commit index that a confirmed primary reported after the start. The node never showed a later one. */
    void setBarrier(long index) {
        barrierIndex = index;
        hasNewBarrier = true;
    }

    /** Returns true once after the barrier has expired. No read is allowed until the next {@link #setBarrier}. */
    boolean takeBarrierRequest() {
        boolean isDue = isBarrierRequestDue;
        isBarrierRequestDue = false;
        return isDue;
    }

    /** Returns when the last result of {@link #allowsReads} expires, which matters if the process is paused. */
    long getReadDeadlineNanos() {
        return readDeadlineNanos;
    }

    /** Records the highest commit index that the group is known to have at {@code nowNanos}. */
    void recordCommitIndex(long index, long nowNanos) {
        checkContact(nowNanos);
        lastContactNanos = nowNanos;
        CommitSample last = unappliedSamples.peekLast();
        if (last == null || nowNanos - last.receiveNanos() >= SAMPLE_INTERVAL.toNanos()) {
            unappliedSamples.addLast(new CommitSample(index, nowNanos));
        }
    }

    /** Expires the barrier after a long silence, because the next appends may have been queued throughout it. */
    private void checkContact(long nowNanos) {
        if (hasNewBarrier) {
            hasNewBarrier = false;
            lastContactNanos = nowNanos;
            unappliedSamples.addLast(new CommitSample(barrierIndex, nowNanos));
        } else if (barrierIndex != Long.MAX_VALUE && nowNanos - lastContactNanos > MAX_DATA_AGE.toNanos()) {
            barrierIndex = Long.MAX_VALUE;
            isBarrierRequestDue = true;
        }
    }

    /** Extends the read deadline for each sample up to {@code appliedIndex}, and drops the expired ones. */
    private void consumeSamples(long appliedIndex, long nowNanos) {
        for (CommitSample sample = unappliedSamples.peekFirst();
                sample != null;
                sample = unappliedSamples.peekFirst()) {
            long expiryNanos = sample.receiveNanos() + MAX_DATA_AGE.toNanos();
            if (sample.index() <= appliedIndex) {
                readDeadlineNanos = expiryNanos;
            } else if (nowNanos - expiryNanos < 0) {
                return;
            }
            unappliedSamples.removeFirst();
        }
    }

    /** Records that the log no longer continues the tables, and that a snapshot at {@code index} must replace them. */
    void requireSnapshot(long index) {
        snapshotIndex = index;
        isCurrent = false;
    }

    /** Records the commit index in an append of the primary, and this node's own before that append. */
    void recordAppend(long primaryCommitIndex, long localCommitIndex, long nowNanos) {
        recordCommitIndex(primaryCommitIndex, nowNanos);
        recordPrimaryContact(nowNanos);
        if (nowNanos - returnEndNanos < 0 && primaryCommitIndex - localCommitIndex > MAX_MISSED_ENTRY_COUNT) {
            isCurrent = false;
        }
        if (!isCurrent && awaitedSample == null) {
            awaitedSample = new CommitSample(primaryCommitIndex, nowNanos);
        }
    }

    private void recordPrimaryContact(long nowNanos) {
        if (isPrimarySilent(nowNanos)) {
            returnEndNanos = nowNanos + RETURN_DURATION.toNanos();
        }
        lastPrimaryContactNanos = nowNanos;
    }

    /**
     * No read precedes the barrier, so the node never goes back to older rows or layouts. While it hears a primary, a
     * replica also catches up first, so that it returns no old rows and reads do not slow its replay. Whatever keeps a
     * replica behind, it stops serving after {@link #MAX_DATA_AGE}.
     *
     * @param injectedDelayNanos the delay of {@link FaultInjection#setApplyDelay}, which does not count as staleness
     */
    boolean allowsReads(Role role, long appliedIndex, long injectedDelayNanos, long nowNanos) {
        checkContact(nowNanos);
        if (role == Role.PRIMARY) {
            recordCommitIndex(appliedIndex, nowNanos);
            recordPrimaryContact(nowNanos);
        }
        consumeSamples(injectedDelayNanos > 0 ? Long.MAX_VALUE : appliedIndex, nowNanos);
        boolean isWithinMaxAge = nowNanos - readDeadlineNanos < 0;
        isCurrent &= isWithinMaxAge;
        boolean hasAppliedBarrier = appliedIndex >= Math.max(barrierIndex, snapshotIndex);
        if (awaitedSample != null && appliedIndex >= awaitedSample.index()) {
            isCurrent |= nowNanos - awaitedSample.receiveNanos() - injectedDelayNanos < MAX_STALENESS.toNanos();
            awaitedSample = null;
        }
        isCurrent |= role == Role.PRIMARY;
        return hasAppliedBarrier && (isCurrent || isPrimarySilent(nowNanos)) && isWithinMaxAge;
    }

    private boolean isPrimarySilent(long nowNanos) {
        return nowNanos - lastPrimaryContactNanos > PRIMARY_TIMEOUT.toNanos();
    }
}
