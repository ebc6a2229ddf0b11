package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.schema.value.GtidSet;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A recovery gives the group a new GTID source, and discards the transactions that the surviving node lacks. */
class BinlogRecoveryIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3);

    @Test
    void continuesAClientThatHasNoDiscardedTransaction() throws Exception {
        String survivor = cluster.listReplicas("g1").getFirst();
        cluster.executeSql("g1", "CREATE DATABASE earlier");
        String keptGtids = readGtids();
        cluster.executeSql("g1", "CREATE DATABASE kept");
        try (Connection connection = cluster.connectToNode(survivor)) {
            Polling.waitUntil(
                    "the survivor is current",
                    () -> queryColumn(connection, "SHOW DATABASES").contains("kept"));
        }
        cluster.getProcess(survivor).stop();
        cluster.executeSql("g1", "CREATE DATABASE discarded");
        String discardedGtids = readGtids();
        cluster.getConfig()
                .listNodes()
                .forEach(node -> cluster.getProcess(node.id()).kill());
        cluster.startProcess(survivor);
        cluster.runJsonCommand("group", "recover", "g1", "--from", survivor, "--accept-data-loss", "--single-copy");
        cluster.executeSql("g1", "CREATE DATABASE later");

        Address address = cluster.getConfig().getNode(survivor).sqlAddress();
        assertThat(GtidSet.parse(readGtids()).listSources()).hasSize(2);
        assertThat(new EventReader(cluster, address)
                        .requestGtids(keptGtids, true)
                        .readTransactions())
                .filteredOn(event -> event.containsText("CREATE DATABASE"))
                .satisfiesExactly(
                        event -> assertThat(event.containsText("kept")).isTrue(),
                        event -> assertThat(event.containsText("later")).isTrue());
        assertThatThrownBy(new EventReader(cluster, address).requestGtids(discardedGtids, true)::readTransactions)
                .hasMessageContaining("has discarded");
    }

    @Test
    void givesUncommittedEntriesTheNewSourceAndKeepsCommittedGtidsAcrossACrash() throws Exception {
        cluster.executeSql("g1", "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
        String survivor = cluster.waitForPrimary("g1");
        List<String> replicas = cluster.listReplicas("g1");
        String committedGtids;
        try (Connection connection = cluster.connectToNode(survivor)) {
            committedGtids = BinlogPosition.read(connection).gtids();
            replicas.forEach(id -> cluster.getProcess(id).pause());
            assertThatThrownBy(() -> executeSql(connection, "INSERT INTO shop.orders VALUES (1)"))
                    .isInstanceOf(SQLException.class);
        }
        NodeStatus status = cluster.getCluster()
                .getClient()
                .getAdminClient()
                .findStatus(cluster.getConfig().getNode(survivor).httpAddress(), Polling.TIMEOUT)
                .orElseThrow();
        cluster.getConfig()
                .listNodes()
                .forEach(node -> cluster.getProcess(node.id()).kill());
        cluster.startProcess(survivor);
        cluster.runJsonCommand("group", "recover", "g1", "--from", survivor, "--accept-data-loss", "--single-copy");

        GtidSet recovered = GtidSet.parse(readGtids());
        UUID oldSource = GtidSet.parse(committedGtids).listSources().getFirst();
        assertThat(GtidSet.parse(committedGtids).subtract(recovered)).hasToString("");
        assertThat(recovered.getIntervals(oldSource)).isEqualTo(Map.of(1L, status.commitIndex()));
    }

    private String readGtids() throws SQLException {
        try (Connection connection = cluster.connectToPrimary("g1")) {
            return BinlogPosition.read(connection).gtids();
        }
    }
}
