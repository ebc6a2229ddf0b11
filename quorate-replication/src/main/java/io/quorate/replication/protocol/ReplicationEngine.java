package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.LogStorage;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.ReplicationListener;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.CreateGroup;
import io.quorate.replication.message.Message.Fence;
import io.quorate.replication.message.Message.FenceReply;
import io.quorate.replication.message.Message.FromPrimary;
import io.quorate.replication.message.Message.NotMember;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import io.quorate.replication.message.NodeReport;
import io.quorate.replication.message.Transport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's protocol state. Filters messages by group and epoch, and passes inputs to the current role. */
public final class ReplicationEngine implements ReplicationProtocol {
    private final NodeContext node;
    private final PromotionWaiters waiters;
    private final GroupRecovery recovery;
    private final GenerationNotices notices;
    private GroupSelection selection = GroupSelection.NONE;
    private RoleHandler role;
    private @Nullable GroupCreation creation;
    private @Nullable RoleState publishedState;
    private @Nullable Membership publishedMembership;
    private @Nullable String publishedExclusion;
    private boolean started;
    private long lastPollMillis;

    /** {@code random} must not repeat its values in another process run, even one restored from an image. */
    public ReplicationEngine(
            NodeId id,
            ReplicationSettings settings,
            RecoveredState recovered,
            LogStorage storage,
            Transport transport,
            ReplicationListener listener,
            RandomGenerator random) {
        node = new NodeContext(id, settings, new LocalLog(recovered, storage, listener), transport, listener, random);
        node.appliedIndex = recovered.appliedIndex();
        // A restore gives the tables another epoch at the base than they record.
        node.appliedEpoch = node.appliedIndex > node.log.getOutline().getBaseIndex() ? recovered.appliedEpoch() : 0;
        recovery = new GroupRecovery(node);
        notices = new GenerationNotices(node);
        waiters = new PromotionWaiters(node);
        role = ReplicaRole.startProbing(node, "no primary since " + id + " started");
    }

    @Override
    public int poll(long nowMillis) {
        int heartbeatIntervalMillis = node.settings.heartbeatIntervalMillis();
        if (started) {
            // A pause of this process or a clock jump is no evidence that a peer has failed.
            node.nowMillis += Math.clamp(nowMillis - lastPollMillis, 0, 2 * heartbeatIntervalMillis);
        } else {
            started = true;
            resumeSnapshot();
        }
        lastPollMillis = nowMillis;
        node.applyLag.recordCommitIndex(node.log.getCommitIndex(), node.nowMillis);
        if (creation != null && creation.poll(waiters)) {
            creation = null;
        }
        if (recovery.poll(role, isSuspended(), waiters)) {
            notices.onRecovered();
            transitionTo(ReplicaRole.startProbing(node, "recovery from " + node.id));
        }
        if (!node.isAwaitingSnapshot()) {
            node.log.recordTablesAtBase();
            node.trust.completeReadmission();
        }
        RoleHandler polledRole = null;
        while (role != polledRole && !isSuspended()) {
            polledRole = role;
            transitionTo(role.poll());
        }
        updateBuildSteps();
        node.log.requestSync(node.nowMillis);
        publishMembership();
        publishExclusion();
        waiters.poll(publishRoleState(), this::findProblem);
        return isSuspended()
                ? heartbeatIntervalMillis
                : Math.clamp(role.getDeadlineMillis() - node.nowMillis, 1, heartbeatIntervalMillis);
    }

    private void resumeSnapshot() {
        if (node.isAwaitingSnapshot()) {
            publishMembership();
            List<NodeId> peers = node.getMembership().withoutMember(node.id).members().stream()
                    .map(Member::id)
                    .toList();
            node.listener.onSnapshotRequired(node.log.getOutline().getBaseIndex(), peers);
        }
    }

    @Override
    public void onMessage(NodeId sender, Envelope envelope) {
        node.downPeers.remove(sender);
        dispatchMessage(sender, envelope);
        // A notice follows the reply that may retire its recipient, which ignores replies once it is suspended.
        if (notices.onMessage(sender, envelope, selection)) {
            suspendIfRefused();
        }
    }

    private void dispatchMessage(NodeId sender, Envelope envelope) {
        // A suspended node does not even answer probes, because its epoch could retire the selected group.
        if (isSuspended()
                || (node.getGroupId() == DurableState.NO_GROUP && !selection.allowsJoining(envelope.groupId()))) {
            return;
        }
        onMessageOfAnyGroup(sender, envelope);
        if (envelope.groupId() == DurableState.NO_GROUP || node.getGroupId() == DurableState.NO_GROUP) {
            return;
        }
        if (envelope.groupId() != node.getGroupId()) {
            if (recovery.onForeignMessage(sender, envelope, !selection.isNamed())) {
                giveUpRole(recovery.describeRetirement());
            }
        } else if (!recovery.isRetired()) {
            onGroupMessage(sender, envelope);
        }
    }

    @Override
    public void setGroupSelection(GroupSelection newSelection) {
        selection = newSelection;
        suspendIfRefused();
    }

    private void suspendIfRefused() {
        String refusal = findRefusal();
        if (refusal != null) {
            giveUpRole(refusal);
        }
        publishExclusion();
    }

    private boolean isSuspended() {
        return findRefusal() != null;
    }

    private @Nullable String findRefusal() {
        String refusal = selection.findRefusal(node.getGroupId());
        return refusal == null ? notices.findRefusal(selection) : refusal;
    }

    private void giveUpRole(String cause) {
        // The cause tells the operator what to do, so it is published even if the role state is unchanged.
        publishedState = null;
        transitionTo(ReplicaRole.startProbing(node, cause));
    }

    /** Answers probes and gives an empty node its group identity. Neither needs the identities to match. */
    private void onMessageOfAnyGroup(NodeId sender, Envelope envelope) {
        switch (envelope.message()) {
            case Probe(long token) -> {
                boolean primaryLost = role instanceof ReplicaRole replica && replica.hasLostPrimary();
                node.send(sender, new ProbeReply(token, primaryLost, node.createReport()));
            }
            case CreateGroup(Membership membership) -> GroupCreation.joinGroup(node, envelope.groupId(), membership);
            case ProbeReply reply when creation != null -> creation.onReply(sender, envelope.groupId(), reply);
            // The sender may be a founding member that has missed the creation.
            case ProbeReply _
            when envelope.groupId() == DurableState.NO_GROUP && node.log.getLastIndex() == 0 ->
                node.send(sender, new CreateGroup(node.getMembership()));
            case FromPrimary _
            when node.getGroupId() == DurableState.NO_GROUP ->
                node.log.saveState(node.log.getState().withGroupId(envelope.groupId()));
            default -> {}
        }
    }

    private void onGroupMessage(NodeId sender, Envelope envelope) {
        long epoch = envelope.epoch();
        switch (envelope.message()) {
            // A removed node may never learn of its removal. A new member is needed only once the primary is lost.
            case Fence _
            when node.getMembership().findMember(sender) == null
                    && role.getState().primary() != null -> {}
            case Fence(long token) -> onFence(sender, epoch, token);
            case Probe _
            when role instanceof PrimaryRole && node.getMembership().findMember(sender) == null ->
                node.send(sender, new NotMember());
            case FromPrimary _
            when epoch < node.getEpoch() -> node.send(sender, new AppendReply(0, 0, null, false, node.createReport()));
            case FromPrimary _ -> onPrimaryMessage(sender, envelope);
            case AppendReply _
            when epoch > node.getEpoch() && role instanceof PrimaryRole ->
                transitionTo(ReplicaRole.startProbing(node, sender + " is in the higher epoch " + epoch));
            case AppendReply _ when epoch != node.getEpoch() -> {}
            default -> transitionTo(role.onMessage(sender, envelope));
        }
    }

    private void onFence(NodeId candidate, long epoch, long token) {
        if (epoch > node.getEpoch()) {
            node.enterEpoch(epoch);
            transitionTo(ReplicaRole.promiseTo(node, candidate, token));
        } else if (!(role instanceof ReplicaRole replica && replica.hasPromised(token))) {
            node.send(candidate, new FenceReply(token, false, node.createReport()));
        }
    }

    private void onPrimaryMessage(NodeId primary, Envelope envelope) {
        if (envelope.epoch() > node.getEpoch() || role instanceof CandidateRole) {
            node.enterEpoch(envelope.epoch());
            transitionTo(ReplicaRole.waitForPrimary(node, primary, primary + " started epoch " + envelope.epoch()));
        } else if (role instanceof PrimaryRole) {
            throw new IllegalStateException(
                    "epoch=%d has two primaries: %s and %s".formatted(envelope.epoch(), node.id, primary));
        }
        transitionTo(role.onMessage(primary, envelope));
    }

    /** Publishes a step-down at once, before a later primary's commit index can cover this node's pending entries. */
    private void transitionTo(RoleHandler nextRole) {
        if (nextRole != role) {
            if (role instanceof PrimaryRole primary) {
                primary.onStepDown();
            }
            role = nextRole;
            node.removed &= !(role instanceof PrimaryRole);
            publishRoleState();
        }
    }

    private void updateBuildSteps() {
        if (!(role instanceof ReplicaRole replica && replica.hasLostPrimary())) {
            node.reportedBuildSteps = node.hostBuildSteps;
        }
    }

    private RoleState publishRoleState() {
        RoleState state = role.getState();
        if (!state.equals(publishedState)) {
            publishedState = state;
            node.listener.onRoleChanged(state, role.getCause());
        }
        return state;
    }

    private void publishMembership() {
        Membership membership = node.getMembership();
        if (!membership.equals(publishedMembership)) {
            publishedMembership = membership;
            node.listener.onMembershipChanged(membership);
        }
    }

    private void publishExclusion() {
        String reason = findExclusionReason();
        if (!Objects.equals(reason, publishedExclusion)) {
            publishedExclusion = reason;
            node.listener.onExclusionChanged(reason);
        }
    }

    @Override
    public void onPeerConnected(NodeId peer) {
        node.downPeers.remove(peer);
        if (role instanceof PrimaryRole primary) {
            primary.onPeerConnected();
        }
    }

    @Override
    public void onTransferProgress(NodeId peer) {
        role.onTransferProgress(peer);
    }

    @Override
    public void onPeerDown(NodeId peer) {
        node.downPeers.add(peer);
    }

    @Override
    public void onSynced(long sequence) {
        node.log.getSyncs().onSynced(sequence);
    }

    @Override
    public void onApplied(long appliedIndex) {
        node.appliedIndex = Math.max(node.appliedIndex, appliedIndex);
    }

    @Override
    public void onApplyProgress(long partCount) {
        node.appliedPartCount = partCount;
    }

    @Override
    public void setReadiness(Readiness readiness) {
        node.hostReadiness = readiness;
    }

    @Override
    public void setRemainingBuildFraction(double fraction) {
        node.hostBuildSteps = (int) Math.ceil(Math.clamp(fraction, 0, 1) * NodeReport.MAX_BUILD_STEPS);
    }

    @Override
    public void setLongPauseExpected(boolean expected) {
        node.longPauseExpected = expected;
    }

    @Override
    public void setFullPeers(Set<NodeId> peers) {
        node.fullPeers = peers;
    }

    @Override
    public long submit(long epoch, byte[] payload) {
        return role instanceof PrimaryRole primary && epoch == node.getEpoch() ? primary.submit(payload) : REFUSED;
    }

    @Override
    public long requestReadConfirmation(long epoch) {
        return role instanceof PrimaryRole primary && epoch == node.getEpoch()
                ? primary.requestReadConfirmation()
                : REFUSED;
    }

    @Override
    public void requestReadBarrier() {
        node.discardReadBarrier();
        if (role instanceof PrimaryRole primary) {
            primary.requestBarrierRound();
        }
    }

    @Override
    public OptionalLong findCommitIndexWithoutPrimary() {
        return role instanceof ReplicaRole replica ? replica.findCommitIndexWithoutPrimary() : OptionalLong.empty();
    }

    @Override
    public void trimLog(long index) {
        node.log.trimThrough(Math.min(index, node.appliedIndex));
    }

    @Override
    public void createGroup(Map<NodeId, String> descriptors, Consumer<OperationResult> callback) {
        if (!descriptors.containsKey(node.id) || descriptors.size() > Membership.MAX_MEMBER_COUNT) {
            callback.accept(OperationResult.ofRefusal(
                    "cannot create a group of %s: it must include node %s and have at most %d members"
                            .formatted(descriptors.keySet(), node.id, Membership.MAX_MEMBER_COUNT)));
        } else if (creation != null) {
            callback.accept(OperationResult.ofRefusal("the group is being created by another request"));
        } else {
            creation = new GroupCreation(node, descriptors, callback);
        }
    }

    @Override
    public void requestFailover(Consumer<OperationResult> callback) {
        if (role instanceof ReplicaRole replica) {
            replica.startEarlyProbes();
        }
        waiters.waitForFailover(role.getState().primary() != null, callback);
    }

    @Override
    public void requestSwitchover(long epoch, @Nullable NodeId target, Consumer<OperationResult> callback) {
        if (!(role instanceof PrimaryRole primary) || epoch != node.getEpoch()) {
            callback.accept(
                    OperationResult.ofRefusal("node %s is not the primary of epoch %d".formatted(node.id, epoch)));
            return;
        }
        NodeId chosen = target != null
                ? target
                : Switchover.chooseTarget(node, primary.getReplicas()).orElse(null);
        OperationResult immediateResult = chosen == null
                ? OperationResult.ofRefusal("cannot switch over: no replica is reachable and caught up")
                : primary.startSwitchover(chosen);
        if (immediateResult == null) {
            waiters.waitForPrimary(epoch + 1, chosen, callback);
            publishRoleState();
        } else {
            callback.accept(immediateResult);
        }
    }

    @Override
    public void changeMembership(MembershipChange change, Consumer<OperationResult> callback) {
        if (role instanceof PrimaryRole primary) {
            primary.changeMembership(change, callback);
        } else {
            callback.accept(OperationResult.ofRefusal("node " + node.id + " is not the primary"));
        }
    }

    @Override
    public void recoverGroup(RecoveryRequest request, Consumer<OperationResult> callback) {
        recovery.submitRequest(request, callback);
    }

    @Override
    public OperationResult recordRemoval() {
        node.removed = true;
        publishExclusion();
        return OperationResult.ofCompletion("node " + node.id + " serves no reads");
    }

    @Override
    public OperationResult trustDisk() {
        return node.trust.trustDisk();
    }

    @Override
    public Membership getMembership() {
        return node.getMembership();
    }

    @Override
    public ReplicationStatus getStatus() {
        NodeReport report = node.createReport();
        Member member = node.getMembership().findMember(node.id);
        return new ReplicationStatus(
                node.getGroupId(),
                role.getState(),
                report.trust(),
                member == null ? 0 : member.incarnation(),
                report.basePosition().index(),
                report.lastPosition(),
                node.log.getSyncs().getDurableIndex(),
                node.isLogStalled(),
                report.commitIndex(),
                node.appliedIndex,
                node.getMembership(),
                role instanceof PrimaryRole primary ? primary.getReplicas().listStatuses() : List.of(),
                findProblem(),
                report.appliedEpoch(),
                notices.hasReceivedNotice());
    }

    private @Nullable String findExclusionReason() {
        if (isSuspended()) {
            return findRefusal();
        }
        if (recovery.isRetired()) {
            return recovery.describeRetirement();
        }
        return node.removed
                ? "node %s was removed from its group; stop it, or run 'quorate node add %1$s'".formatted(node.id)
                : null;
    }

    private @Nullable String findProblem() {
        String exclusionReason = findExclusionReason();
        if (exclusionReason != null) {
            return exclusionReason;
        }
        return role instanceof ReplicaRole replica ? replica.findProblem() : null;
    }
}
