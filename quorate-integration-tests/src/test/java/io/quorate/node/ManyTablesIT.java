package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A group whose tables have 2,000 keyspaces, nearly all of which lie in the shared column family. */
class ManyTablesIT {
    private static final String GROUP = "g1";
    private static final int TABLE_COUNT = 400;
    private static final int ROW_COUNT = 3000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void migratesATableAndFlushesFewFiles(@TempDir Path directory) throws Exception {
        CLUSTER.executeSql(GROUP, "CREATE DATABASE shop");
        executeForEachTable(
                "CREATE TABLE shop.t%d (id INT PRIMARY KEY, a INT, b INT, KEY by_a (a), KEY (b), KEY (a, b), UNIQUE (b, a))");
        executeForEachTable("INSERT INTO shop.t%d VALUES (0, %<d, 0)");
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(1, ROW_COUNT)
                        .mapToObj("(%d, 1, %<d)"::formatted)
                        .collect(Collectors.joining(",", "INSERT INTO shop.t300 VALUES ", "")),
                "ALTER TABLE shop.t300 ADD UNIQUE (b)",
                "ALTER TABLE shop.t300 MODIFY b DECIMAL(12, 2)",
                "DROP TABLE shop.t301");

        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            CLUSTER.getProcess(node.id()).kill();
        }
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            assertThat(Directories.listRecursively(node.dataDirectory()).stream()
                            .filter(path -> path.toString().endsWith(".sst"))
                            .count())
                    .isLessThan(TABLE_COUNT);
        }
        CLUSTER.getCluster().startAll(Polling.TIMEOUT);
        CLUSTER.waitUntilHealthy(GROUP);

        try (Connection connection = CLUSTER.connectToPrimary(GROUP)) {
            for (int number = 0; number < TABLE_COUNT; number += number == 300 ? 2 : 1) {
                for (String index : List.of("PRIMARY", "by_a")) {
                    String query = "SELECT SUM(a) FROM shop.t%d FORCE INDEX (%s) WHERE a >= 0".formatted(number, index);
                    assertThat(SqlAssertions.queryLong(connection, query))
                            .as(query)
                            .isEqualTo(number == 300 ? number + ROW_COUNT - 1 : number);
                }
            }
        }

        String backup = directory.resolve("backup").toString();
        CLUSTER.runCommand("group", "check", GROUP).assertExitCode(0);
        CLUSTER.runCommand("backup", "create", GROUP, backup).assertExitCode(0);
    }

    private static void executeForEachTable(String statementFormat) throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(0, TABLE_COUNT)
                        .mapToObj(statementFormat::formatted)
                        .toArray(String[]::new));
    }
}
