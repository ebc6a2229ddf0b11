package io.quorate.node.replica;

import io.quorate.cluster.Deadline;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces tables in which a read has found damage with a peer's verified snapshot. The log and the trust state are
 * kept, and the tables stay until the copy is verified, so the same damage on every node loses nothing more.
 * Thread-safe, with one thread that polls.
 */
final class TableRepair {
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

    /** A snapshot never lowers the applied index, so apply waits for it. A promotion cancels the repair instead. */
    boolean isApplyPaused() {
        return running && replica.getRoleState().role() == Role.REPLICA;
    }

    /** Starts an attempt in the background if one is due. A primary first switches over. */
    void pollForDamage() {
        if (running || !store.isDamaged() || !nextAttempt.isExpired()) {
            return;
        }
        LOG.error("a read found a damaged table file; replacing the tables with a snapshot of a peer");
        running = true;
        RoleState state = replica.getRoleState();
        CompletableFuture<?> switchover = state.role() == Role.PRIMARY
                ? replica.requestSwitchover(state.epoch(), null)
                : CompletableFuture.completedFuture(true);
        var _ = switchover
                .thenCompose(
                        _ -> snapshots.repairTables(replica.listSnapshotSources(List.of()), () -> !isApplyPaused()))
                .whenComplete((repaired, failure) -> {
                    if (failure != null || !repaired) {
                        LOG.error("cannot repair the tables; retrying in {} s", RETRY_INTERVAL.toSeconds(), failure);
                        nextAttempt = Deadline.after(RETRY_INTERVAL);
                    }
                    running = false;
                });
    }
}
