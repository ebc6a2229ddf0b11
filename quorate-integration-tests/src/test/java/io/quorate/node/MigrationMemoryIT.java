package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteSize;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SqlAssertions;
import io.quorate.workload.group.GroupAdmin;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Migrations at the limits of docs/reference/limits.md, on the smallest standard node with the most build threads. */
class MigrationMemoryIT {
    private static final String GROUP = "g1";
    private static final int VALUE_BYTES = (16 << 20) - 64;
    private static final int MAX_UNFINISHED_COUNT = 64;
    private static final int MAX_RETAINED_COUNT = 1000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1)
            .withNodesPerGroup(3)
            .withRouters(1)
            .withNodeMemory(ByteSize.parse("1GiB"))
            .withJvmOptions("-XX:ActiveProcessorCount=12");

    private final Random random = new Random(1);

    @BeforeEach
    void createDatabase() throws SQLException {
        CLUSTER.executeSql(GROUP, "DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop");
    }

    @AfterEach
    void checkNoNodeHasExited() {
        assertThat(CLUSTER.getConfig().listNodes())
                .allMatch(node -> CLUSTER.getProcess(node.id()).isRunning());
    }

    @Test
    void rewritesAndSortsTheLargestRows() throws Exception {
        createTable("files", 12, _ -> generateText(VALUE_BYTES));

        executeSql("ALTER TABLE files MODIFY owner VARCHAR(20) NOT NULL");
        executeSql("ALTER TABLE files DROP PRIMARY KEY, ADD PRIMARY KEY (owner)");

        waitForValue("SELECT LENGTH(content) FROM shop.files WHERE owner = '89'", VALUE_BYTES);
    }

    @Test
    void capturesLargeRowsOfManyTables() throws Exception {
        GroupAdmin admin = CLUSTER.createAdmin(GROUP);
        List<String> tables =
                IntStream.range(0, 18).mapToObj("files%d"::formatted).toList();
        for (String table : tables) {
            createTable(table, 0, _ -> "");
            admin.startMigration(new MigrationRequest(
                    table,
                    "shop",
                    "ALTER TABLE %s MODIFY owner VARCHAR(20)".formatted(table),
                    true,
                    0,
                    MigrationRequest.OnConflict.ROLLBACK));
        }

        for (String table : tables) {
            executeSql(
                    "INSERT INTO %s VALUES (1, 1, REPEAT('x', 15000000))".formatted(table),
                    "UPDATE %s SET owner = 2".formatted(table));
        }

        tables.forEach(table -> admin.controlMigration(table, MigrationApi.Action.COMPLETE));
        waitUntilCompleted(tables);
        waitForValue("SELECT LENGTH(content) FROM shop.files17 WHERE owner = '2'", 15_000_000);
    }

    @Test
    void convertsLargeDocumentsToJson() throws Exception {
        String array = "[" + "7,".repeat(VALUE_BYTES / 3 - 1) + "7]";
        String object = IntStream.range(0, 1_000_000)
                .mapToObj(number -> "\"" + (2_000_000 - number) + "\":1")
                .collect(Collectors.joining(",", "{", "}"));
        createTable("series", 4, id -> id % 2 == 0 ? array : object);

        executeSql("ALTER TABLE series MODIFY content JSON");

        waitForValue("SELECT LENGTH(content) FROM shop.series WHERE id = 1", 14_000_000);
    }

    @Test
    void rollsBackAConversionThatCannotFit() throws Exception {
        createTable("series", 1, _ -> "[" + "1e14,".repeat(VALUE_BYTES / 5 - 1) + "0]");

        assertThatThrownBy(() -> executeSql("ALTER TABLE series MODIFY content JSON"))
                .hasMessageContaining("a row needs more memory than the node has for builds");

        waitForValue("SELECT COUNT(*) FROM shop.series", 1);
    }

    @Test
    void runsTheMostUnfinishedMigrationsAtOnce() throws Exception {
        int rowCount = 2000;
        createTable("template", rowCount, _ -> generateText(500));
        for (int number = 0; number < MAX_UNFINISHED_COUNT; number++) {
            executeSql(
                    "CREATE TABLE t%d LIKE template".formatted(number),
                    "INSERT INTO t%d SELECT * FROM template".formatted(number));
        }

        GroupAdmin admin = CLUSTER.createAdmin(GROUP);
        List<String> tables = IntStream.range(0, MAX_UNFINISHED_COUNT)
                .mapToObj("t%d"::formatted)
                .toList();
        for (String table : tables) {
            String statement =
                    "ALTER TABLE %s ADD KEY (content(500)), ADD KEY (owner, content(500)), ADD KEY last_key (content(499))"
                            .formatted(table);
            admin.startMigration(
                    new MigrationRequest(table, "shop", statement, false, 1, MigrationRequest.OnConflict.ROLLBACK));
        }

        tables.parallelStream().forEach(table -> admin.controlMigration(table, MigrationApi.Action.THROTTLE));

        waitUntilCompleted(tables);
        waitForValue("SELECT COUNT(*) FROM shop.t63 FORCE INDEX (last_key) WHERE content > ''", rowCount);
    }

    @Test
    void rewritesTheWidestTable() throws Exception {
        String columns = IntStream.range(2, 1017)
                .mapToObj(", column_%d INT COMMENT 'the quantity of this article'"::formatted)
                .collect(Collectors.joining());
        executeSql(
                "CREATE TABLE wide (id INT PRIMARY KEY, airport " + createEnumType(65_535) + columns + ")",
                "INSERT INTO wide (id, column_2) VALUES (1, 7)");

        executeSql("ALTER TABLE wide MODIFY column_2 VARCHAR(20)");

        waitForValue("SELECT column_2 FROM shop.wide", 7);
    }

    @Test
    void retainsTheLongestHistoryOfALargeDefinition() throws Exception {
        executeSql("CREATE TABLE wide (id INT PRIMARY KEY, column_1 INT, airport " + createEnumType(10_000) + ")");

        executeSql(IntStream.rangeClosed(0, MAX_RETAINED_COUNT)
                .mapToObj("ALTER TABLE wide ALTER COLUMN column_1 SET DEFAULT %d"::formatted)
                .toArray(String[]::new));
        String replica = CLUSTER.listReplicas(GROUP).getFirst();
        CLUSTER.getProcess(replica).kill();
        CLUSTER.startProcess(replica);
        CLUSTER.waitUntilHealthy(GROUP);

        String lastId = null;
        int migrationCount = 0;
        try (Connection connection = connectToRouter();
                ResultSet rows = connection.createStatement().executeQuery("SHOW MIGRATIONS")) {
            for (; rows.next(); migrationCount++) {
                lastId = rows.getString("id");
            }
        }
        assertThat(migrationCount).isEqualTo(MAX_RETAINED_COUNT);
        CLUSTER.runJsonCommand("migration", "revert", lastId);
        executeSql("INSERT INTO wide (id) VALUES (1)");
        waitForValue("SELECT column_1 FROM shop.wide", MAX_RETAINED_COUNT - 1);
    }

    private static void waitUntilCompleted(List<String> migrationIds) {
        GroupAdmin admin = CLUSTER.createAdmin(GROUP);
        for (String id : migrationIds) {
            Polling.waitUntil(
                    id + " is completed", () -> admin.readMigration(id).state() == GroupMigration.State.COMPLETED);
        }
    }

    private static String createEnumType(int labelCount) {
        return IntStream.range(0, labelCount)
                .mapToObj("'airport-%d'"::formatted)
                .collect(Collectors.joining(",", "ENUM(", ")"));
    }

    private String generateText(int length) {
        byte[] bytes = new byte[length / 2];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private static void createTable(String table, int rowCount, IntFunction<String> contentGenerator)
            throws SQLException {
        executeSql("CREATE TABLE %s (id INT PRIMARY KEY, owner INT, content LONGTEXT)".formatted(table));
        try (Connection connection = connectToRouter();
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO %s VALUES (?, ?, ?)".formatted(table))) {
            // Small rows share a commit.
            connection.setAutoCommit(rowCount < 100);
            for (int id = 0; id < rowCount; id++) {
                insert.setInt(1, id);
                insert.setInt(2, 100 - id);
                insert.setString(3, contentGenerator.apply(id));
                insert.executeUpdate();
            }
            connection.setAutoCommit(true);
        }
    }

    private static Connection connectToRouter() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + CLUSTER.getConfig().routers().getFirst().writeAddress() + "/shop",
                Credentials.ADMIN_USER,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }

    private static void executeSql(String... statements) throws SQLException {
        try (Connection connection = connectToRouter()) {
            SqlAssertions.executeSql(connection, statements);
        }
    }

    private static void waitForValue(String query, long expectedValue) {
        for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
            Polling.waitUntil("%s returns %d on %s".formatted(query, expectedValue, node.id()), () -> {
                try (Connection connection = CLUSTER.connectToNode(node);
                        ResultSet rows = connection.createStatement().executeQuery(query)) {
                    return rows.next() && rows.getLong(1) == expectedValue;
                } catch (SQLException _) {
                    return false;
                }
            });
        }
    }
}
