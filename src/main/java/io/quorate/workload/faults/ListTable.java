package io.quorate.workload.faults;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.history.History;
import io.quorate.workload.table.TableLayout;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SQL of the table whose rows are lists of tokens. Each migration rewrites it into the next generation, which a
 * result shows three ways: in the name and the value of its last column, and in the type of {@code last_token}.
 */
final class ListTable {
    private static final String TABLE = TableLayout.DATABASE + ".lists";
    private static final String INSERT = "INSERT INTO " + TABLE + " (id, last_token, tokens) VALUES ";
    private static final String APPEND =
            INSERT + "(?, ?, ?) ON DUPLICATE KEY UPDATE last_token = ?, tokens = CONCAT(tokens, ?)";
    private static final String TOTALS =
            "SELECT COUNT(*), SUM(id), SUM(last_token) FROM " + TABLE + " FORCE INDEX (%s) WHERE %s >= 0";
    private static final String GENERATION_PREFIX = "generation_";
    private static final int LAST_TOKEN_COLUMN = 2;
    private static final int TOKENS_COLUMN = 3;
    private static final int GENERATION_COLUMN = 4;
    private static final int ROWS_PER_INSERT = 1000;

    /** Successive migrations also make these changes in turn. None of them changes a result. */
    private static final List<String> ADDITIONAL_CHANGES = List.of(
            "COMMENT 'rewritten'",
            "DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)",
            "DROP KEY by_token, ADD UNIQUE KEY by_token (last_token, id)",
            "CONVERT TO CHARACTER SET latin1",
            "DROP PRIMARY KEY, ADD PRIMARY KEY (id), MODIFY id BIGINT UNSIGNED NOT NULL",
            "DROP KEY by_token, ADD KEY by_token (last_token DESC, tokens(8))",
            "MODIFY tokens VARCHAR(4000) CHARACTER SET utf8mb4 NOT NULL, MODIFY id BIGINT NOT NULL");

    /** The result of one SELECT. */
    record Rows(int generation, long rowCount, Map<Long, List<Long>> lists) {}

    private ListTable() {}

    static void createTable(SqlEndpoint primary, int rowCount) {
        primary.executeStatements(
                "CREATE DATABASE IF NOT EXISTS " + TableLayout.DATABASE,
                "DROP TABLE IF EXISTS " + TABLE,
                "CREATE TABLE %s (id BIGINT NOT NULL PRIMARY KEY, %s, tokens VARCHAR(4000) NOT NULL, %s, KEY by_token (last_token))"
                        .formatted(TABLE, formatLastTokenColumn(0), formatGenerationColumn(0)));
        for (int firstKey = 1; firstKey <= rowCount; firstKey += ROWS_PER_INSERT) {
            primary.executeStatements(INSERT
                    + IntStream.rangeClosed(firstKey, Math.min(rowCount, firstKey + ROWS_PER_INSERT - 1))
                            .mapToObj(key -> "(" + key + ", 0, '')")
                            .collect(Collectors.joining(", ")));
        }
    }

    /** Returns the statement that migrates the table from {@code generation} to the next. */
    static String formatMigration(int generation) {
        return "ALTER TABLE %s DROP COLUMN %s, ADD COLUMN %s, MODIFY %s, %s, ALGORITHM=COPY"
                .formatted(
                        TABLE,
                        GENERATION_PREFIX + generation,
                        formatGenerationColumn(generation + 1),
                        formatLastTokenColumn(generation + 1),
                        ADDITIONAL_CHANGES.get(generation % ADDITIONAL_CHANGES.size()));
    }

    /** Appends {@code token} to each row, creating those that are absent, and returns the affected row count. */
    static int appendToken(SqlSession session, List<Long> keys, long token) throws SQLException {
        PreparedStatement statement = session.prepareStatement(APPEND);
        int affectedRowCount = 0;
        for (long key : keys) {
            statement.setLong(1, key);
            statement.setLong(2, token);
            statement.setString(3, token + "\n");
            statement.setLong(4, token);
            statement.setString(5, token + "\n");
            affectedRowCount += statement.executeUpdate();
        }
        return affectedRowCount;
    }

    /** Appends {@code token} to the row whose list ends with {@code lastToken}. */
    static int appendThroughIndex(SqlSession session, long lastToken, long token) throws SQLException {
        PreparedStatement statement = session.prepareStatement(
                "UPDATE " + TABLE + " SET last_token = ?, tokens = CONCAT(tokens, ?) WHERE last_token = ?");
        statement.setLong(1, token);
        statement.setString(2, token + "\n");
        statement.setLong(3, lastToken);
        return statement.executeUpdate();
    }

    static int deleteRow(SqlSession session, long key) throws SQLException {
        PreparedStatement statement = session.prepareStatement("DELETE FROM " + TABLE + " WHERE id = ?");
        statement.setLong(1, key);
        return statement.executeUpdate();
    }

    static Rows readRows(SqlSession session, long firstKey, long lastKey) throws SQLException {
        PreparedStatement statement = session.prepareStatement("SELECT * FROM " + TABLE + " WHERE id BETWEEN ? AND ?");
        statement.setLong(1, firstKey);
        statement.setLong(2, lastKey);
        try (ResultSet rows = statement.executeQuery()) {
            int generation = readGeneration(rows.getMetaData());
            Map<Long, List<Long>> lists = new HashMap<>();
            long rowCount = 0;
            for (; generation != History.MIXED_GENERATION && rows.next(); rowCount++) {
                List<Long> tokens =
                        rows.getString(TOKENS_COLUMN).lines().map(Long::valueOf).toList();
                lists.put(rows.getLong(1), tokens);
                if (rows.getInt(GENERATION_COLUMN) != generation
                        || rows.getLong(LAST_TOKEN_COLUMN) != (tokens.isEmpty() ? 0 : tokens.getLast())) {
                    generation = History.MIXED_GENERATION;
                }
            }
            return new Rows(generation, rowCount, lists);
        }
    }

    static History.IndexAudit auditIndex(SqlSession session, String node) throws SQLException {
        long startNanos = Timing.getNanos();
        return session.runTransaction(() -> {
            List<Long> rowTotals = readTotals(session, TOTALS.formatted("PRIMARY", "id"));
            List<Long> indexTotals = readTotals(session, TOTALS.formatted("by_token", "last_token"));
            return new History.IndexAudit(node, TimeRange.endNow(startNanos), rowTotals, indexTotals);
        });
    }

    private static List<Long> readTotals(SqlSession session, String query) throws SQLException {
        try (ResultSet rows = session.prepareStatement(query).executeQuery()) {
            return rows.next() ? List.of(rows.getLong(1), rows.getLong(2), rows.getLong(3)) : List.of();
        }
    }

    private static int readGeneration(ResultSetMetaData columns) throws SQLException {
        if (columns.getColumnCount() != GENERATION_COLUMN
                || !columns.getColumnLabel(GENERATION_COLUMN).startsWith(GENERATION_PREFIX)) {
            return History.MIXED_GENERATION;
        }
        int generation =
                Integer.parseInt(columns.getColumnLabel(GENERATION_COLUMN).substring(GENERATION_PREFIX.length()));
        return columns.getColumnTypeName(LAST_TOKEN_COLUMN).equals(getLastTokenType(generation))
                ? generation
                : History.MIXED_GENERATION;
    }

    private static String getLastTokenType(int generation) {
        return generation % 2 == 0 ? "INTEGER" : "BIGINT";
    }

    private static String formatLastTokenColumn(int generation) {
        return "last_token " + getLastTokenType(generation) + " NOT NULL";
    }

    private static String formatGenerationColumn(int generation) {
        return GENERATION_PREFIX + generation + " INT NOT NULL DEFAULT " + generation;
    }
}
