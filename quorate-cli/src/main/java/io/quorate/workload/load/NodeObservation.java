package io.quorate.workload.load;

import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlEndpoint;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** What the clients know about one node: injected faults, whether it serves reads, and its layout. Thread-safe. */
public final class NodeObservation {
    private enum Health {
        HEALTHY,
        FAULTED,
        /** The fault has ended, and the node becomes healthy with the first read that it answers. */
        RECOVERING
    }

    private final SqlEndpoint endpoint;
    private final AtomicReference<Health> health = new AtomicReference<>(Health.HEALTHY);
    private final AtomicLong targetLayoutNanos = new AtomicLong(Timing.NEVER);
    private volatile long migratedNanos = Timing.NEVER;
    private volatile long heartbeat = -1;
    private volatile long recoveredNanos;
    private volatile boolean serving;
    private volatile boolean probeTimedOut;
    private volatile boolean applyDelayed;

    NodeObservation(SqlEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    public SqlEndpoint getEndpoint() {
        return endpoint;
    }

    /** Call before a fault is injected. Failed reads on the node stop counting as violations. */
    public void beginFault() {
        health.set(Health.FAULTED);
    }

    public void endFault() {
        health.set(Health.RECOVERING);
    }

    /** Leaves the node out of the apply lag figures, or includes it again. */
    public void setApplyDelayed(boolean applyDelayed) {
        this.applyDelayed = applyDelayed;
    }

    /** Returns when the node was first seen to serve the new layout and every new index, or {@link Timing#NEVER}. */
    public long getMigratedNanos() {
        return migratedNanos;
    }

    public boolean isServing() {
        return serving;
    }

    public boolean isHealthy() {
        return health.get() == Health.HEALTHY;
    }

    boolean isHealthySince(long nanos) {
        return isHealthy() && recoveredNanos <= nanos;
    }

    public boolean isFaulted() {
        return health.get() == Health.FAULTED;
    }

    boolean isApplyDelayed() {
        return applyDelayed;
    }

    long getHeartbeat() {
        return heartbeat;
    }

    long getTargetLayoutNanos() {
        return targetLayoutNanos.get();
    }

    void recordTargetLayout() {
        if (targetLayoutNanos.get() == Timing.NEVER) {
            targetLayoutNanos.compareAndSet(Timing.NEVER, Timing.getNanos());
        }
    }

    void recordMigrated() {
        migratedNanos = Timing.getNanos();
    }

    void recordHeartbeat(long value) {
        heartbeat = value;
        serving = true;
        probeTimedOut = false;
        if (health.get() == Health.RECOVERING) {
            recoveredNanos = Timing.getNanos();
            health.compareAndSet(Health.RECOVERING, Health.HEALTHY);
        }
    }

    void recordProbeTimeout() {
        probeTimedOut = true;
    }

    /** Returns whether the clients abandon their reads on this node. Such a read counts as late, not as failed. */
    boolean hasProbeTimedOut() {
        return probeTimedOut;
    }

    void recordFailedRead() {
        serving = false;
    }
}
