package io.quorate.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts in {@code src/test/resources/sql}, in which each statement is followed by the reply of MySQL 8.4.
 *
 * <p>To record the replies of new statements, set the system property {@code quorate.record.url} to the JDBC URL of a
 * MySQL server; its database {@code test} is replaced. An expected error 1235 is never overwritten.
 */
class RecordedStatementTest {
    private static final Path SCRIPT_DIRECTORY = Path.of("src/test/resources/sql");
    private static final String REPLY_PREFIX = "--> ";
    private static final String UNSUPPORTED_REPLY = "error 1235";

    private record Exchange(String statement, String reply) {}

    static List<Path> listScripts() throws IOException {
        return Directories.listChildren(SCRIPT_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void givesRecordedReplies(Path script, @TempDir Path directory) throws Exception {
        String recordUrl = System.getProperty("quorate.record.url");
        if (recordUrl != null) {
            recordScript(script, recordUrl);
        }
        List<String> differences = new ArrayList<>();
        try (TestEngine engine = new TestEngine(directory)) {
            engine.raiseGroupVersion();
            TestSession session = engine.openSession();
            for (Exchange expected : readScript(script)) {
                TestSession.Reply reply =
                        session.startStatement(expected.statement()).join();
                if (!formatReply(reply).equals(expected.reply())) {
                    differences.add("%n%s%n  expected: %s%n  actual:   %s %s"
                            .formatted(
                                    expected.statement(),
                                    expected.reply(),
                                    formatReply(reply),
                                    reply.error() == null ? "" : reply.error().getMessage()));
                }
            }
        }
        assertThat(String.join("", differences)).isEmpty();
    }

    @Test
    void answersMutatedStatementsWithoutInternalError(@TempDir Path directory) throws IOException {
        List<String> statements = new ArrayList<>();
        for (Path script : listScripts()) {
            readScript(script).forEach(exchange -> statements.add(exchange.statement()));
        }
        List<List<String>> samples = statements.stream()
                .filter(text -> text.matches("(SELECT|INSERT|REPLACE|UPDATE|DELETE) .*") && !text.contains("SLEEP"))
                .map(text -> List.of(text.split("(?=[ (),])|(?<=[(),])")))
                .toList();
        List<String> tokens = samples.stream().flatMap(List::stream).toList();
        Random random = new Random(1);
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            readScript(SCRIPT_DIRECTORY.resolve("queries.sql"))
                    .forEach(exchange -> session.execute(exchange.statement()));
            for (int i = 0; i < 20_000; i++) {
                List<String> mutated = new ArrayList<>(samples.get(random.nextInt(samples.size())));
                mutated.set(
                        random.nextInt(1, mutated.size()),
                        random.nextBoolean() ? "" : tokens.get(random.nextInt(tokens.size())));
                String statement = String.join("", mutated);
                assertThat(session.execute(statement))
                        .as(statement)
                        .isNotEqualTo("error 1815")
                        .doesNotContain("not a value of");
            }
        }
    }

    private static List<Exchange> readScript(Path script) throws IOException {
        List<Exchange> exchanges = new ArrayList<>();
        for (String line : Files.readAllLines(script)) {
            exchanges.add(
                    line.startsWith(REPLY_PREFIX)
                            ? new Exchange(exchanges.removeLast().statement(), line.substring(REPLY_PREFIX.length()))
                            : new Exchange(line, ""));
        }
        return exchanges;
    }

    private static String formatReply(TestSession.Reply reply) {
        if (reply.error() != null || reply.update() != null) {
            return reply.getSummary();
        }
        return formatResultSet(
                reply.columns().stream()
                        .map(column -> column.type().kind().name())
                        .toList(),
                reply.rows());
    }

    private static String formatResultSet(List<String> typeNames, List<String> rows) {
        List<String> families = typeNames.stream()
                .map(name -> name.replace(" UNSIGNED", "")
                        .replaceFirst(".*INT.*|BIT|YEAR", "INT")
                        .replaceFirst(".*(CHAR|TEXT|ENUM|SET)", "TEXT")
                        .replaceFirst(".*(BINARY|BLOB|NULL)", "BINARY"))
                .toList();
        return ("(" + String.join("; ", rows) + ") " + families)
                .replace("\n", "\\n")
                .replace("\0", "\\0");
    }

    private static void recordScript(Path script, String url) throws IOException, java.sql.SQLException {
        List<String> lines = new ArrayList<>();
        try (java.sql.Connection connection = java.sql.DriverManager.getConnection(
                        url
                                + "&useAffectedRows=true&tinyInt1isBit=false&yearIsDateType=false&jdbcCompliantTruncation=false");
                java.sql.Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("DROP DATABASE IF EXISTS test");
            statement.execute("CREATE DATABASE test COLLATE utf8mb4_0900_ai_ci");
            statement.execute("USE test");
            for (Exchange exchange : readScript(script)) {
                lines.add(exchange.statement());
                lines.add(REPLY_PREFIX
                        + (exchange.reply().equals(UNSUPPORTED_REPLY)
                                ? UNSUPPORTED_REPLY
                                : executeOnMySql(statement, exchange.statement())));
            }
        }
        Files.write(script, lines);
    }

    private static String executeOnMySql(java.sql.Statement statement, String text) {
        try {
            if (!statement.execute(text)) {
                return "ok " + statement.getUpdateCount();
            }
            // The driver's getters would reformat numbers and times, so the rows are read as the server sent them.
            com.mysql.cj.jdbc.result.ResultSetImpl result =
                    (com.mysql.cj.jdbc.result.ResultSetImpl) statement.getResultSet();
            List<String> typeNames = Arrays.stream(result.getColumnDefinition().getFields())
                    .map(field -> field.getMysqlType().getName())
                    .toList();
            List<String> rows = new ArrayList<>();
            result.getRows()
                    .forEachRemaining(row -> rows.add(IntStream.range(0, typeNames.size())
                            .mapToObj(row::getBytes)
                            .map(bytes -> bytes == null ? "NULL" : new String(bytes, UTF_8))
                            .collect(Collectors.joining("|"))));
            return formatResultSet(typeNames, rows);
        } catch (java.sql.SQLException e) {
            return "error " + e.getErrorCode();
        }
    }
}
