package io.quorate.workload.group;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.workload.table.TableLayout;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The operator commands that workloads send to one group. Thread-safe. */
public record GroupAdmin(ClusterClient client, GroupConfig config) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(5);

    /** Runs a command that a fault may cause to fail, and returns whether it reported success. */
    public static boolean tryCommand(Runnable command) {
        try {
            command.run();
            return true;
        } catch (OperationException e) {
            return false;
        }
    }

    public GroupView readGroup() {
        return client.readGroup(config);
    }

    public String waitForPrimary() {
        return client.waitForPrimary(config, Deadline.after(TIMEOUT)).id();
    }

    public long readEpoch() {
        return readGroup()
                .findEpoch()
                .orElseThrow(() ->
                        OperationException.ofFailure("no node of group %s is reachable".formatted(config.name())));
    }

    /** Returns the node's metrics, or nothing if it does not answer. */
    public Optional<MetricValues> findMetrics(String nodeId) {
        try {
            return Optional.of(MetricValues.parseMetrics(
                    client.getAdminClient().scrapeMetrics(getNode(nodeId).httpAddress(), METRICS_TIMEOUT)));
        } catch (OperationException e) {
            return Optional.empty();
        }
    }

    /** Returns nothing if the node does not answer, or its release traces no writes. */
    public Optional<NodeApi.WritePhases> findWritePhases(String nodeId) {
        try {
            return Optional.of(client.getAdminClient()
                    .call(getNode(nodeId).httpAddress(), NodeApi.WRITE_PHASES, Empty.INSTANCE, METRICS_TIMEOUT));
        } catch (OperationException e) {
            return Optional.empty();
        }
    }

    public NodeConfig getNode(String nodeId) {
        return config.nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    public List<String> listNodeIds() {
        return config.nodes().stream().map(NodeConfig::id).toList();
    }

    /** Makes {@code successor} the primary; with null, the primary chooses. */
    public void switchOver(@Nullable String successor) {
        client.callPrimary(
                config,
                NodeApi.SWITCHOVER,
                new NodeApi.SwitchoverRequest(null, successor, TIMEOUT.toMillis()),
                TIMEOUT);
    }

    public void requestFailover(String nodeId) {
        callNode(nodeId, NodeApi.FAILOVER, new NodeApi.FailoverRequest(TIMEOUT.toMillis()));
    }

    public void delayApply(String nodeId, Duration delay) {
        callNode(nodeId, NodeApi.DELAY_APPLY, new NodeApi.DelayApplyRequest(delay.toMillis()));
    }

    /** Overrides the size of the log that the node keeps for absent members; 0 restores its budget. */
    public void limitRetention(String nodeId, long bytes) {
        callNode(nodeId, NodeApi.LIMIT_RETENTION, new NodeApi.LimitRetentionRequest(bytes));
    }

    /** Limits the space for the node's builds. A negative value deletes unfinished ones; {@code Long.MAX_VALUE} clears the fault. */
    public void limitDisk(String nodeId, long availableBytes) {
        callNode(nodeId, NodeApi.LIMIT_DISK, new NodeApi.LimitDiskRequest(availableBytes));
    }

    /** Stops the node's flushes and compactions, or slows them if {@code isIntermittent}. Zero clears the fault. */
    public void stallTableFiles(String nodeId, Duration duration, boolean isIntermittent) {
        callNode(
                nodeId,
                NodeApi.STALL_TABLE_FILES,
                new NodeApi.StallTableFilesRequest(duration.toMillis(), isIntermittent));
    }

    /** Makes the node reset its connections from routers, and returns their number. */
    public int resetRouterConnections(String nodeId) {
        return client.getAdminClient()
                .call(getNode(nodeId).httpAddress(), NodeApi.RESET_ROUTER_CONNECTIONS, Empty.INSTANCE, TIMEOUT)
                .connectionCount();
    }

    /** Makes the node discard the messages of exactly {@code peers}. */
    public void blockPeers(String nodeId, List<String> peers) {
        blockPeers(nodeId, peers, 0);
    }

    /** Like {@link #blockPeers(String, List)}, but messages below {@code minMessageBytes} pass. */
    void blockPeers(String nodeId, List<String> peers, int minMessageBytes) {
        callNode(nodeId, NodeApi.BLOCK_PEERS, new NodeApi.BlockPeersRequest(peers, minMessageBytes));
    }

    /** Starts a migration whose cut-over waits for the control {@code COMPLETE}. */
    public GroupMigration startPostponedMigration(String id, String statement, long maxRowsPerSecond) {
        return startMigration(new MigrationRequest(
                id, TableLayout.DATABASE, statement, true, maxRowsPerSecond, MigrationRequest.OnConflict.ROLLBACK));
    }

    public GroupMigration startMigration(MigrationRequest request) {
        return client.callPrimary(config, MigrationApi.START, request, TIMEOUT);
    }

    /** Returns the report of a dry run of {@code statement}, which scans the table. */
    public DryRunReport runDryRun(String statement, Duration timeout) {
        MigrationRequest request = new MigrationRequest(
                "dry-run", TableLayout.DATABASE, statement, false, 0, MigrationRequest.OnConflict.ROLLBACK);
        return client.callPrimary(config, MigrationApi.DRY_RUN, request, timeout);
    }

    public GroupMigration readMigration(String id) {
        return client.callPrimary(config, MigrationApi.SHOW, new MigrationApi.ShowRequest(id), TIMEOUT);
    }

    public GroupMigration controlMigration(String id, MigrationApi.Action action) {
        return controlMigration(new MigrationApi.ControlRequest(id, action, 0));
    }

    public GroupMigration controlMigration(MigrationApi.ControlRequest request) {
        return client.callPrimary(config, MigrationApi.CONTROL, request, TIMEOUT);
    }

    public int countMigrations() {
        return client.callPrimary(config, MigrationApi.LIST, Empty.INSTANCE, TIMEOUT)
                .migrations()
                .size();
    }

    /** Returns the group's most recent migration, or nothing if there is none or no primary answers. */
    public Optional<GroupMigration> findLatestMigration() {
        try {
            return client
                    .callPrimary(
                            config, MigrationApi.LIST, Empty.INSTANCE, ClusterClient.STATUS_TIMEOUT.multipliedBy(5))
                    .migrations()
                    .reversed()
                    .stream()
                    .findFirst();
        } catch (OperationException e) {
            return Optional.empty();
        }
    }

    private <Q> void callNode(String nodeId, Endpoint<Q, ?> endpoint, Q request) {
        client.getAdminClient().call(getNode(nodeId).httpAddress(), endpoint, request, TIMEOUT);
    }
}
