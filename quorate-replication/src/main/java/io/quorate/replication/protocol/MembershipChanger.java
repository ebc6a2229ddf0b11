package io.quorate.replication.protocol;

import io.quorate.base.Majority;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.ReplicationStatus.ReplicaStatus;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.NodeReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends readmissions, the votes of pending members, and the operator's membership changes.
 *
 * <p>Invariant: a membership entry changes at most one vote, and is appended only when the previous one and an entry
 * of this epoch are committed. Any two memberships that can be in force therefore have intersecting majorities.
 */
final class MembershipChanger {
    private static final long NOT_APPENDED = Long.MAX_VALUE;

    private record Request(MembershipChange change, Consumer<OperationResult> callback) {}

    private final NodeContext node;
    private final ReplicaSet replicas;
    private @Nullable Request request;
    private long requestIndex = NOT_APPENDED;

    MembershipChanger(NodeContext node, ReplicaSet replicas) {
        this.node = node;
        this.replicas = replicas;
    }

    void submit(MembershipChange change, Consumer<OperationResult> callback) {
        if (request != null) {
            callback.accept(OperationResult.ofRefusal(
                    "a change of member " + request.change().id() + " is in progress"));
        } else {
            request = new Request(change, callback);
        }
    }

    /** Must not be called until the first entry of the epoch is committed. */
    void poll() {
        if (node.log.getOutline().getLastMembershipIndex() > node.log.getCommitIndex()) {
            return;
        }
        if (requestIndex <= node.log.getCommitIndex()) {
            finishRequest(OperationResult.ofCompletion("the membership change is committed at index " + requestIndex));
        }
        if (!appendReadmissions() && !appendPendingVote() && request != null) {
            startChange(request.change());
        }
    }

    void onStepDown() {
        finishRequest(
                requestIndex == NOT_APPENDED
                        ? OperationResult.ofRefusal("node " + node.id + " is no longer the primary")
                        : OperationResult.ofUnknownOutcome(
                                "node " + node.id + " stepped down before the membership change committed"));
    }

    private boolean appendReadmissions() {
        Membership updated = node.getMembership();
        boolean changed = false;
        for (Member member : node.getMembership().members()) {
            NodeReport report = findValidReport(member);
            if (report != null
                    && report.trust() != TrustState.VERIFIED
                    && (member.nonce() != report.nonce() || member.incarnation() == 0)) {
                updated = updated.withMember(member.readmit(node.log.getLastIndex() + 1, report.nonce()));
                changed = true;
            }
        }
        if (changed) {
            replicas.appendMembership(updated);
        }
        return changed;
    }

    /**
     * Once a majority of all members has caught up, gives a vote to each pending member in turn. The absent ones come
     * last and count as stale voters, so that every later commit needs a majority of all members.
     */
    private boolean appendPendingVote() {
        Membership membership = node.getMembership();
        if (!membership.hasPendingMembers()) {
            return false;
        }
        Set<NodeId> blockedNodes = listBlockedNodes();
        List<Member> currentMembers = membership.members().stream()
                .filter(member -> hasCaughtUp(member) && !blockedNodes.contains(member.id()))
                .toList();
        if (!Majority.isReached(currentMembers.size(), membership.members().size())) {
            return false;
        }
        Membership updated = membership.withMember(Stream.concat(currentMembers.stream(), membership.members().stream())
                .filter(Member::pending)
                .findFirst()
                .orElseThrow()
                .asVoter());
        if (!replicas.canReachVerifiedMajority(updated, blockedNodes)) {
            return false;
        }
        replicas.appendMembership(updated);
        return true;
    }

    private boolean hasCaughtUp(Member member) {
        NodeReport report = findValidReport(member);
        return report != null
                && report.trust() == TrustState.VERIFIED
                && !report.isAwaitingSnapshot()
                && node.log.getCommitIndex() - report.appliedIndex() <= node.settings.maxPromotionBacklog();
    }

    /** Returns null if the member is unreachable, or has lost state and does not know it yet. */
    private @Nullable NodeReport findValidReport(Member member) {
        if (member.id().equals(node.id)) {
            return node.createReport();
        }
        ReplicaRun run = replicas.findReachableRun(member.id());
        return run == null || run.isUndeclaredStale(member) ? null : run.getReport();
    }

    private void startChange(MembershipChange change) {
        Member member = node.getMembership().findMember(change.id());
        OperationResult immediateResult = switch (change) {
            case MembershipChange.AddNonVoter addition -> addNonVoter(addition, member);
            case MembershipChange.GrantVote(NodeId id) ->
                member == null ? OperationResult.ofRefusal("node " + id + " is not a member") : grantVote(member);
            case MembershipChange.Remove(NodeId id) ->
                member == null ? OperationResult.ofNoChange("node " + id + " is not a member") : removeMember(id);
        };
        if (immediateResult != null) {
            finishRequest(immediateResult);
        }
    }

    private @Nullable OperationResult addNonVoter(MembershipChange.AddNonVoter addition, @Nullable Member existing) {
        if (existing != null && existing.descriptor().equals(addition.descriptor())) {
            return OperationResult.ofNoChange("node " + addition.id() + " is already a member");
        }
        if (existing != null && !existing.pending()) {
            return OperationResult.ofRefusal(
                    "node " + addition.id() + " is already a member at another address; choose a new name");
        }
        if (existing == null && node.getMembership().members().size() >= Membership.MAX_MEMBER_COUNT) {
            return OperationResult.ofRefusal("a group has at most " + Membership.MAX_MEMBER_COUNT + " members");
        }
        // The incarnation supersedes any earlier member of the same name.
        long incarnation = node.log.getLastIndex() + 1;
        // Otherwise the replacement of all pending members would allow writes before their successors have the data.
        boolean pending = node.getMembership().hasPendingMembers();
        Member member = new Member(addition.id(), addition.descriptor(), false, incarnation, 0, pending);
        return appendChange(node.getMembership().withMember(member));
    }

    private @Nullable OperationResult grantVote(Member member) {
        if (member.voter()) {
            return OperationResult.ofNoChange("node " + member.id() + " already has a vote");
        }
        if (!hasCaughtUp(member)) {
            NodeReport report = findValidReport(member);
            return OperationResult.ofRefusal("node %s has not caught up: applied_index=%s, commit_index=%d"
                    .formatted(
                            member.id(),
                            report == null ? "unknown" : report.appliedIndex(),
                            node.log.getCommitIndex()));
        }
        return appendChange(node.getMembership().withMember(member.asVoter()));
    }

    private @Nullable OperationResult removeMember(NodeId id) {
        return id.equals(node.id)
                ? OperationResult.ofRefusal("node " + id + " is the primary; run 'quorate switchover' first")
                : appendChange(node.getMembership().withoutMember(id));
    }

    private @Nullable OperationResult appendChange(Membership updated) {
        if (!replicas.canReachVerifiedMajority(updated, Set.of())) {
            return OperationResult.ofRefusal(
                    "the change would leave the group without a reachable majority of verified nodes");
        }
        Set<NodeId> blockedNodes = listBlockedNodes();
        if (!replicas.canReachVerifiedMajority(updated, blockedNodes)) {
            return OperationResult.ofRefusal(
                    "after the change, a majority would need a node that lacks disk space, cannot sync its log or awaits a snapshot: nodes="
                            + blockedNodes.stream().map(NodeId::name).sorted().collect(Collectors.joining(",")));
        }
        requestIndex = replicas.appendMembership(updated);
        return null;
    }

    /** Returns the peers that may be reachable and verified, but cannot count toward a commit. */
    private Set<NodeId> listBlockedNodes() {
        Set<NodeId> blockedNodes = new HashSet<>(node.fullPeers);
        replicas.listStatuses().stream()
                .filter(ReplicaStatus::awaitingSnapshot)
                .forEach(status -> blockedNodes.add(status.id()));
        replicas.getStreams().stream()
                .filter(ReplicaStream::hasStalledLog)
                .forEach(stream -> blockedNodes.add(stream.getId()));
        return blockedNodes;
    }

    private void finishRequest(OperationResult result) {
        if (request != null) {
            request.callback().accept(result);
        }
        request = null;
        requestIndex = NOT_APPENDED;
    }
}
