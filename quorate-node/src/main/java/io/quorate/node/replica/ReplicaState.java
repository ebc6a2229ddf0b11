package io.quorate.node.replica;

import io.quorate.commit.CommitService;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The state that the replication thread publishes to all other threads. */
final class ReplicaState {
    private final NodeId nodeId;
    private final ConditionTracker conditions;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Membership membership = Membership.EMPTY;
    private volatile long readDeadlineNanos = System.nanoTime() + Long.MAX_VALUE / 2;

    // Invariant: the restriction can end within an epoch, but never begin, because a write that follows a refused one
    // may depend on it. A primary that is suspended later steps down instead.
    private final AtomicLong distrustedEpoch = new AtomicLong(CommitService.NO_EPOCH);

    /** The read refusal at the last call of the listeners. Confined to the replication thread. */
    private @Nullable String notifiedReadRefusal;

    ReplicaState(NodeId nodeId, long epoch, ConditionTracker conditions) {
        this.nodeId = nodeId;
        this.conditions = conditions;
        conditions.updateCondition(condition -> condition.withRoleState(new RoleState(Role.REPLICA, epoch, null)));
    }

    NodeId getNodeId() {
        return nodeId;
    }

    RoleState getRoleState() {
        return conditions.getCondition().roleState();
    }

    Membership getMembership() {
        return membership;
    }

    /** Reads and writes of a closed epoch are refused, as if it had ended. */
    boolean isEpochClosed(long epoch) {
        return conditions.getCondition().isEpochClosed(epoch);
    }

    /** Returns why this node serves no client in {@code epoch}, in which it was promoted despite a suspension, or null. */
    @Nullable
    String findDistrustReason(long epoch) {
        if (epoch == CommitService.NO_EPOCH || distrustedEpoch.get() != epoch) {
            return null;
        }
        String reason = conditions.getEligibility().distrustReason();
        if (reason == null) {
            distrustedEpoch.compareAndSet(epoch, CommitService.NO_EPOCH);
        }
        return reason;
    }

    /** Returns the last decision of the {@link ReadGate}. */
    boolean isCaughtUp() {
        return !conditions.getCondition().hasFlag(ConditionFlag.NOT_CAUGHT_UP);
    }

    boolean isServingReads() {
        return conditions.getEligibility().servesReads() && !isReadDeadlineExpired();
    }

    /** Returns {@link NodeEligibility#readRefusal}, for which an expired read deadline counts as not caught up. */
    @Nullable
    String findReadRefusal() {
        String refusal = conditions.getEligibility().readRefusal();
        return refusal == null && isReadDeadlineExpired()
                ? NodeEligibility.evaluate(conditions.getCondition().withFlag(ConditionFlag.NOT_CAUGHT_UP, true))
                        .readRefusal()
                : refusal;
    }

    /** Call it after reading the eligibility, because the deadline is published before the node counts as caught up. */
    private boolean isReadDeadlineExpired() {
        return System.nanoTime() - readDeadlineNanos >= 0;
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void publishRoleState(RoleState state) {
        if (state.role() == Role.PRIMARY && conditions.getEligibility().distrustReason() != null) {
            distrustedEpoch.set(state.epoch());
        }
        conditions.updateCondition(condition -> condition.withRoleState(state));
        notifyListeners();
    }

    void publishMembership(Membership newMembership) {
        membership = newMembership;
        notifyListeners();
    }

    void publishExclusion(@Nullable String reason) {
        conditions.updateCondition(condition -> condition.withExclusionReason(reason));
        notifyListeners();
    }

    /** Reads are refused from {@code deadlineNanos}, even if the replication thread has not run since. */
    void publishReadDeadline(long deadlineNanos) {
        readDeadlineNanos = deadlineNanos;
    }

    void publishCaughtUp(boolean isCaughtUp) {
        conditions.setFlag(ConditionFlag.NOT_CAUGHT_UP, !isCaughtUp);
        notifyListeners();
    }

    /** Calls the listeners if another thread has changed the read refusal. */
    void pollReadRefusal() {
        if (!Objects.equals(conditions.getEligibility().readRefusal(), notifiedReadRefusal)) {
            notifyListeners();
        }
    }

    private void notifyListeners() {
        notifiedReadRefusal = conditions.getEligibility().readRefusal();
        listeners.forEach(Runnable::run);
    }
}
