package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RouterGroupsIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(3).withRouters(1);

    private static final String READ_COUNTER = "SELECT value FROM counters WHERE id = 1";
    private static final String COUNT_TABLES = "SELECT COUNT(*) FROM information_schema.TABLES";

    private final RouterClient router = new RouterClient(CLUSTER);

    @Test
    void requiresGroupInUserName() {
        assertSqlError(1045, () -> router.connectAs("admin")).hasMessageContaining("USER@GROUP");
    }

    @Test
    void keepsConnectionsWhenThePrimariesOfAllGroupsFailTogether() throws SQLException {
        try (Connection first = router.connectAs("admin@g1");
                Connection second = router.connectAs("admin@g2");
                Connection third = router.connectAs("admin@g3")) {
            List<Connection> connections = List.of(first, second, third);
            for (Connection connection : connections) {
                executeSql(
                        connection,
                        "CREATE DATABASE outage",
                        "USE outage",
                        "CREATE TABLE counters (id INT PRIMARY KEY, value INT NOT NULL)",
                        "INSERT INTO counters VALUES (1, 1)");
            }
            List<String> primaries =
                    Stream.of("g1", "g2", "g3").map(CLUSTER::waitForPrimary).toList();

            primaries.forEach(id -> CLUSTER.getProcess(id).pause());
            try {
                for (Connection connection : connections) {
                    executeSql(connection, "UPDATE counters SET value = value + 1");
                    assertThat(queryLong(connection, READ_COUNTER)).isEqualTo(2);
                }
            } finally {
                primaries.forEach(id -> CLUSTER.getProcess(id).resume());
            }
        }
    }

    @Test
    void refusesDirectReadsOnAnIsolatedReplicaAndMovesRoutedSessions() throws Exception {
        router.resetDatabase();
        GroupAdmin admin = CLUSTER.createAdmin(GROUP);
        String isolated = CLUSTER.listReplicas(GROUP).getFirst();
        List<String> peers =
                admin.listNodeIds().stream().filter(id -> !id.equals(isolated)).toList();
        List<Connection> routedReaders = new ArrayList<>();
        try (Connection direct = CLUSTER.connectToNode(isolated)) {
            while (routedReaders.size() < 12) {
                routedReaders.add(router.connectForReads());
            }
            admin.blockPeers(isolated, peers);
            // The group is idle, so the router sees no lag and leaves its sessions on the node until that refuses.
            Polling.waitUntil(isolated + " refuses reads", () -> {
                for (Connection reader : routedReaders) {
                    queryLong(reader, COUNT_TABLES);
                }
                return !isReadable(direct);
            });
            for (Connection reader : routedReaders) {
                assertThat(queryLong(reader, READ_COUNTER)).isZero();
            }

            admin.blockPeers(isolated, List.of());
            Polling.waitUntil(isolated + " serves reads", () -> isReadable(direct));
        } finally {
            admin.blockPeers(isolated, List.of());
            for (Connection reader : routedReaders) {
                reader.close();
            }
        }
    }

    private static boolean isReadable(Connection connection) {
        try {
            queryLong(connection, COUNT_TABLES);
            return true;
        } catch (SQLException e) {
            assertThat(e.getErrorCode()).isEqualTo(1290);
            return false;
        }
    }

    @Test
    void refusesOnlyGroupWithoutMajorityAndResumesOnSameConnection() throws Exception {
        router.resetDatabase();
        try (Connection connection = router.connectForWrites();
                Connection inTransaction = router.connectForWrites();
                Connection withoutAutocommit = router.connectForWrites()) {
            inTransaction.setAutoCommit(false);
            assertThat(queryLong(inTransaction, READ_COUNTER)).isZero();
            withoutAutocommit.setAutoCommit(false);
            String primary = CLUSTER.waitForPrimary(GROUP);
            Stream.concat(CLUSTER.listReplicas(GROUP).stream().limit(2), Stream.of(primary))
                    .forEach(id -> CLUSTER.getProcess(id).kill());
            try (Connection otherGroup = router.connectAs("admin@g2")) {
                executeSql(otherGroup, "CREATE DATABASE shop");
            }
            assertSqlError(1290, router::connectForWrites).hasMessageContaining("no majority, reachable=2/5");
            assertSqlError(1290, () -> executeSql(connection, "UPDATE counters SET value = value + 10"));
            assertSqlError(1290, () -> executeSql(inTransaction, "rollback"));
            assertSqlError(1290, () -> executeSql(withoutAutocommit, "/* pool */ SET autocommit=1"));

            CLUSTER.startProcess(primary);
            Polling.waitUntil("the router accepts writes", () -> {
                try {
                    executeSql(connection, "UPDATE counters SET value = value + 1");
                    return true;
                } catch (SQLException e) {
                    assertThat(e.getErrorCode()).isEqualTo(1290);
                    return false;
                }
            });
            assertThat(queryLong(connection, READ_COUNTER)).isEqualTo(1);
            assertThat(inTransaction.isValid(10)).isFalse();
            assertThat(withoutAutocommit.isValid(10)).isFalse();
        }
    }
}
