package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.RouterConfig;
import io.quorate.testing.ClusterFixture;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified Debezium takes a snapshot under writes, and then follows the group. */
class DebeziumIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1);

    private static final String USER = "debezium";

    static {
        System.setProperty("org.slf4j.simpleLogger.log.io.debezium", System.getProperty("debezium.logLevel", "warn"));
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    }

    @Test
    void endsWithTheRowsOfANewSnapshot(@TempDir Path streamDirectory, @TempDir Path snapshotDirectory)
            throws Exception {
        String password = CLUSTER.runJsonCommand("user", "add", USER, "--role=replication")
                .get("password")
                .asString();
        RouterConfig router = CLUSTER.getConfig().getRouter(null);
        ShopWorkload.createTables(CLUSTER);
        CLUSTER.executeSql(
                "g1", "CREATE TABLE shop.markers (id INT PRIMARY KEY)", "INSERT INTO shop.markers VALUES (1)");
        ShopWorkload workload = new ShopWorkload(CLUSTER);
        try (DebeziumConsumer consumer = new DebeziumConsumer(
                router.writeAddress(), USER, password, streamDirectory, Map.of("skipped.operations", "none"))) {
            try (workload) {
                consumer.waitForRows("markers", 1);
                CLUSTER.executeSql("g1", "INSERT INTO shop.markers VALUES (2)");
                consumer.waitForRows("markers", 2);
                workload.changeSchemaAndKillPrimaries();
            }
            consumer.close();
            CLUSTER.executeSql("g1", "INSERT INTO shop.markers VALUES (3)");
            consumer.startEngine();
            assertParsesEveryClause(consumer);
            assertThat(consumer.copyRows("markers")).hasSize(3);
            consumer.close();

            try (Connection connection = CLUSTER.connectToPrimary("g1");
                    DebeziumConsumer snapshot = new DebeziumConsumer(
                            router.writeAddress(),
                            USER,
                            password,
                            snapshotDirectory,
                            Map.of("snapshot.mode", "initial_only"))) {
                for (String table : List.of("items", "visits")) {
                    snapshot.waitForRows(table, (int) queryLong(connection, "SELECT COUNT(*) FROM shop." + table));
                    assertSameRows(consumer.copyRows(table), snapshot.copyRows(table));
                }
            }
            assertThat(consumer.listStatements())
                    .filteredOn(statement -> statement.startsWith("ALTER TABLE") && !statement.contains("`clauses`"))
                    .hasSize(5);
        }
    }

    private static void assertParsesEveryClause(DebeziumConsumer consumer) throws SQLException {
        CLUSTER.executeSql(
                "g1",
                "USE shop",
                "ALTER DATABASE shop COLLATE utf8mb4_bin",
                "CREATE TABLE clauses (id INT PRIMARY KEY, a INT, b VARCHAR(9), n INT, KEY k (a), CONSTRAINT c CHECK (n > 0) NOT ENFORCED)",
                "ALTER TABLE clauses CHANGE a b INT, CHANGE b c VARCHAR(9), ADD a INT DEFAULT 5 FIRST",
                "ALTER TABLE clauses ALTER INDEX k INVISIBLE, DROP CHECK c, ADD CHECK (n > 1), COMMENT 'it''s', CHARSET latin1",
                "ALTER TABLE clauses DROP PRIMARY KEY, ADD PRIMARY KEY (id, b), DROP KEY k, ADD g INT AS (n + 1), ADD t DATETIME(3) ON UPDATE NOW(3)",
                "ALTER TABLE clauses MODIFY id INT AUTO_INCREMENT, AUTO_INCREMENT = 9, RENAME TO renamed",
                "INSERT INTO renamed (b, c, n) VALUES (2, 'é', 3)");
        consumer.waitForRows("renamed", 1);
        assertThat(consumer.copyRows("renamed").values())
                .containsExactly(Map.of("id", "9", "a", "5", "b", "2", "c", "é", "n", "3", "g", "4", "t", "NULL"));
    }

    /** A migration sends no rows, so a row that has not changed since still has the earlier form of the migrated columns. */
    private static void assertSameRows(
            Map<String, Map<String, String>> actual, Map<String, Map<String, String>> expected) {
        assertThat(actual.keySet()).isNotEmpty().isEqualTo(expected.keySet());
        expected.forEach((key, row) -> {
            Map<String, String> actualRow = new TreeMap<>(actual.get(key));
            assertThat(actualRow).containsKeys(row.keySet().toArray(String[]::new));
            actualRow.keySet().removeAll(List.of("note", "remark"));
            actualRow.computeIfPresent(
                    "amount",
                    (_, amount) -> new BigDecimal(amount).compareTo(new BigDecimal(row.get("amount"))) == 0
                            ? row.get("amount")
                            : amount);
            assertThat(actualRow).containsExactlyEntriesOf(row);
        });
    }
}
