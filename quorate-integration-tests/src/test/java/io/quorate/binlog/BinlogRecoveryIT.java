package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.Address;
import io.quorate.schema.value.GtidSet;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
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

    private String readGtids() throws SQLException {
        try (Connection connection = cluster.connectToPrimary("g1")) {
            return BinlogPosition.read(connection).gtids();
        }
    }
}
