package io.quorate.node.replica;

import io.quorate.base.Deadline;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged tables of a node with a peer's verified snapshot. The log and the vote are kept, and the tables
 * stay until the copy is verified. Thread-safe, with one thread that starts repairs.
 */
public final class TableRepair {
    private static final Logger LOG = LoggerFactory.getLogger(TableRepair.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

    private final Store store;
    private final SnapshotInstaller snapshots;
    private final ReplicaHandle replica;
    private volatile Deadline nextAttempt = Deadline.after(Duration.ZERO);
    private volatile boolean running;

    TableRepair(Store store, SnapshotInstaller snapshots, ReplicaHandle replica) {
        this.store = store;
        this.snapshots = snapshots;
        this.replica = replica;
    }

    public boolean isSnapshotWithheld() {
        return snapshots.isSnapshotWithheld();
    }

    public boolean isRunning() {
        return running;
    }

    public boolean isAttemptDue() {
        return !running
                && store.isDamaged()
                && nextAttempt.isExpired()
                && replica.getRoleState().role() == Role.REPLICA;
    }

    /** A snapshot never lowers the applied index, so apply waits for it. A promotion cancels the repair instead. */
    boolean isApplyPaused() {
        return running && replica.getRoleState().role() == Role.REPLICA;
    }

    /** Starts an attempt in the background. It copies {@code source}, or any intact peer if that is null. */
    public void startRepair(@Nullable String source) {
        LOG.warn("replacing the damaged tables with a snapshot of a peer");
        running = true;
        var _ = snapshots
                .repairTables(
                        source == null ? replica.listSnapshotSources(List.of()) : List.of(new NodeId(source)),
                        () -> !isApplyPaused())
                .whenComplete((repaired, failure) -> {
                    if (failure != null || !repaired) {
                        LOG.error("cannot repair the tables; retrying in {} s", RETRY_INTERVAL.toSeconds(), failure);
                        nextAttempt = Deadline.after(RETRY_INTERVAL);
                    }
                    running = false;
                });
    }
}
