package io.quorate.node.admin;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.node.backup.SuccessionClock;
import io.quorate.node.check.CheckService;
import io.quorate.node.replica.Replica;
import io.quorate.node.snapshot.SnapshotServer;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.NodeId;
import io.quorate.replication.RecoveryRequest;
import io.quorate.replication.Role;
import io.quorate.store.GroupVersion;
import io.quorate.store.payload.Ancestor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Serves the {@link RecoveryApi}. */
public final class RecoveryEndpoints {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private RecoveryEndpoints() {}

    public static void registerRoutes(
            HttpRoutes routes, GroupConfig group, Replica replica, SnapshotServer snapshots, CheckService checks) {
        routes.addAction(RecoveryApi.CHANGE_MEMBERSHIP, request -> changeMembership(replica, request));
        routes.addAction(RecoveryApi.RECOVER_GROUP, request -> {
            Map<NodeId, String> descriptors = new HashMap<>();
            Objects.requireNonNullElseGet(
                            request.members(),
                            () -> group.nodes().stream()
                                    .map(GroupMember::fromConfig)
                                    .toList())
                    .forEach(member -> descriptors.put(new NodeId(member.id()), encodeValidDescriptor(member)));
            checks.runRecovery(() -> GroupOperations.waitForSuccess(
                    "recovery",
                    replica.recoverGroup(new RecoveryRequest(
                            SuccessionClock.waitForNextSecond(), descriptors, RecoveryEndpoints::encodeLineageEntries)),
                    Deadline.after(TIMEOUT)));
        });
        routes.addAction(
                RecoveryApi.RECORD_REMOVAL,
                _ -> GroupOperations.waitForSuccess("the removal", replica.recordRemoval(), Deadline.after(TIMEOUT)));
        routes.addEndpoint(
                RecoveryApi.TRANSFER_SNAPSHOT,
                request -> new RecoveryApi.TransferMessage(
                        request.transferId(),
                        snapshots
                                .submitRequest(new NodeId("backup " + request.transferId()), request.payload())
                                .join()));
    }

    /** The recovering node is the only voter, so it need not ask which version the others support. */
    private static List<byte[]> encodeLineageEntries(long groupId, long lastIndex) {
        return List.of(GroupVersion.V4.encodeEntry(), new Ancestor(groupId, lastIndex).encodeEntry());
    }

    private static void changeMembership(Replica replica, RecoveryApi.MembershipRequest request) {
        if (replica.getRoleState().role() != Role.PRIMARY) {
            throw new OperationException(
                    OperationException.Kind.NOT_PRIMARY, "node " + replica.getNodeId() + " is not the primary");
        }
        NodeId id = new NodeId(request.member().id());
        MembershipChange change = switch (request.action()) {
            case ADD_NON_VOTER -> new MembershipChange.AddNonVoter(id, encodeValidDescriptor(request.member()));
            case GRANT_VOTE -> new MembershipChange.GrantVote(id);
            case REMOVE -> new MembershipChange.Remove(id);
        };
        GroupOperations.waitForSuccess(
                "the membership change", replica.changeMembership(change), Deadline.after(TIMEOUT));
    }

    /** Every node decodes a committed descriptor, so an invalid one must not reach the log. */
    private static String encodeValidDescriptor(GroupMember member) {
        try {
            String descriptor = member.encodeDescriptor();
            GroupMember.decodeDescriptor(Names.validateName(member.id()), descriptor, false);
            Names.validateName(member.zone());
            return descriptor;
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid member: " + e.getMessage());
        }
    }
}
