package io.quorate.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.log.LogSettings;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of consecutive ids, and the process steps that the recovery tests share. */
final class RecoveryFixture {
    static final String GROUP = "g1";

    private final ClusterFixture cluster;
    private int rowCount;

    RecoveryFixture(ClusterFixture cluster) throws SQLException {
        this.cluster = cluster;
        cluster.waitUntilHealthy(GROUP);
        cluster.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, label VARCHAR(64), KEY by_label (label))");
        insertRows(5000);
    }

    void insertRows(int count) throws SQLException {
        cluster.executeSql(GROUP, createInsert(count));
    }

    /** Returns the statement that adds the next {@code count} rows, which the caller must execute. */
    String createInsert(int count) {
        rowCount += count;
        return IntStream.range(rowCount - count, rowCount)
                .mapToObj(id -> "(%d, '%s')".formatted(id, UUID.randomUUID()))
                .collect(Collectors.joining(", ", "INSERT INTO shop.items VALUES ", ""));
    }

    /** Afterwards a node that has missed these writes, or loses its tables, needs a snapshot. */
    void writeBeyondLogRetention() throws SQLException {
        cluster.executeSql(GROUP, "CREATE TABLE IF NOT EXISTS shop.filler (id INT PRIMARY KEY, content LONGBLOB)");
        cluster.executeSql(
                GROUP,
                IntStream.range(0, 200)
                        .mapToObj(number ->
                                "REPLACE INTO shop.filler VALUES (1, REPEAT('%04d', 1 << 18))".formatted(number))
                        .toArray(String[]::new));
        for (NodeStatus status : cluster.readGroup(GROUP).listStatuses()) {
            String id = status.id();
            Path log = new DataDirectory(cluster.getConfig().getNode(id).dataDirectory()).getLogDirectory();
            Polling.waitUntil(
                    "the log of " + id + " is trimmed",
                    () -> Directories.listChildren(log).stream()
                                    .mapToLong(file -> file.toFile().length())
                                    .sum()
                            < LogSettings.SMALL.retentionBytes() * 5 / 4);
        }
    }

    List<String> readRows(String nodeId) throws SQLException {
        return readRows(cluster.getConfig().getNode(nodeId));
    }

    private List<String> readRows(NodeConfig node) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Connection connection = cluster.connectToNode(node);
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT id, label FROM shop.items ORDER BY id")) {
            while (result.next()) {
                rows.add(result.getInt(1) + " " + result.getString(2));
            }
        }
        return rows;
    }

    /** Returns the rows of the first read that succeeds. */
    List<String> waitForFirstRead(String nodeId) {
        List<String> rows = new ArrayList<>();
        Polling.waitUntil(nodeId + " serves reads", () -> catchThrowable(() -> rows.addAll(readRows(nodeId))) == null);
        return rows;
    }

    void waitForReadRefusal(NodeConfig node, String expectedReason) {
        Polling.waitUntil(
                node.id() + " refuses reads with the reason: " + expectedReason,
                () -> catchThrowable(() -> readRows(node)) instanceof SQLException error
                        && error.getErrorCode() == 1290
                        && error.getMessage().contains(expectedReason));
    }

    /** Asserts that the primary of a recovered or restored group answers reads, and refuses each kind of change. */
    void assertWritesAreRefused() throws SQLException {
        String reason = "accepts writes once 3 of its 5 members hold the data";
        assertThat(readRows(cluster.waitForPrimary(GROUP))).isNotEmpty();
        for (String statement : List.of(
                "DELETE FROM shop.items",
                "CREATE TABLE shop.other (id INT PRIMARY KEY)",
                "ALTER TABLE shop.items ADD COLUMN note INT",
                "TRUNCATE shop.items")) {
            try (Connection connection = cluster.connectToPrimary(GROUP)) {
                SQLException error = catchThrowableOfType(
                        SQLException.class, () -> connection.createStatement().execute(statement));
                assertThat(error.getMessage()).as(statement).contains(reason);
                assertThat(error.getErrorCode()).isEqualTo(1290);
            }
        }
        assertThat(cluster.runCommand("status", "--problems").stdout())
                .contains("writes are refused until 3 of the 5 members hold the data");
    }

    void waitUntilWritable() {
        Polling.waitUntil(
                "the group has no pending members",
                () -> cluster.readGroup(GROUP)
                        .findPrimaryStatus()
                        .filter(status -> status.listPendingMembers().isEmpty())
                        .isPresent());
    }

    void assertCompleteOnEveryMember() throws SQLException {
        List<String> expectedRows = readRows(cluster.waitForPrimary(GROUP));
        assertThat(expectedRows).hasSize(rowCount);
        waitForRowsOnEveryMember(expectedRows);
    }

    void waitForRowsOnEveryMember(List<String> expectedRows) {
        cluster.waitUntilHealthy(GROUP);
        for (String id : listVoterIds()) {
            // A lagging replica may lack the table.
            cluster.waitUntilApplied(GROUP, id);
            Polling.waitUntil(id + " has the expected rows", () -> readRows(id).equals(expectedRows));
        }
    }

    List<String> listVoterIds() {
        return cluster.readGroup(GROUP).listVoters().stream()
                .map(GroupView.NodeView::id)
                .toList();
    }

    void eraseNode(String id) {
        cluster.getProcess(id).kill();
        Directories.deleteRecursively(cluster.getConfig().getNode(id).dataDirectory());
    }

    /** Restarts the nodes with empty data directories, and adds them to the group. */
    void addEmptyNodes(List<String> ids) {
        ids.forEach(this::eraseNode);
        ids.parallelStream().forEach(cluster::startProcess);
        cluster.runCommand(Stream.concat(Stream.of("node", "add"), ids.stream()).toArray(String[]::new))
                .assertExitCode(0);
    }
}
