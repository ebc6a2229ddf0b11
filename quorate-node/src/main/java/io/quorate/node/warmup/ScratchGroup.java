package io.quorate.node.warmup;

import static java.util.Objects.requireNonNull;

import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.MessageCodec;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs switchovers and failovers among three members in memory, in simulated time. A node's first promotion would otherwise load
 * and link that code while writes wait (journal/failover-tail.md).
 */
final class ScratchGroup {
    private static final List<NodeId> IDS = List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));
    private static final int WRITES_PER_EPOCH = 300;
    private static final int PROMOTION_TIMEOUT_MILLIS = 10_000;

    private record Delivery(NodeId sender, NodeId recipient, ByteBuffer bytes) {}

    private final Map<NodeId, ScratchMember> members = new TreeMap<>();
    private final Queue<Delivery> deliveries = new ArrayDeque<>();
    private @Nullable NodeId isolatedId;
    private long nowMillis;

    private ScratchGroup() {
        SplittableRandom random = new SplittableRandom(0);
        for (NodeId id : IDS) {
            members.put(
                    id, new ScratchMember(id, (recipient, envelope) -> sendMessage(id, recipient, envelope), random));
        }
    }

    /** Runs a switchover and a failover in each of {@code roundCount} rounds, and returns the last epoch. */
    static long runPromotions(int roundCount) {
        ScratchGroup group = new ScratchGroup();
        group.getProtocol(IDS.getFirst())
                .createGroup(IDS.stream().collect(Collectors.toMap(id -> id, NodeId::name)), _ -> {});
        RoleState primary = group.runEpochAfter(0);
        for (int round = 0; round < roundCount; round++) {
            primary = group.runFailover(group.runSwitchover(primary));
        }
        return primary.epoch();
    }

    private RoleState runSwitchover(RoleState primary) {
        getProtocol(requireNonNull(primary.primary())).requestSwitchover(primary.epoch(), null, _ -> {});
        return runEpochAfter(primary.epoch());
    }

    private RoleState runFailover(RoleState primary) {
        NodeId failedId = requireNonNull(primary.primary());
        isolatedId = failedId;
        IDS.stream()
                .filter(id -> !id.equals(failedId))
                .forEach(id -> getProtocol(id).onPeerDown(failedId));
        return runEpochAfter(primary.epoch());
    }

    /** Waits for the next primary, ends any isolation, commits writes, and returns that primary's state. */
    private RoleState runEpochAfter(long previousEpoch) {
        RoleState primary = waitForPrimary(previousEpoch);
        isolatedId = null;
        ReplicationProtocol protocol = getProtocol(requireNonNull(primary.primary()));
        for (int count = 0; count < WRITES_PER_EPOCH; count++) {
            protocol.submit(primary.epoch(), new byte[1]);
            protocol.requestReadConfirmation(primary.epoch());
            runStep();
        }
        return primary;
    }

    private RoleState waitForPrimary(long previousEpoch) {
        for (int count = 0; count < PROMOTION_TIMEOUT_MILLIS; count++) {
            runStep();
            for (ScratchMember member : members.values()) {
                RoleState state = member.getRoleState();
                if (state.role() == Role.PRIMARY && state.epoch() > previousEpoch) {
                    return state;
                }
            }
        }
        throw new IllegalStateException("the scratch group has no primary after epoch=" + previousEpoch);
    }

    private void runStep() {
        for (int remaining = deliveries.size(); remaining > 0; remaining--) {
            Delivery delivery = deliveries.remove();
            if (!delivery.sender().equals(isolatedId) && !delivery.recipient().equals(isolatedId)) {
                getProtocol(delivery.recipient()).onMessage(delivery.sender(), MessageCodec.decode(delivery.bytes()));
            }
        }
        nowMillis++;
        members.values().forEach(member -> member.poll(nowMillis));
    }

    private void sendMessage(NodeId sender, NodeId recipient, Envelope envelope) {
        ByteBuffer bytes = ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope));
        MessageCodec.encode(envelope, bytes);
        deliveries.add(new Delivery(sender, recipient, bytes.rewind()));
    }

    private ReplicationProtocol getProtocol(NodeId id) {
        return requireNonNull(members.get(id)).getProtocol();
    }
}
