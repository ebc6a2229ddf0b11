package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.CreateGroup;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the nonce of every founding member, and creates the group if all of them are empty. */
final class GroupCreation {
    private final NodeContext node;
    private final Map<NodeId, String> descriptors;
    private final Consumer<OperationResult> callback;
    private final Map<NodeId, Member> founders = new TreeMap<>();
    private final long token;
    private final long deadlineMillis;
    private long nextProbeMillis;
    private @Nullable NodeId nonEmptyNode;

    GroupCreation(NodeContext node, Map<NodeId, String> descriptors, Consumer<OperationResult> callback) {
        this.node = node;
        this.descriptors = new TreeMap<>(descriptors);
        this.callback = callback;
        token = node.random.nextLong();
        deadlineMillis = node.nowMillis + 2L * node.settings.stallTimeoutMillis();
        addFounder(node.id, node.trust.getNonce());
    }

    /** Joins the group if this node has been empty ever since it reported the nonce in {@code membership}. */
    static void joinGroup(NodeContext node, long groupId, Membership membership) {
        Member member = membership.findMember(node.id);
        if (node.getGroupId() == DurableState.NO_GROUP && member != null && member.nonce() == node.trust.getNonce()) {
            LogBase base = new LogBase(LogPosition.ORIGIN, membership);
            node.log.saveState(new DurableState(groupId, 0, TrustState.VERIFIED, 0, base, 0));
            node.log.getOutline().reset(base);
        }
    }

    void onReply(NodeId sender, long groupId, ProbeReply reply) {
        if (reply.token() == token && groupId == DurableState.NO_GROUP) {
            addFounder(sender, reply.report().nonce());
        } else if (reply.token() == token) {
            nonEmptyNode = sender;
        }
    }

    private void addFounder(NodeId id, long nonce) {
        String descriptor = descriptors.get(id);
        if (descriptor != null) {
            founders.put(id, new Member(id, descriptor, true, 0, nonce));
        }
    }

    /** Returns true once the request is answered, or handed to {@code waiters} to await the first primary. */
    boolean poll(PromotionWaiters waiters) {
        List<NodeId> missing = descriptors.keySet().stream()
                .filter(id -> !founders.containsKey(id))
                .toList();
        if (node.getGroupId() != DurableState.NO_GROUP) {
            callback.accept(OperationResult.ofNoChange("the group already exists"));
        } else if (nonEmptyNode != null) {
            callback.accept(
                    OperationResult.ofRefusal("cannot create the group: node " + nonEmptyNode + " is not empty"));
        } else if (missing.isEmpty()) {
            createGroup();
            waiters.waitForPrimary(0, null, callback);
        } else if (node.nowMillis >= deadlineMillis) {
            callback.accept(OperationResult.ofRefusal(
                    "cannot create the group: no reply from " + missing + "; start every node first"));
        } else {
            if (node.nowMillis >= nextProbeMillis) {
                nextProbeMillis = node.nowMillis + node.settings.heartbeatIntervalMillis();
                missing.forEach(id -> node.send(id, new Probe(token)));
            }
            return false;
        }
        return true;
    }

    private void createGroup() {
        Membership membership = new Membership(List.copyOf(founders.values()));
        // The identity depends only on the nonces, so concurrent requests create the same group.
        long groupId = founders.values().stream().mapToLong(Member::nonce).sum() | 1;
        joinGroup(node, groupId, membership);
        node.sendToOtherVoters(new CreateGroup(membership));
    }
}
