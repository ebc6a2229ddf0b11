package io.quorate.router;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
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

        ClusterFixture.waitUntil("the router serves g2", () -> {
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
        boolean isServed = isServedWithinTimeout("admin@g1");
        ExpectedFailure.assertStillFails(
                "bug-moved-node-redirects-router", () -> assertThat(isServed).isFalse());
    }

    private boolean isServedWithinTimeout(String user) {
        Deadline deadline = Deadline.after(ClusterFixture.TIMEOUT);
        while (!deadline.isExpired()) {
            try (Connection _ = router.connectAs(user)) {
                return true;
            } catch (SQLException e) {
                assertThat(e.getErrorCode()).isEqualTo(1290);
                deadline.sleepAtMost(Duration.ofMillis(100));
            }
        }
        return false;
    }
}
