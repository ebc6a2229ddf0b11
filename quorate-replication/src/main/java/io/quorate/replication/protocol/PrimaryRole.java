package io.quorate.replication.protocol;

import io.quorate.replication.EntryKind;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.Nominate;
import io.quorate.replication.message.Message.PauseWarning;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Leads one epoch: appends entries, commits them on a sufficient set of fsyncs, and steps down when it cannot. */
final class PrimaryRole implements RoleHandler {
    private final NodeContext node;
    private final LocalLog log;
    private final Rounds rounds = new Rounds();
    private final ReplicaSet replicas;
    private final ReadConfirmer readConfirmer;
    private final MembershipChanger membershipChanger;
    private final StallTimer commitTimer;
    private final StallTimer applyTimer;
    private final long startIndex;
    /** The role stays STARTING until this index is applied. */
    private long readyIndex;

    private long appliedPartCount;
    private Role role = Role.STARTING;
    private String cause;
    private @Nullable Switchover switchover;

    PrimaryRole(NodeContext node, String cause) {
        this.node = node;
        this.cause = cause;
        log = node.log;
        replicas = new ReplicaSet(node, rounds);
        readConfirmer = new ReadConfirmer(node, replicas, rounds);
        membershipChanger = new MembershipChanger(node, replicas);
        commitTimer = new StallTimer(node.nowMillis);
        applyTimer = new StallTimer(node.nowMillis);
        startIndex = log.append(EntryKind.EPOCH_START, new byte[0]);
        readyIndex = startIndex;
        node.resetFenceTimeout();
    }

    long submit(byte[] payload) {
        return role == Role.PRIMARY ? log.append(EntryKind.DATA, payload) : ReplicationProtocol.REFUSED;
    }

    long requestReadConfirmation() {
        return role == Role.STARTING ? ReplicationProtocol.REFUSED : readConfirmer.issueTicket();
    }

    void requestBarrierRound() {
        readConfirmer.requestBarrierRound();
    }

    void changeMembership(MembershipChange change, Consumer<OperationResult> callback) {
        membershipChanger.submit(change, callback);
    }

    /** Stops accepting writes and returns null, or returns why it does not. */
    @Nullable
    OperationResult startSwitchover(NodeId target) {
        if (switchover != null) {
            return OperationResult.ofRefusal("a switchover to " + switchover.target() + " is in progress");
        }
        if (target.equals(node.id)) {
            return OperationResult.ofNoChange("node " + target + " is already the primary");
        }
        String reason = Switchover.findRefusalReason(node, replicas, target);
        if (reason != null) {
            return OperationResult.ofRefusal("cannot switch over to " + target + ": " + reason);
        }
        switchover = new Switchover(target, node.nowMillis + node.settings.primaryTimeoutMillis());
        role = role == Role.PRIMARY ? Role.DRAINING : role;
        cause = "switchover to " + target;
        return null;
    }

    void onPeerConnected() {
        rounds.requestRound();
    }

    void onStepDown() {
        membershipChanger.onStepDown();
        if (role == Role.DRAINING && readConfirmer.hasPendingReads()) {
            node.requestBarrierForSwitchoverReads();
        }
    }

    @Override
    public RoleHandler onMessage(NodeId sender, Envelope envelope) {
        if (envelope.message() instanceof AppendReply reply) {
            replicas.onReply(sender, reply);
            // A replica may know of commits by earlier primaries. If it awaits a snapshot and is needed for the first
            // commit of this epoch, this is the only way for another node to apply far enough to supply one.
            log.advanceCommitIndex(reply.report().commitIndex());
        }
        return this;
    }

    @Override
    public void onTransferProgress(NodeId peer) {
        replicas.getStreams().stream()
                .filter(stream -> stream.getId().equals(peer))
                .forEach(ReplicaStream::recordContact);
    }

    @Override
    public RoleHandler poll() {
        long durableIndex =
                replicas.findSufficientValue(0, log.getSyncs().getDurableIndex(), ReplicaRun::getCountedIndex);
        // An inherited entry can still be replaced while no entry of this epoch is on a sufficient set.
        if (durableIndex >= startIndex) {
            log.advanceCommitIndex(durableIndex);
        }
        if (log.getCommitIndex() >= startIndex) {
            readConfirmer.poll();
            membershipChanger.poll();
            if (role == Role.STARTING && switchover == null && node.appliedIndex >= readyIndex) {
                continueStart();
            }
        }
        if (replicas.hasLostSufficientSet()) {
            return ReplicaRole.startProbing(node, "no majority is reachable from " + node.id);
        }
        String failure = findFailure(durableIndex);
        if (failure != null) {
            node.lowerNominationPriority();
            return ReplicaRole.startProbing(node, failure);
        }
        boolean heartbeatDue = rounds.poll(node.nowMillis, node.settings.heartbeatIntervalMillis());
        if (heartbeatDue && node.longPauseExpected) {
            node.sendToOtherVoters(new PauseWarning());
        }
        replicas.flush(heartbeatDue);
        if (switchover != null && switchover.isDue(node, replicas)) {
            node.send(switchover.target(), new Nominate(true));
            return ReplicaRole.waitForPrimary(node, switchover.target(), cause);
        }
        return this;
    }

    private void continueStart() {
        byte[] payload = node.listener.findRequiredPayload();
        if (payload == null) {
            role = Role.PRIMARY;
        } else {
            readyIndex = log.append(EntryKind.DATA, payload);
        }
    }

    private @Nullable String findFailure(long durableIndex) {
        int timeoutMillis = node.settings.stallTimeoutMillis();
        if (node.getReadiness() == Readiness.UNABLE) {
            return "the disk of " + node.id + " is full or stalled, or a table on it is damaged or incomplete";
        }
        // A replica that is needed for the next commit and is catching up counts as progress.
        long targetIndex = log.getCommitIndex() < log.getLastIndex() ? log.getLastIndex() : 0;
        if (commitTimer.measureStallMillis(durableIndex, targetIndex, node.nowMillis) > timeoutMillis) {
            return "%s committed nothing for %d ms".formatted(node.id, timeoutMillis);
        }
        if (appliedPartCount != node.appliedPartCount) {
            appliedPartCount = node.appliedPartCount;
            applyTimer.recordProgress(node.nowMillis);
        }
        if (applyTimer.measureStallMillis(node.appliedIndex, log.getCommitIndex(), node.nowMillis) > timeoutMillis) {
            return "%s applied nothing for %d ms".formatted(node.id, timeoutMillis);
        }
        return null;
    }

    ReplicaSet getReplicas() {
        return replicas;
    }

    @Override
    public long getDeadlineMillis() {
        // A sole voter confirms its reads in the next poll, and no reply triggers that poll.
        long deadlineMillis = readConfirmer.hasPendingReads() ? node.nowMillis : rounds.getNextHeartbeatMillis();
        for (ReplicaStream stream : replicas.getStreams()) {
            deadlineMillis = Math.min(deadlineMillis, stream.getDeadlineMillis());
        }
        return deadlineMillis;
    }

    @Override
    public RoleState getState() {
        return new RoleState(role, node.getEpoch(), node.id);
    }

    @Override
    public String getCause() {
        return cause;
    }
}
