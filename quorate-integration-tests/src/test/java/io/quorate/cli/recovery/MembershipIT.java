package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MembershipIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    private Connection connectToRouter() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + cluster.getConfig().getRouter(null).writeAddress() + "/",
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword());
    }

    @Test
    void replacesRunningPrimaryUnderWritesWhileNodesAndRouterKeepTheOldClusterFile() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        String oldId = cluster.waitForPrimary(GROUP);
        NodeConfig oldNode = cluster.getConfig().getNode(oldId);
        assertThat(cluster.runCommand("node", "replace", oldId)
                        .assertExitCode(3)
                        .stderr())
                .contains("has no replacement");
        cluster.replaceNodeConfig(oldId, "g1-n6");
        assertThat(cluster.runCommand("node", "replace", oldId)
                        .assertExitCode(3)
                        .stderr())
                .contains("quorate node run g1-n6");
        cluster.startProcess("g1-n6");

        try (Connection connection = connectToRouter();
                Statement statement = connection.createStatement()) {
            CompletableFuture<CommandResult> replacement = CompletableFuture.supplyAsync(
                    () -> cluster.runCommand("node", "replace", oldId, "--timeout=2m"), Thread::startVirtualThread);
            while (!replacement.isDone()) {
                statement.execute(table.createInsert(1));
            }
            replacement.join().assertExitCode(0);
            assertThat(table.listVoterIds()).hasSize(5).contains("g1-n6").doesNotContain(oldId);
            table.waitForReadRefusal(oldNode, "was removed from its group");

            cluster.runCommand("switchover", GROUP, "--to=g1-n6", "--yes").assertExitCode(0);
            statement.execute(table.createInsert(1));
        }
        table.assertCompleteOnEveryMember();
    }

    @Test
    void removedNodeRefusesReadsAlthoughItReachesNoPeer() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        NodeConfig node =
                cluster.getConfig().getNode(cluster.listReplicas(GROUP).getFirst());
        List<String> peers = table.listVoterIds().stream()
                .filter(id -> !id.equals(node.id()))
                .toList();
        cluster.getCluster()
                .getClient()
                .getAdminClient()
                .call(
                        node.httpAddress(),
                        NodeApi.BLOCK_PEERS,
                        new NodeApi.BlockPeersRequest(peers, 0),
                        Polling.TIMEOUT);

        cluster.runCommand("node", "remove", node.id(), "--yes").assertExitCode(0);

        table.waitForReadRefusal(node, "was removed from its group");
    }

    @Test
    void movesDeadNodeToNewAddressAndRefusesRemovalThatCostsTheMajority() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        List<String> replicas = cluster.listReplicas(GROUP);
        String movedId = replicas.getFirst();
        cluster.getProcess(movedId).kill();
        cluster.replaceNodeConfig(movedId, movedId);
        cluster.startProcess(movedId);

        cluster.runCommand("node", "replace", movedId, "--timeout=2m").assertExitCode(0);

        assertThat(cluster.readGroup(GROUP).findNode(movedId).orElseThrow().member())
                .isEqualTo(GroupMember.fromConfig(cluster.getConfig().getNode(movedId)));
        table.assertCompleteOnEveryMember();

        cluster.getProcess(replicas.get(1)).kill();
        cluster.getProcess(replicas.get(2)).kill();
        table.insertRows(1);
        assertThat(cluster.runCommand("node", "remove", movedId, "--yes")
                        .assertExitCode(3)
                        .stderr())
                .contains("without a reachable majority");
        cluster.runCommand("node", "remove", replicas.get(1), "--yes").assertExitCode(0);
        assertThat(table.listVoterIds()).hasSize(4).doesNotContain(replicas.get(1));
    }
}
