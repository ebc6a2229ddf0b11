package io.quorate.replication.protocol;

import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.FromPrimary;
import io.quorate.replication.message.Message.Nominate;
import io.quorate.replication.message.Message.NotMember;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import io.quorate.replication.message.Message.TailRequest;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A node that follows a primary, waits for a candidate to start, or probes because it has neither. */
final class ReplicaRole implements RoleHandler {
    private final NodeContext node;

    /** The primary of this epoch, or the node that is expected to become primary. */
    private @Nullable NodeId expectedPrimary;

    private long lastContactMillis;

    /** The clock advances only in a poll, so the next one records the time of a contact. */
    private boolean hasNewContact = true;

    private boolean isFirstContact = true;
    private @Nullable AppendReceiver receiver;
    private @Nullable Promise promise;

    /** Present exactly while the node has lost the primary. */
    private @Nullable Prober prober;

    /** Collects replies after a failover request, and nominates only once it has become {@link #prober}. */
    private @Nullable Prober earlyProber;

    private long earlyProbeDeadlineMillis;

    /** A primary that lacks this node is alive until then. Candidacies beside it would raise the epoch without end. */
    private long candidacyBarredUntilMillis;

    private String cause;

    private ReplicaRole(NodeContext node, @Nullable NodeId expectedPrimary, String cause) {
        this.node = node;
        this.expectedPrimary = expectedPrimary;
        this.cause = cause;
    }

    static ReplicaRole startProbing(NodeContext node, String cause) {
        ReplicaRole role = new ReplicaRole(node, null, cause);
        role.handlePrimaryLoss(cause);
        return role;
    }

    static ReplicaRole waitForPrimary(NodeContext node, NodeId expectedPrimary, String cause) {
        return new ReplicaRole(node, expectedPrimary, cause);
    }

    static ReplicaRole promiseTo(NodeContext node, NodeId candidate, long token) {
        ReplicaRole role = new ReplicaRole(node, candidate, "fenced by " + candidate);
        role.promise = new Promise(node, candidate, token);
        return role;
    }

    @Override
    public RoleHandler onMessage(NodeId sender, Envelope envelope) {
        boolean current = envelope.epoch() >= node.getEpoch();
        switch (envelope.message()) {
            case FromPrimary message -> followPrimary(sender).onMessage(message);
            case Probe _
            when current && sender.equals(expectedPrimary) -> handlePrimaryLoss(sender + " stepped down or restarted");
            case ProbeReply reply when prober != null -> prober.onReply(sender, envelope.epoch(), reply);
            case ProbeReply reply when earlyProber != null -> earlyProber.onReply(sender, envelope.epoch(), reply);
            case Probe _ when prober != null -> prober.onPeerProbing(sender);
            case NotMember _
            when prober != null -> {
                node.removed = true;
                candidacyBarredUntilMillis = node.nowMillis + node.settings.primaryTimeoutMillis();
            }
            case TailRequest request when promise != null -> promise.onTailRequest(request);
            case Nominate(boolean switchover)
            when current && (switchover || prober != null) -> {
                return acceptNomination(envelope.epoch(), switchover ? "switchover from " + sender : cause);
            }
            default -> {}
        }
        return this;
    }

    private AppendReceiver followPrimary(NodeId primary) {
        if (receiver == null || prober != null) {
            cause = "following " + primary;
            node.resetFenceTimeout();
        }
        if (receiver == null) {
            receiver = new AppendReceiver(node, primary);
            isFirstContact = true;
        }
        expectedPrimary = primary;
        hasNewContact = true;
        promise = null;
        prober = null;
        node.removed = false;
        return receiver;
    }

    /** Lets the timeout of the other voters run together with that of the primary, which may already be dead. */
    void startEarlyProbes() {
        if (receiver != null && prober == null && earlyProber == null) {
            earlyProber = new Prober(node, expectedPrimary);
        }
        earlyProbeDeadlineMillis = node.nowMillis + node.settings.getMaxPrimaryTimeoutMillis();
    }

    private void handlePrimaryLoss(String reason) {
        if (prober == null) {
            prober = earlyProber == null ? new Prober(node, expectedPrimary) : earlyProber;
            prober.onPrimaryLost();
            earlyProber = null;
            cause = reason;
        }
    }

    private RoleHandler acceptNomination(long highestEpoch, String reason) {
        return node.nowMillis >= candidacyBarredUntilMillis && Nomination.isEligible(node.createReport())
                ? new CandidateRole(node, highestEpoch + 1, reason)
                : this;
    }

    @Override
    public void onTransferProgress(NodeId peer) {
        if (peer.equals(expectedPrimary)) {
            hasNewContact = true;
        }
    }

    private void recordContact() {
        if (isFirstContact) {
            node.primaryTimeout.recordFirstContact(node.nowMillis);
        } else {
            node.primaryTimeout.recordSilence(node.nowMillis - lastContactMillis, node.nowMillis);
        }
        lastContactMillis = node.nowMillis;
        hasNewContact = false;
        isFirstContact = false;
    }

    @Override
    public RoleHandler poll() {
        if (hasNewContact) {
            recordContact();
        }
        if (receiver != null) {
            receiver.poll();
        }
        if (promise != null) {
            promise.flushReplies();
            if (promise.isAwaitingSync()) {
                // The candidate cannot start before it has its promises, so its silence is no failure yet.
                lastContactMillis = node.nowMillis;
            }
        }
        if (prober == null && node.downPeers.contains(expectedPrimary)) {
            handlePrimaryLoss(expectedPrimary + " refuses connections");
        } else if (prober == null && node.nowMillis >= getDeadlineMillis()) {
            handlePrimaryLoss(
                    "no message from %s for %d ms".formatted(expectedPrimary, node.nowMillis - lastContactMillis));
        }
        if (node.nowMillis > earlyProbeDeadlineMillis) {
            earlyProber = null;
        } else if (earlyProber != null) {
            earlyProber.sendDueProbes();
        }
        Nomination nomination = prober == null ? null : prober.poll();
        if (nomination == null) {
            return this;
        }
        if (nomination.nominee().equals(node.id)) {
            return acceptNomination(nomination.highestEpoch(), cause);
        }
        node.send(nomination.nominee(), nomination.highestEpoch(), new Nominate(false));
        return this;
    }

    boolean hasLostPrimary() {
        return prober != null;
    }

    boolean hasLostMajority() {
        return prober != null && prober.hasLostMajority();
    }

    List<NodeId> listBlockingNodes() {
        return prober == null ? List.of() : prober.listBlockingNodes();
    }

    OptionalLong findCommitIndexWithoutPrimary() {
        return prober == null ? OptionalLong.empty() : prober.findCommitIndexWithoutPrimary();
    }

    boolean hasPromised(long token) {
        return promise != null && promise.hasToken(token);
    }

    @Nullable
    String findProblem() {
        return prober == null ? null : prober.findProblem();
    }

    @Override
    public long getDeadlineMillis() {
        if (prober != null) {
            return prober.getDeadlineMillis();
        }
        boolean pauseExpected = receiver != null && receiver.isPauseExpectedAt(lastContactMillis);
        return lastContactMillis
                + (pauseExpected
                        ? node.primaryTimeout.getAnnouncedTimeoutMillis()
                        : node.primaryTimeout.getTimeoutMillis());
    }

    @Override
    public RoleState getState() {
        return new RoleState(
                Role.REPLICA, node.getEpoch(), receiver != null && prober == null ? expectedPrimary : null);
    }

    @Override
    public String getCause() {
        return cause;
    }
}
