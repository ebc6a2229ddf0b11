package io.quorate.replication.protocol;

import io.quorate.replication.EntryKind;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.Succession;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.FromPrimary;
import io.quorate.replication.message.Message.ProbeReply;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes this node the only voter of a successor group, and retires it if another node has done so. */
final class GroupRecovery {
    private final NodeContext node;
    private @Nullable NodeId successorMember;
    private long successorContactMillis;
    private @Nullable Consumer<OperationResult> pendingRequest;
    private RecoveryRequest request = new RecoveryRequest(Instant.EPOCH, Map.of(), (_, _) -> List.of());
    private long requestDeadlineMillis;

    GroupRecovery(NodeContext node) {
        this.node = node;
    }

    void submitRequest(RecoveryRequest newRequest, Consumer<OperationResult> callback) {
        if (pendingRequest != null) {
            callback.accept(OperationResult.ofRefusal("another recovery request is in progress"));
            return;
        }
        pendingRequest = callback;
        request = newRequest;
        // A primary needs two timeouts to step down, and then one to probe.
        requestDeadlineMillis = node.nowMillis + 4L * node.settings.primaryTimeoutMillis();
    }

    /** Returns whether the group was recovered in this call. {@code waiters} then answer the request. A suspended node counts as one without a majority. */
    boolean poll(RoleHandler role, boolean isSuspended, PromotionWaiters waiters) {
        Consumer<OperationResult> callback = pendingRequest;
        if (callback == null) {
            return false;
        }
        boolean majorityLost = isSuspended || (role instanceof ReplicaRole replica && replica.hasLostMajority());
        if (!majorityLost && node.nowMillis < requestDeadlineMillis) {
            return false;
        }
        pendingRequest = null;
        String refusalReason = majorityLost ? recoverGroup() : describeReachableMajority(role);
        if (refusalReason == null) {
            waiters.waitForPrimary(node.getEpoch(), node.id, callback);
        } else {
            callback.accept(OperationResult.ofRefusal(refusalReason));
        }
        return refusalReason == null;
    }

    /** A report does not tell lost tables from a full disk, and only the latter ends without a loss. */
    private String describeReachableMajority(RoleHandler role) {
        String reason = "node " + node.id
                + " can still reach a primary or a majority; 'quorate status' says what that majority needs";
        List<NodeId> blockingIds = role instanceof ReplicaRole replica ? replica.listBlockingNodes() : List.of();
        return blockingIds.isEmpty()
                ? reason
                : "%s. None of nodes=%s can become the primary: stop those that have lost their tables, and repeat the recovery"
                        .formatted(reason, blockingIds);
    }

    /** Keeps every received entry and returns null, or returns why it changes nothing. */
    private @Nullable String recoverGroup() {
        Member member = node.getMembership().findMember(node.id);
        if (member == null || node.isAwaitingSnapshot()) {
            return "node " + node.id + " has no complete copy of the data";
        }
        if (node.getReadiness() == Readiness.UNABLE) {
            return "node %s cannot become the primary: it is quarantined, has a full or stalled disk, or awaits a build"
                    .formatted(node.id);
        }
        if (successorMember != null && node.nowMillis - successorContactMillis < node.settings.primaryTimeoutMillis()) {
            return "the group has already been recovered, and its member %s runs; to replace that data, stop its nodes first"
                    .formatted(successorMember);
        }
        Map<NodeId, String> descriptors = new HashMap<>(request.descriptors());
        descriptors.putIfAbsent(node.id, member.descriptor());
        if (descriptors.size() > Membership.MAX_MEMBER_COUNT) {
            return "a group has at most " + Membership.MAX_MEMBER_COUNT + " members";
        }
        Membership membership = Succession.createMembership(node.id, descriptors);
        LocalLog log = node.log;
        List<byte[]> lineagePayloads =
                request.lineageEncoder().encodeEntries(node.getGroupId(), findLastUnambiguousIndex());
        boolean areTablesAhead = node.appliedIndex > log.getLastIndex() || node.hasTablesOfLaterEpoch();
        successorMember = null;
        // The identity changes first: after a crash between these steps, no old member accepts the new entries.
        log.saveState(Succession.createRestoredState(
                Math.max(node.getEpoch(), node.appliedEpoch),
                request.time(),
                log.getState().base(),
                node.random));
        if (areTablesAhead) {
            log.reset(new LogBase(new LogPosition(node.getEpoch(), node.appliedIndex), node.getMembership()));
        }
        log.append(EntryKind.EPOCH_START, new byte[0]);
        lineagePayloads.forEach(payload -> log.append(EntryKind.DATA, payload));
        // The membership comes last, so that a group that can serve has its lineage.
        log.append(EntryKind.MEMBERSHIP, membership.encode());
        return null;
    }

    /**
     * Returns the index up to which every node of this group can only have applied the entries of this node. A later
     * primary may have committed other entries in the place of the remaining ones.
     */
    private long findLastUnambiguousIndex() {
        LocalLog log = node.log;
        if (node.hasTablesOfLaterEpoch()) {
            return node.appliedIndex;
        }
        // One node has logged everything through the start of the first primary's epoch.
        long firstStartIndex = 1
                + log.getOutline()
                        .findLastPossibleMatch(
                                new LogPosition(Succession.computeFirstEpoch(node.getEpoch()), log.getLastIndex()));
        return Math.max(
                node.appliedIndex,
                Math.max(log.findLastCommittedIndex(), Math.min(firstStartIndex, log.getLastIndex())));
    }

    /** Handles a message of another group, and returns whether it has retired this node: it is now stale. */
    boolean onForeignMessage(NodeId sender, Envelope envelope, boolean mayRetire) {
        if (isRetired()) {
            if (Succession.isSuccessor(envelope.epoch(), node.getEpoch())) {
                successorContactMillis = node.nowMillis;
            }
            return false;
        }
        if (Succession.isSuccessor(node.getEpoch(), envelope.epoch()) && envelope.message() instanceof FromPrimary) {
            // A primary does not probe, so this is how it learns of the successor.
            node.send(sender, new ProbeReply(0, false, node.createReport()));
        }
        // A successor starts on a member. Any other sender may be left over from a group that this one has replaced.
        if (!mayRetire
                || node.getMembership().findMember(sender) == null
                || !Succession.isSuccessor(envelope.epoch(), node.getEpoch())) {
            return false;
        }
        successorMember = sender;
        successorContactMillis = node.nowMillis;
        node.trust.markStale(node.trust.getNonce());
        return true;
    }

    boolean isRetired() {
        return successorMember != null;
    }

    String describeRetirement() {
        return "the group was recovered or restored without node %s; once 'quorate status' shows a primary, stop the node, move its data directory away, start it and run 'quorate node add %1$s'"
                .formatted(node.id);
    }
}
