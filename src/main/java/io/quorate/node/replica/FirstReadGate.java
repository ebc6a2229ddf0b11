package io.quorate.node.replica;

import io.quorate.replication.Role;
import java.time.Duration;

/** Decides when a started node begins to serve reads. Confined to the replication thread. */
final class FirstReadGate {
    private static final Duration MAX_APPLY_LAG = Duration.ofMillis(100);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

    private long barrierIndex = Long.MAX_VALUE;
    private long barrierNanos;

    /** Sets a commit index that a confirmed primary reported after the start. The node never showed a later one. */
    void setBarrier(long index, long nowNanos) {
        barrierIndex = index;
        barrierNanos = nowNanos;
    }

    /**
     * No read precedes the barrier, so the node never goes back to older rows or layouts. A replica also works off its
     * backlog first, for a limited time, so that it returns no old rows and reads do not slow it.
     */
    boolean allowsReads(Role role, long appliedIndex, Duration applyLag, long nowNanos) {
        return appliedIndex >= barrierIndex
                && (role != Role.REPLICA
                        || applyLag.compareTo(MAX_APPLY_LAG) < 0
                        || nowNanos - barrierNanos > CATCH_UP_TIMEOUT.toNanos());
    }
}
