package io.quorate.node.check;

import io.quorate.cluster.admin.check.ScanPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * On the primary: the tables whose comparison a rewrite has restarted. Their next rewrite waits before its cut-over while
 * that comparison advances (journal/bugs/bug-check-never-ends-under-rewrites.md). Thread-safe.
 */
public final class RewriteDelays {
    /** Ends the delay of a check that has stalled or was abandoned. */
    static final Duration LEASE_DURATION = Duration.ofSeconds(5);

    private record Lease(long tableId, long expiryNanos) {}

    private final LongSupplier nanoClock;
    private final Map<Long, Lease> leasesByKeyspace = new HashMap<>();

    public RewriteDelays(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Records a step that has advanced the {@code requested} positions to {@code remaining}. */
    synchronized void recordStep(List<ScanPosition> requested, List<ScanPosition> remaining) {
        requested.forEach(position -> leasesByKeyspace.remove(position.keyspaceId()));
        long expiryNanos = nanoClock.getAsLong() + LEASE_DURATION.toNanos();
        remaining.stream()
                .filter(ScanPosition::restarted)
                .forEach(position ->
                        leasesByKeyspace.put(position.keyspaceId(), new Lease(position.tableId(), expiryNanos)));
    }

    public synchronized boolean isDelayed(long tableId) {
        long nowNanos = nanoClock.getAsLong();
        leasesByKeyspace.values().removeIf(lease -> nowNanos - lease.expiryNanos() >= 0);
        return leasesByKeyspace.values().stream().anyMatch(lease -> lease.tableId() == tableId);
    }
}
