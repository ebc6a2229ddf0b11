package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.node.storage.DataDirectory;
import io.quorate.replication.ReplicationSettings;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Entries whose index changes and captured rows exceed the heap of a node. */
class LargeEntryIT {
    private static final String GROUP = "g1";
    private static final int ROWS_PER_INSERT = 2000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @BeforeEach
    void createDatabase() throws SQLException {
        CLUSTER.executeSql(GROUP, "CREATE DATABASE IF NOT EXISTS shop");
    }

    @Test
    void appliesADeleteOfLongKeysFromManyIndexes() throws SQLException {
        createIndexedTable("wide_keys", 60_000);

        CLUSTER.executeSql(GROUP, "DELETE FROM shop.wide_keys");

        waitForValueOnEveryNode("SELECT COUNT(*) FROM shop.wide_keys", 0);
    }

    @Test
    void appliesAnUpdateThatAMigrationExpands() throws SQLException {
        int rowCount = 20_000;
        CLUSTER.executeSql(GROUP, "CREATE TABLE shop.counters (id INT PRIMARY KEY, total INT)");
        insertRows("counters", rowCount, "(%d, 0)");
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE counters ADD note VARCHAR(15000) NOT NULL DEFAULT '%s', ALGORITHM=COPY"
                        .formatted("n".repeat(15_000)),
                "--database=shop",
                "--id=widen",
                "--postpone-cut-over");
        waitForMigrationState("ready");

        CLUSTER.executeSql(GROUP, "UPDATE shop.counters SET total = 1");

        CLUSTER.runJsonCommand("migration", "complete", "widen");
        waitForMigrationState("completed");
        waitForValueOnEveryNode("SELECT SUM(total) FROM shop.counters", rowCount);
    }

    @Test
    void keepsThePrimaryWhileOneEntryTakesLongerThanTheStallTimeout(@TempDir Path directory) throws Exception {
        createIndexedTable("slow", 10_000);
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        Path tables = new DataDirectory(CLUSTER.getConfig().getNode(node).dataDirectory()).getTablesDirectory();
        DiskFaultInjector injector = new DiskFaultInjector(CLUSTER.getProcess(node), tables, directory);
        CLUSTER.waitUntilHealthy(GROUP);
        Polling.waitUntil(
                node + " is promoted",
                () -> CLUSTER.runCommand("switchover", GROUP, "--to", node, "--yes")
                                .exitCode()
                        == 0);
        long expectedEpoch = readEpoch(node);
        long startNanos = System.nanoTime();

        injector.startFault(DiskFaultInjector.Fault.SLOW_REDO_FILE);
        CLUSTER.executeSql(GROUP, "DELETE FROM shop.slow");
        waitForValueOnEveryNode("SELECT COUNT(*) FROM shop.slow", 0);
        injector.endFault(DiskFaultInjector.Fault.SLOW_REDO_FILE);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
                .isGreaterThan(ReplicationSettings.DEFAULT.stallTimeoutMillis());
        assertThat(readEpoch(node)).isEqualTo(expectedEpoch);
    }

    private static long readEpoch(String node) {
        return CLUSTER.readGroup(GROUP).findNode(node).orElseThrow().status().epoch();
    }

    private static void createIndexedTable(String table, int rowCount) throws SQLException {
        String indexes = IntStream.range(0, 24)
                .mapToObj(", KEY key_%d (code)"::formatted)
                .collect(Collectors.joining());
        CLUSTER.executeSql(
                GROUP, "CREATE TABLE shop.%s (id VARCHAR(180) PRIMARY KEY, code INT%s)".formatted(table, indexes));
        insertRows(table, rowCount, "('%0180d', 0)");
    }

    private static void insertRows(String table, int rowCount, String rowFormat) throws SQLException {
        for (int firstId = 0; firstId < rowCount; firstId += ROWS_PER_INSERT) {
            String rows = IntStream.range(firstId, firstId + ROWS_PER_INSERT)
                    .mapToObj(rowFormat::formatted)
                    .collect(Collectors.joining(","));
            CLUSTER.executeSql(GROUP, "INSERT INTO shop.%s VALUES %s".formatted(table, rows));
        }
    }

    private static void waitForMigrationState(String state) {
        Polling.waitUntil(
                "the migration is " + state,
                () -> CLUSTER.runJsonCommand("migration", "show", "widen")
                        .get("state")
                        .asString()
                        .equals(state));
    }

    private static void waitForValueOnEveryNode(String query, long expectedValue) {
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            Polling.waitUntil("%s returns %d on %s".formatted(query, expectedValue, node.id()), () -> {
                assertThat(CLUSTER.getProcess(node.id()).isRunning())
                        .as("%s is running", node.id())
                        .isTrue();
                try (Connection connection = CLUSTER.connectToNode(node)) {
                    return SqlAssertions.queryLong(connection, query) == expectedValue;
                }
            });
        }
    }
}
