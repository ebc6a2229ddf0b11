package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The commands and queries that the archive's tests share, for the group {@code g1} and the database {@code shop}. */
final class ArchiveFixture {
    static final String GROUP = "g1";

    private final ClusterFixture cluster;
    private final List<String> accessOptions;
    private int restoreCount;

    ArchiveFixture(ClusterFixture cluster, String... accessOptions) {
        this.cluster = cluster;
        this.accessOptions = List.of(accessOptions);
    }

    CommandResult runCommand(String subcommand, String... arguments) {
        return cluster.runCommand(
                Stream.of(List.of("archive", subcommand, GROUP, "--format=json"), accessOptions, List.of(arguments))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    JsonNode readStatus() {
        return runCommand("status").parseJson().path("groups").path(0);
    }

    /** Returns the column names, and then the rows in the order of their values. */
    List<String> readTable(String table) throws SQLException {
        try (Connection connection = cluster.connectToPrimary(GROUP);
                java.sql.Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT * FROM " + table)) {
            ResultSetMetaData columns = result.getMetaData();
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= columns.getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
            rows.sort(null);
            for (int column = columns.getColumnCount(); column >= 1; column--) {
                rows.addFirst(columns.getColumnName(column) + " " + columns.getColumnTypeName(column));
            }
            return rows;
        }
    }

    /** Restores {@code table} at {@code point}, which is an option, and returns the name of the new table. */
    String restoreTable(String table, String point) {
        String target = "shop.restored_" + ++restoreCount;
        CommandResult result = runCommand("restore", point, "--table=" + table, "--as=" + target, "--wait")
                .assertExitCode(0);
        assertThat(result.stderr()).contains("download bytes=", "replay entries=", "load rows=");
        return target;
    }

    /** Returns the one change of {@code table} whose description starts with {@code prefix}. */
    JsonNode findChange(String table, String prefix) {
        List<JsonNode> changes = runCommand("changes", "--table=" + table, "--since=2020-01-01T00:00:00Z")
                .assertExitCode(0)
                .parseJson()
                .path("changes")
                .valueStream()
                .toList();
        List<JsonNode> matches = changes.stream()
                .filter(change -> change.path("description").asString().startsWith(prefix))
                .toList();
        assertThat(matches).as("%s in %s", prefix, changes).hasSize(1);
        return matches.getFirst();
    }
}
