package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.schema.SqlQuoting;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import io.quorate.testing.TableComparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The import of one database into group {@code g1}, through the commands. Its id is the name of the database. */
record TestImport(ClusterFixture cluster, String database) {
    static final String PASSWORD = "s3cret #'\"\\ of the source";

    /** Creates the account of the guide, without a transaction in the binary log. */
    static void createAccount(MysqlServer source) throws SQLException {
        executeOn(
                source,
                "SET sql_log_bin = 0",
                "CREATE USER importer IDENTIFIED BY " + SqlQuoting.quoteString(PASSWORD),
                "GRANT SELECT, LOCK TABLES, TRIGGER, EVENT, SHOW_ROUTINE, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO importer");
    }

    static void executeOn(MysqlServer source, String... statements) throws SQLException {
        try (Connection connection = source.openConnection()) {
            executeSql(connection, statements);
        }
    }

    interface SourceAction {
        void run() throws Exception;
    }

    /** The import reconnects by itself, because {@code start} would compare every row again. */
    static void runWhileDisconnected(MysqlServer server, SourceAction action) throws Exception {
        try (Connection source = server.openConnection()) {
            executeSql(source, "SET sql_log_bin = 0", "ALTER USER importer ACCOUNT LOCK");
            try {
                Polling.waitUntil("the import is disconnected", () -> {
                    List<String> ids = queryColumn(
                            source, "SELECT ID FROM information_schema.PROCESSLIST WHERE USER = 'importer'");
                    // A connection may have ended meanwhile.
                    ids.forEach(id -> {
                        var _ = catchThrowable(() -> executeSql(source, "KILL " + id));
                    });
                    return ids.isEmpty();
                });
                action.run();
            } finally {
                executeSql(source, "ALTER USER importer ACCOUNT UNLOCK");
            }
        }
    }

    static String formatOptions(MysqlServer source) {
        return formatOptions(source.getPort(), source.getAuthorityFile());
    }

    static String formatOptions(int port, Path authorityFile) {
        return "[client]\nhost=127.0.0.1\nport=%d\nuser=importer\npassword=\"%s\"\nssl-ca=%s\n"
                .formatted(port, PASSWORD.replace("\\", "\\\\").replace("\"", "\\\""), authorityFile);
    }

    CommandResult startImport(String options, String... arguments) throws IOException {
        Path file = Files.writeString(cluster.getConfig().file().resolveSibling("source.cnf"), options);
        return runImportCommand(
                List.of(
                        "start",
                        "--source-options-file=" + file,
                        "--database=" + database,
                        "--group=g1",
                        "--id=" + database),
                arguments);
    }

    CommandResult startImport(MysqlServer source, String... arguments) throws IOException {
        return startImport(formatOptions(source), arguments);
    }

    CommandResult runCommand(String command, String... arguments) {
        return runImportCommand(List.of(command, database), arguments);
    }

    /** Repeats a command whose outcome a promotion has left unknown. */
    private CommandResult runImportCommand(List<String> command, String... arguments) {
        String[] all = Stream.of(
                        List.of("import"), command, List.of(arguments), List.of("--format=json", "--timeout=2m"))
                .flatMap(List::stream)
                .toArray(String[]::new);
        CommandResult result = cluster.runCommand(all);
        return result.exitCode() == 4 ? cluster.runCommand(all) : result;
    }

    JsonNode readStatus() {
        return runCommand("show").assertExitCode(0).parseJson();
    }

    /** Fails at once if the import does. */
    void waitForStatus(String description, Predicate<JsonNode> condition) {
        Polling.waitUntil(description, () -> {
            JsonNode status = readStatus();
            assertThat(status.get("error").isNull()).as("%s", status).isTrue();
            return condition.test(status);
        });
    }

    String waitForError() {
        Polling.waitUntil(
                "the import fails", () -> readStatus().get("state").asString().equals("failed"));
        return readStatus().get("error").asString();
    }

    /** Runs {@code complete} while {@code source} is read-only. */
    CommandResult completeImport(MysqlServer source, String... arguments) throws SQLException {
        executeOn(source, "SET PERSIST super_read_only = ON");
        try {
            return runCommand("complete", arguments);
        } finally {
            makeWritable(source);
        }
    }

    static void makeWritable(MysqlServer source) throws SQLException {
        executeOn(source, "SET PERSIST super_read_only = OFF", "SET GLOBAL read_only = OFF");
    }

    void assertSameTables(MysqlServer source) throws SQLException {
        try (Connection expected = source.openConnection();
                Connection actual = cluster.connectToPrimary("g1")) {
            TableComparison.assertSameTables(expected, actual, database);
        }
    }
}
