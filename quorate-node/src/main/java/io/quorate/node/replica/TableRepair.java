package io.quorate.node.replica;

import io.quorate.base.Deadline;
import io.quorate.commit.CommitService;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node with damaged tables out of service, and replaces them with a peer's verified snapshot. The log and the
 * vote are kept, and the tables stay until the copy is verified. Thread-safe, with one thread that starts repairs.
 */
public final class TableRepair {
    private static final Logger LOG = LoggerFactory.getLogger(TableRepair.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
    private static final Duration SWITCHOVER_TIMEOUT = Duration.ofSeconds(2);

    private final Store store;
    private final SnapshotInstaller snapshots;
    private final ReplicaHandle replica;
    private final ReplicaState replicaState;
    private final AtomicInteger overrideCount = new AtomicInteger();
    private volatile Deadline nextAttempt = Deadline.after(Duration.ZERO);
    private volatile boolean running;
    private volatile boolean isPromotionBlocked;
    private volatile long closedEpoch = CommitService.NO_EPOCH;
    private volatile @Nullable String suspensionReason;
    private volatile Supplier<@Nullable String> suspensionCheck = () -> null;
    private volatile Supplier<@Nullable String> readCheck = () -> null;

    TableRepair(Store store, SnapshotInstaller snapshots, ReplicaHandle replica, ReplicaState replicaState) {
        this.replicaState = replicaState;
        this.store = store;
        this.snapshots = snapshots;
        this.replica = replica;
    }

    /** Refuses reads and promotions. A primary first switches over, and steps down if that fails. Blocks. */
    public void suspendService(String reason) {
        RoleState state = replica.getRoleState();
        if (state.role() == Role.PRIMARY) {
            Deadline.after(SWITCHOVER_TIMEOUT)
                    .waitUntil(replica.requestSwitchover(state.epoch(), null)::isDone, Duration.ofMillis(1));
        }
        suspensionReason = reason;
    }

    /** Refuses every further request of {@code epoch} but keeps the primary role. The caller must end that epoch. */
    public void closeEpoch(long epoch) {
        closedEpoch = epoch;
    }

    public boolean isEpochClosed(long epoch) {
        return epoch != CommitService.NO_EPOCH && epoch == closedEpoch;
    }

    /** Returns whether the disk, apply or a build would prevent a switchover to this node even without a suspension. */
    public boolean isPromotionBlocked() {
        return isPromotionBlocked;
    }

    void setPromotionBlocked(boolean isBlocked) {
        isPromotionBlocked = isBlocked;
    }

    public void resumeService() {
        suspensionReason = null;
    }

    /** Also suspends service, without a switchover, while {@code check} returns a reason. It must not block. */
    public void setSuspensionCheck(Supplier<@Nullable String> check) {
        suspensionCheck = check;
    }

    /** Allows reads and promotions while {@code action} runs, whatever has suspended them. */
    public void runWithoutSuspension(Runnable action) {
        overrideCount.incrementAndGet();
        try {
            action.run();
        } finally {
            overrideCount.decrementAndGet();
        }
    }

    private @Nullable String getSuspensionReason() {
        if (overrideCount.get() > 0) {
            return null;
        }
        // The check ends only after suspendService has taken over, so it is read first.
        String checkReason = suspensionCheck.get();
        String reason = suspensionReason;
        return reason == null ? checkReason : reason;
    }

    /**
     * Refuses reads, and prefers other nodes for a promotion, while {@code check} returns a reason. It must not block.
     *
     * @param installListener see {@link SnapshotInstaller#setInstallListener}
     */
    public void setSnapshotGuard(LongConsumer installListener, Supplier<@Nullable String> check) {
        readCheck = check;
        snapshots.setInstallListener(installListener);
    }

    @Nullable
    String getReadRefusalReason() {
        // The check ends only after a difference has suspended service, so it is read first.
        String checkReason = readCheck.get();
        String reason = getSuspensionReason();
        return reason == null ? checkReason : reason;
    }

    /** Returns {@code readiness}, or a worse one while service is suspended or reads are refused. */
    Readiness limitReadiness(Readiness readiness) {
        if (getSuspensionReason() != null) {
            return Readiness.UNABLE;
        }
        return readCheck.get() != null && readiness.compareTo(Readiness.DEPRIORITIZED) < 0
                ? Readiness.DEPRIORITIZED
                : readiness;
    }

    /** Returns whether the applied state is recent enough for reads. */
    public boolean isCaughtUp() {
        return replicaState.isCaughtUp();
    }

    /** Refuses new members and new votes while {@code check} returns a reason. */
    public void setAdmissionCheck(Supplier<@Nullable String> check) {
        replica.setAdmissionCheck(check);
    }

    /** See {@link SnapshotInstaller#setCatchUpCondition}. */
    public void setCatchUpCondition(BooleanSupplier condition) {
        snapshots.setCatchUpCondition(condition);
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
