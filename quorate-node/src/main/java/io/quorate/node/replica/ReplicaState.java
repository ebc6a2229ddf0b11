package io.quorate.node.replica;

import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the replication thread publishes to all other threads. */
final class ReplicaState {
    private final NodeId nodeId;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile RoleState roleState;
    private volatile Membership membership = Membership.EMPTY;
    private volatile boolean caughtUp;
    private volatile long readDeadlineNanos = System.nanoTime() + Long.MAX_VALUE / 2;
    private volatile @Nullable String exclusionReason;
    private volatile @Nullable String suspensionReason;
    private volatile Supplier<@Nullable String> suspensionCheck = () -> null;
    private volatile BooleanSupplier diskStallCheck = () -> false;

    ReplicaState(NodeId nodeId, long epoch) {
        this.nodeId = nodeId;
        roleState = new RoleState(Role.REPLICA, epoch, null);
    }

    NodeId getNodeId() {
        return nodeId;
    }

    RoleState getRoleState() {
        return roleState;
    }

    Membership getMembership() {
        return membership;
    }

    /** Returns the last decision of the {@link ReadGate}. */
    boolean isCaughtUp() {
        return caughtUp;
    }

    boolean isServingReads() {
        return caughtUp && System.nanoTime() - readDeadlineNanos < 0 && getExclusionReason() == null;
    }

    @Nullable
    String getExclusionReason() {
        String reason = exclusionReason;
        if (reason == null) {
            reason = suspensionReason;
        }
        return reason == null ? suspensionCheck.get() : reason;
    }

    /** Reads are refused as soon as {@code check} returns a reason, before the replication thread publishes it. */
    void setSuspensionCheck(Supplier<@Nullable String> check) {
        suspensionCheck = check;
    }

    boolean isDiskStalled() {
        return diskStallCheck.getAsBoolean();
    }

    void setDiskStallCheck(BooleanSupplier check) {
        diskStallCheck = check;
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void publishRoleState(RoleState state) {
        roleState = state;
        listeners.forEach(Runnable::run);
    }

    void publishMembership(Membership newMembership) {
        membership = newMembership;
        listeners.forEach(Runnable::run);
    }

    void publishExclusion(@Nullable String reason) {
        exclusionReason = reason;
        listeners.forEach(Runnable::run);
    }

    void publishSuspension(@Nullable String reason) {
        if (!Objects.equals(reason, suspensionReason)) {
            suspensionReason = reason;
            listeners.forEach(Runnable::run);
        }
    }

    /** Reads are refused from {@code deadlineNanos}, even if the replication thread has not run since. */
    void publishReadDeadline(long deadlineNanos) {
        readDeadlineNanos = deadlineNanos;
    }

    void publishCaughtUp(boolean isCaughtUp) {
        caughtUp = isCaughtUp;
        listeners.forEach(Runnable::run);
    }
}
