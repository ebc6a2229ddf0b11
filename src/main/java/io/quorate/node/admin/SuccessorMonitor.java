package io.quorate.node.admin;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.PeriodicTask;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.ReportedIdentity;
import io.quorate.cluster.security.Credentials;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Retires this node if a node of the cluster file is the primary of a recovery or restore that {@link ReportedIdentity
 * outranks} its group. The two may share no member, so no peer message would reveal it. The monitor only reads
 * statuses, so it cannot retire another node.
 */
public final class SuccessorMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration EVENTS_TIMEOUT = Duration.ofSeconds(2);
    private static final long FIRST_CHECK_TIMEOUT_SECONDS = 5;

    private final GroupConfig group;
    private final Credentials credentials;
    private final AdminService.Dependencies node;
    private final StatusReader statusReader;
    private long usedEpochRange;
    private @Nullable ClusterClient client;

    private SuccessorMonitor(
            GroupConfig group, Credentials credentials, AdminService.Dependencies node, long initialEpoch) {
        this.group = group;
        this.credentials = credentials;
        this.node = node;
        statusReader = new StatusReader(node);
        usedEpochRange = computeEpochRange(initialEpoch);
    }

    /**
     * Returns after the first check, so that a replaced node retires before it accepts clients.
     *
     * @param initialEpoch the epoch that this process found on its disk
     */
    public static PeriodicTask start(
            GroupConfig group, Credentials credentials, AdminService.Dependencies node, long initialEpoch) {
        SuccessorMonitor monitor = new SuccessorMonitor(group, credentials, node, initialEpoch);
        CompletableFuture<@Nullable Void> firstCheck = new CompletableFuture<>();
        PeriodicTask task = PeriodicTask.start("check for a successor group", POLL_INTERVAL, () -> {
            try {
                monitor.runCheck();
            } finally {
                firstCheck.complete(null);
            }
        });
        firstCheck
                .completeOnTimeout(null, FIRST_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        return task;
    }

    private void runCheck() {
        ReplicationStatus replication = node.replica().fetchStatus().join();
        long epochRange = computeEpochRange(replication.roleState().epoch());
        if (epochRange > usedEpochRange) {
            usedEpochRange = epochRange;
            node.usageMarker().recordUse();
        }
        if (mayMissSuccessor(replication.membership(), epochRange)) {
            retireIfOutranked(replication);
            node.usageMarker().saveUseTime();
        } else if (client != null) {
            client.close();
            client = null;
        }
    }

    private boolean mayMissSuccessor(Membership membership, long epochRange) {
        int memberCount = membership.members().size();
        return memberCount > 0
                && (epochRange > 0 || 2 * memberCount < group.nodes().size())
                && group.nodes().stream().anyMatch(other -> membership.findMember(new NodeId(other.id())) == null);
    }

    private void retireIfOutranked(ReplicationStatus replication) {
        if (client == null) {
            client = new ClusterClient(credentials);
        }
        AdminClient adminClient = client.getAdminClient();
        List<GroupMember> others = Stream.concat(
                        group.nodes().stream().map(GroupMember::fromConfig),
                        replication.membership().members().stream().map(StatusReader::describeMember))
                .filter(other -> !other.id().equals(node.config().id()))
                .toList();
        List<NodeStatus> statuses = new ArrayList<>(client.readStatuses(others));
        NodeStatus ownStatus = statusReader.readStatus();
        statuses.add(ownStatus);
        NodeStatus primary = ReportedIdentity.findOutrankingPrimary(
                        ownStatus, statuses, status -> readEvents(adminClient, others, status.id()))
                .orElse(null);
        if (primary != null) {
            node.replica()
                    .retireFromGroup(replication.groupId(), new NodeId(primary.id()))
                    .join();
        }
    }

    /** Throws if the node does not answer, which leaves the decision to the next check. */
    private List<GroupEvent> readEvents(AdminClient adminClient, List<GroupMember> others, String nodeId) {
        if (nodeId.equals(node.config().id())) {
            return node.events().get();
        }
        return others.stream()
                .filter(other -> other.id().equals(nodeId))
                .findFirst()
                .map(other -> adminClient
                        .call(other.httpAddress(), NodeApi.EVENTS, Empty.INSTANCE, EVENTS_TIMEOUT)
                        .events())
                .orElse(List.of());
    }
}
