package io.quorate.router;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cluster file lists a node under one group while the node is a member of another. */
class MovedNodeIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(2).withRouters(1);

    private final RouterClient router = new RouterClient(cluster);

    @Test
    void followsNoMembershipOfAnotherGroup() throws SQLException {
        cluster.executeSql("g2", "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
        List<NodeConfig> nodes = new ArrayList<>(cluster.getConfig().listNodes());
        nodes.subList(0, 5).forEach(node -> cluster.getProcess(node.id()).kill());
        cluster.getProcess("r1").kill();

        // The only node of g1 that answers is a member of g2.
        Collections.swap(nodes, 4, 9);
        cluster.replaceGroups(
                List.of(new GroupConfig("g1", nodes.subList(0, 5)), new GroupConfig("g2", nodes.subList(5, 10))));
        cluster.startProcess("r1");

        Polling.waitUntil("the router serves g2", () -> {
            try (Connection connection = router.connectAs("admin@g2")) {
                return queryLong(connection, "SELECT COUNT(*) FROM shop.orders") == 0;
            } catch (SQLException e) {
                assertThat(e.getErrorCode()).isEqualTo(1290);
                return false;
            }
        });
        assertSqlError(1290, () -> router.connectAs("admin@g1").close());
        assertThat(cluster.readGroup("g1").listStatuses()).isEmpty();
    }

    @Test
    void followsNoMembershipOfUnlistedGroup() {
        List<NodeConfig> nodes = new ArrayList<>(cluster.getConfig().listNodes());
        nodes.subList(0, 5).forEach(node -> cluster.getProcess(node.id()).kill());
        cluster.getProcess("r1").kill();

        Collections.swap(nodes, 4, 9);
        cluster.replaceGroups(List.of(new GroupConfig("g1", nodes.subList(0, 5))));
        cluster.startProcess("r1");

        assertThat(cluster.readGroup("g1").listStatuses()).isEmpty();
        assertSqlError(1290, () -> router.connectAs("admin@g1").close());
    }

    @Test
    void servesGroupWhoseMembersTheFileListsElsewhereBeforeTheirMove() throws SQLException {
        cluster.executeSql("g1", "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
        List<NodeConfig> nodes = cluster.getConfig().listNodes();
        cluster.getProcess("r1").kill();

        cluster.replaceGroups(
                List.of(new GroupConfig("g1", nodes.subList(0, 2)), new GroupConfig("g2", nodes.subList(2, 10))));
        cluster.startProcess("r1");

        assertThat(cluster.readGroup("g1").listStatuses()).hasSize(5);
        try (Connection connection = router.connectAs("admin@g1")) {
            assertThat(queryLong(connection, "SELECT COUNT(*) FROM shop.orders"))
                    .isZero();
        }
    }

    @Test
    void refusesNodeThatMovesWithItsData() throws SQLException {
        cluster.executeSql("g2", "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
        List<NodeConfig> nodes = cluster.getConfig().listNodes();
        String movedId = nodes.get(4).id();
        cluster.getProcess("r1").kill();
        cluster.getProcess(movedId).kill();

        cluster.replaceGroups(
                List.of(new GroupConfig("g1", nodes.subList(0, 4)), new GroupConfig("g2", nodes.subList(4, 10))));
        cluster.startProcess(movedId);
        cluster.startProcess("r1");

        assertThatThrownBy(() -> cluster.connectToNode(movedId).close())
                .hasMessageContaining("holds the data of group g1, but the cluster file lists it under group g2");
        assertThat(cluster.readGroup("g2").isHealthy()).isTrue();
        try (Connection connection = router.connectAs("admin@g2")) {
            assertThat(queryLong(connection, "SELECT COUNT(*) FROM shop.orders"))
                    .isZero();
        }
    }
}
