package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table {@code items} in a database of its own, with a reference table {@code expected} that has had the target
 * layout since it was empty and receives the same writes. The default migration id is the database name.
 */
final class MigratingTable {
    static final String GROUP = "g1";
    static final int ROW_COUNT = 2000;

    private static final AtomicInteger DATABASE_COUNTER = new AtomicInteger();
    private static final String DEFINITION = """
            (id INT NOT NULL PRIMARY KEY, code VARCHAR(20) NOT NULL, quantity INT, price DECIMAL(8,2) NOT NULL,
             channel ENUM('web','shop') NOT NULL, zip VARCHAR(8) NOT NULL,
             note VARCHAR(16) CHARACTER SET latin1 DEFAULT 'café',
             UNIQUE KEY by_code (code), KEY by_quantity (quantity, channel))""";

    private final ClusterFixture cluster;
    private final String database = "db" + DATABASE_COUNTER.incrementAndGet();
    private final SplittableRandom random = new SplittableRandom(1);

    MigratingTable(ClusterFixture cluster, String... expectedChanges) throws SQLException {
        this.cluster = cluster;
        cluster.executeSql(GROUP, "CREATE DATABASE " + database);
        executeOnBothTables("CREATE TABLE items " + DEFINITION);
        for (String change : expectedChanges) {
            executeSql("ALTER TABLE expected " + change);
        }
        executeOnBothTables(formatReplace(IntStream.rangeClosed(1, ROW_COUNT)));
    }

    String getId() {
        return database;
    }

    Path getBuildDirectory(String node) {
        return cluster.getCluster().getDirectory().resolve("nodes", node, "data", "migrations");
    }

    boolean hasBuildFiles(String node) {
        return getBuildDirectory(node).toFile().list().length > 0;
    }

    void waitUntilAllNodesAreReady() {
        Polling.waitUntil(
                "all nodes are ready",
                () -> showMigration(getId()).nodes().stream()
                        .allMatch(node -> node.phase().equals("ready")));
    }

    void waitForSnapshotInstallation(String node) {
        Polling.waitUntil(
                node + " has installed a snapshot",
                () -> Files.readString(cluster.getProcess(node).getLogFile()).contains("installed a snapshot"));
    }

    Connection connectToPrimary() throws SQLException {
        Connection connection = cluster.connectToPrimary(GROUP);
        connection.setCatalog(database);
        return connection;
    }

    void executeSql(String... statements) throws SQLException {
        cluster.executeSql(
                GROUP,
                Stream.concat(Stream.of("USE " + database), Stream.of(statements))
                        .toArray(String[]::new));
    }

    void executeOnBothTables(String... statements) throws SQLException {
        executeSql(Stream.of(statements)
                .flatMap(sql -> Stream.of(sql, sql.replace("items", "expected")))
                .toArray(String[]::new));
    }

    /** Inserts, updates, moves and deletes some rows. */
    void writeRandomRows() throws SQLException {
        List<String> statements = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            int movedId = chooseId();
            statements.add(formatReplace(IntStream.of(chooseId(), ROW_COUNT + chooseId())));
            statements.add("UPDATE items SET quantity = %d, channel = 'shop' WHERE id = %d".formatted(i, chooseId()));
            statements.add("UPDATE IGNORE items SET id = %d, code = 'moved%1$d' WHERE id = %d"
                    .formatted(movedId + 2 * ROW_COUNT, movedId));
            statements.add("DELETE FROM items WHERE id = " + chooseId());
        }
        executeOnBothTables(statements.toArray(String[]::new));
    }

    private int chooseId() {
        return random.nextInt(100, ROW_COUNT);
    }

    private String formatReplace(IntStream ids) {
        return ids.mapToObj(id -> "(%d, '%s%1$d', %d, %d.25, '%s', '%d')"
                        .formatted(
                                id,
                                id % 2 == 0 ? "a" : "B",
                                random.nextInt(100),
                                id,
                                random.nextBoolean() ? "web" : "shop",
                                10_000 + id))
                .collect(Collectors.joining(
                        ",", "REPLACE INTO items (id, code, quantity, price, channel, zip) VALUES ", ""));
    }

    CommandResult runStart(String clauses, String... options) {
        Stream<String> command = Stream.of(
                "migration", "start", "ALTER TABLE items " + clauses, "--database=" + database, "--format=json");
        return cluster.runCommand(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    }

    void startMigration(String clauses, String... options) {
        runStart(
                        clauses,
                        Stream.concat(Stream.of("--id=" + getId()), Stream.of(options))
                                .toArray(String[]::new))
                .assertExitCode(0);
    }

    CommandResult runControl(String action, String... options) {
        return cluster.runCommand(Stream.concat(Stream.of("migration", action, getId()), Stream.of(options))
                .toArray(String[]::new));
    }

    GroupMigration showMigration(String id) {
        return cluster.getCluster()
                .getClient()
                .callPrimary(
                        cluster.getConfig().getGroup(GROUP),
                        MigrationApi.SHOW,
                        new MigrationApi.ShowRequest(id),
                        Polling.TIMEOUT);
    }

    GroupMigration waitForState(GroupMigration.State expectedState) {
        return waitForState(getId(), expectedState);
    }

    GroupMigration waitForState(String id, GroupMigration.State expectedState) {
        AtomicReference<GroupMigration> last = new AtomicReference<>();
        Polling.waitUntil(id + " is " + expectedState, () -> {
            last.set(showMigration(id));
            return last.get().state() == expectedState || last.get().state().isFinished();
        });
        assertThat(last.get().state()).as("%s", last.get()).isEqualTo(expectedState);
        return last.get();
    }

    /** Kills the primary, and restarts it once another node has taken over. */
    void failOver() {
        cluster.waitUntilHealthy(GROUP);
        String primary = cluster.waitForPrimary(GROUP);
        cluster.getProcess(primary).kill();
        cluster.waitForPrimary(GROUP);
        cluster.startProcess(primary);
    }

    /** Compares the definition, the rows and every index with the reference table, on every node. */
    void assertEqualsExpected() throws SQLException {
        String marker = "marker" + random.nextInt(Integer.MAX_VALUE) + database;
        executeSql("CREATE DATABASE " + marker);
        for (NodeConfig node : cluster.getConfig().getGroup(GROUP).nodes()) {
            Polling.waitUntil(node.id() + " has caught up", () -> hasDatabase(node.id(), marker));
            try (Connection connection = cluster.connectToNode(node.id())) {
                connection.setCatalog(database);
                assertThat(dumpTable(connection, "items")).as(node.id()).isEqualTo(dumpTable(connection, "expected"));
            }
        }
    }

    private boolean hasDatabase(String node, String name) {
        try (Connection connection = cluster.connectToNode(node)) {
            return queryRows(connection, "SHOW DATABASES").contains(List.of(name));
        } catch (SQLException notServing) {
            return false;
        }
    }

    private static List<Object> dumpTable(Connection connection, String table) throws SQLException {
        List<Object> dump = new ArrayList<>();
        dump.add(queryRows(connection, "SHOW CREATE TABLE " + table)
                .getFirst()
                .get(1)
                .replace(table, ""));
        dump.addAll(queryRows(connection, "SELECT * FROM " + table));
        for (String index : queryRows(connection, "SHOW INDEX FROM " + table).stream()
                .map(row -> row.get(2))
                .distinct()
                .toList()) {
            String columns = queryRows(connection, "SHOW INDEX FROM " + table).stream()
                    .filter(row -> row.get(2).equals(index))
                    .map(row -> row.get(4))
                    .collect(Collectors.joining(","));
            dump.addAll(queryRows(
                    connection, "SELECT * FROM %s FORCE INDEX (`%s`) ORDER BY %s".formatted(table, index, columns)));
        }
        return dump;
    }

    static List<List<String>> queryRows(Connection connection, String sql) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row);
            }
        }
        return rows;
    }
}
