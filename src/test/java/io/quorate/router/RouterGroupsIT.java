package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RouterGroupsIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(2).withRouters(1);

    private static final String READ_COUNTER = "SELECT value FROM counters WHERE id = 1";

    private final RouterClient router = new RouterClient(CLUSTER);

    private static Connection connectAs(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + CLUSTER.getConfig().getRouter(null).writeAddress(),
                user,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }

    @Test
    void requiresGroupInUserName() {
        assertSqlError(1045, () -> connectAs("admin")).hasMessageContaining("USER@GROUP");
    }

    @Test
    void refusesOnlyGroupWithoutMajorityAndResumesOnSameConnection() throws Exception {
        router.resetDatabase();
        try (Connection connection = router.connectForWrites()) {
            String primary = CLUSTER.waitForPrimary(GROUP);
            Stream.concat(CLUSTER.listReplicas(GROUP).stream().limit(2), Stream.of(primary))
                    .forEach(id -> CLUSTER.getProcess(id).kill());
            try (Connection otherGroup = connectAs("admin@g2")) {
                executeSql(otherGroup, "CREATE DATABASE shop");
            }
            assertSqlError(1290, router::connectForWrites).hasMessageContaining("no majority, reachable=2/5");
            assertSqlError(1290, () -> executeSql(connection, "UPDATE counters SET value = value + 10"));

            CLUSTER.startProcess(primary);
            ClusterFixture.waitUntil("the router accepts writes", () -> {
                try {
                    executeSql(connection, "UPDATE counters SET value = value + 1");
                    return true;
                } catch (SQLException e) {
                    assertThat(e.getErrorCode()).isEqualTo(1290);
                    return false;
                }
            });
            assertThat(queryLong(connection, READ_COUNTER)).isEqualTo(1);
        }
    }
}
