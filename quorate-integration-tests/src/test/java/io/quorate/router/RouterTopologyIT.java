package io.quorate.router;

import static io.quorate.router.RouterClient.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.cluster.GroupConfig;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A running router, and its open sessions, follow changes of the cluster's topology. */
class RouterTopologyIT {
    private static final int READER_COUNT = 50;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    private final RouterClient router = new RouterClient(cluster);
    private final List<Connection> readers = new ArrayList<>();

    @BeforeEach
    void openReaders() throws SQLException {
        router.resetDatabase();
        for (String replica : cluster.listReplicas(GROUP)) {
            try (Connection connection = cluster.connectToNode(replica)) {
                Polling.waitUntil(
                        replica + " has the table",
                        () -> queryLong(
                                        connection,
                                        "SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_NAME = 'counters'")
                                == 1);
            }
        }
        while (readers.size() < READER_COUNT) {
            readers.add(router.connectForReads());
        }
    }

    @AfterEach
    void closeReaders() throws SQLException {
        for (Connection reader : readers) {
            reader.close();
        }
    }

    @Test
    void movesSessionsOutOfDrainedZoneAndBack() throws Exception {
        String zone = cluster.getConfig().getNode(cluster.waitForPrimary(GROUP)).zone();

        CounterLoad.assertExactlyOnceDuring(router::connectForWrites, () -> {
            cluster.runCommand("drain", "--zone", zone).assertExitCode(0);
            waitUntilReadersUse(cluster.listReplicas(GROUP).stream()
                    .filter(id -> !cluster.getConfig().getNode(id).zone().equals(zone))
                    .toList());
            cluster.runCommand("undrain", "--zone", zone, "--wait").assertExitCode(0);
            waitUntilReadersUse(cluster.listReplicas(GROUP));
        });
    }

    @Test
    void readsFromReplacementNodeAndFollowsItsPromotion() throws Exception {
        String oldId = cluster.listReplicas(GROUP).getFirst();
        cluster.replaceNodeConfig(oldId, "g1-n6");
        cluster.startProcess("g1-n6");

        CounterLoad.assertExactlyOnceDuring(router::connectForWrites, () -> {
            cluster.runCommand("node", "replace", oldId, "--timeout=2m").assertExitCode(0);
            assertThat(cluster.listReplicas(GROUP)).contains("g1-n6").doesNotContain(oldId);
            waitUntilReadersUse(cluster.listReplicas(GROUP));
            cluster.runCommand("switchover", GROUP, "--to=g1-n6", "--yes").assertExitCode(0);
            waitUntilReadersUse(cluster.listReplicas(GROUP));
        });
    }

    @Test
    void servesAddedGroupWithoutRestart() throws SQLException {
        GroupConfig added = cluster.getSpareGroup();
        assertSqlError(1045, () -> router.connectAs("admin@g2")).hasMessageContaining("unknown group 'g2'");

        cluster.replaceGroups(List.of(cluster.getConfig().getGroup(GROUP), added));
        cluster.getCluster().startAll(Polling.TIMEOUT);

        Polling.waitUntil(
                "the router has read the cluster file",
                () -> catchThrowable(() -> router.connectAs("admin@g2").close()) == null);
        try (Connection connection = router.connectAs("admin@g2")) {
            executeSql(connection, "CREATE DATABASE added");
        }
        cluster.executeSql(added.name(), "USE added");
        waitUntilReadersUse(cluster.listReplicas(GROUP));
    }

    /** Reads on every reader, without an error, until their sessions are on exactly {@code expectedReplicas}. */
    private void waitUntilReadersUse(List<String> expectedReplicas) {
        Polling.waitUntil("the readers use " + expectedReplicas, () -> {
            for (Connection reader : readers) {
                assertThat(queryLong(reader, "SELECT COUNT(*) FROM counters")).isEqualTo(10);
            }
            LongSummaryStatistics sessionCounts = new LongSummaryStatistics();
            for (String replica : expectedReplicas) {
                try (Connection connection = cluster.connectToNode(replica)) {
                    sessionCounts.accept(queryLong(
                            connection, "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE DB = 'shop'"));
                }
            }
            return sessionCounts.getMin() > 0 && sessionCounts.getSum() == READER_COUNT;
        });
    }
}
