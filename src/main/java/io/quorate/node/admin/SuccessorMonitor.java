package io.quorate.node.admin;

import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.PeriodicTask;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a later recovery or restore among the nodes of the cluster file, while this node's group has fewer than half
 * of them. Such a successor may share no member with the group, so no peer message would reveal it. The monitor only
 * reads statuses, so it cannot retire another node.
 */
public final class SuccessorMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final long FIRST_CHECK_TIMEOUT_SECONDS = 5;

    private final GroupConfig group;
    private final Credentials credentials;
    private final Replica replica;
    private @Nullable ClusterClient client;

    private SuccessorMonitor(GroupConfig group, Credentials credentials, Replica replica) {
        this.group = group;
        this.credentials = credentials;
        this.replica = replica;
    }

    /** Returns after the first check, so that a replaced node retires before it accepts clients. */
    public static PeriodicTask start(GroupConfig group, Credentials credentials, Replica replica) {
        SuccessorMonitor monitor = new SuccessorMonitor(group, credentials, replica);
        CompletableFuture<@Nullable Void> firstCheck = new CompletableFuture<>();
        PeriodicTask task = PeriodicTask.start("check for a successor group", POLL_INTERVAL, () -> {
            try {
                monitor.checkForSuccessor();
            } finally {
                firstCheck.complete(null);
            }
        });
        firstCheck
                .completeOnTimeout(null, FIRST_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        return task;
    }

    private void checkForSuccessor() {
        int memberCount = replica.fetchStatus().join().membership().members().size();
        if (memberCount == 0 || 2 * memberCount >= group.nodes().size()) {
            if (client != null) {
                client.close();
                client = null;
            }
            return;
        }
        if (client == null) {
            client = new ClusterClient(credentials);
        }
        GroupView view = client.readGroup(group);
        NodeStatus primary = view.findPrimaryStatus().orElse(null);
        if (primary != null && primary.groupId() != null && primary.group().equals(group.name())) {
            replica.recordObservedPrimary(
                            new NodeId(primary.id()),
                            HexFormat.fromHexDigitsToLong(primary.groupId()),
                            primary.epoch(),
                            view.listVoters().size())
                    .join();
        }
    }
}
