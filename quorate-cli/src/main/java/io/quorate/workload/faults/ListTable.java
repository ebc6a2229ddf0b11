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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The SQL of the table whose rows are lists of tokens. Each migration changes its generation, which a result shows
 * three ways: in the name and the value of one column, and in the type of {@code last_token}. The columns {@code
 * reference} and {@code parity} are functions of the key, so a reader can check them after any conversion.
 */
final class ListTable {
    static final String NAME = TableLayout.DATABASE + ".lists";

    private static final String INSERT = "INSERT INTO " + NAME + " (id, reference, parity, last_token, tokens) VALUES ";
    private static final String APPEND =
            INSERT + "(?, ?, ?, ?, ?) ON DUPLICATE KEY UPDATE last_token = ?, tokens = CONCAT(tokens, ?)";
    private static final String TOTALS =
            "SELECT COUNT(*), SUM(id), SUM(last_token) FROM " + NAME + " FORCE INDEX (%s) WHERE %s >= 0";
    private static final String GENERATION_PREFIX = "generation_";
    private static final String RETAINED_COLUMN = "previous_generation";
    private static final Set<String> OPTIONAL_COLUMNS = Set.of(RETAINED_COLUMN, "serial_number");
    private static final int GENERATION_COLUMN = 6;
    private static final int ROWS_PER_INSERT = 1000;
    private static final long DUPLICATE_KEY_OFFSET = 1L << 40;

    /** The result of one SELECT. */
    record Rows(int generation, long rowCount, Map<Long, List<Long>> lists) {}

    private ListTable() {}

    static void createTable(SqlEndpoint primary, int rowCount) {
        primary.executeStatements(
                "CREATE DATABASE IF NOT EXISTS " + TableLayout.DATABASE,
                "DROP TABLE IF EXISTS " + NAME,
                formatCreateTable());
        for (int firstKey = 1; firstKey <= rowCount; firstKey += ROWS_PER_INSERT) {
            primary.executeStatements(INSERT
                    + IntStream.rangeClosed(firstKey, Math.min(rowCount, firstKey + ROWS_PER_INSERT - 1))
                            .mapToObj(key -> "(%d, %d, '%s', 0, '')".formatted(key, getReference(key), getParity(key)))
                            .collect(Collectors.joining(", ")));
        }
    }

    static String formatCreateTable() {
        return """
                CREATE TABLE %s (id BIGINT NOT NULL PRIMARY KEY, reference BIGINT NOT NULL, \
                parity ENUM('even', 'odd') NOT NULL, %s, tokens VARCHAR(4000) NOT NULL, %s, \
                KEY by_token (last_token))""".formatted(NAME, formatLastTokenColumn(0), formatGenerationColumn(0));
    }

    /** Returns the clauses that change the generation. They drop its old column unless {@code retainsColumn}. */
    static String formatGenerationChange(int from, int to, boolean retainsColumn) {
        String removal = retainsColumn
                ? "RENAME COLUMN " + GENERATION_PREFIX + from + " TO " + RETAINED_COLUMN
                : "DROP COLUMN " + GENERATION_PREFIX + from;
        return "%s, ADD COLUMN %s AFTER tokens, MODIFY %s"
                .formatted(removal, formatGenerationColumn(to), formatLastTokenColumn(to));
    }

    static boolean hasWideToken(int generation) {
        return generation % 2 == 1;
    }

    /** Returns the key of the one other row that has the {@code reference} of row {@code key}. */
    static long getDuplicateKey(long key) {
        return key + DUPLICATE_KEY_OFFSET;
    }

    /** Inserts a row whose list is {@code token}. A duplicate under any unique index is an error. */
    static int insertRow(SqlSession session, long key, long token) throws SQLException {
        PreparedStatement statement = session.prepareStatement(INSERT + "(?, ?, ?, ?, ?)");
        bindNewRow(statement, key, token);
        return statement.executeUpdate();
    }

    /** Appends {@code token} to each row, creating those that are absent, and returns the affected row count. */
    static int appendToken(SqlSession session, List<Long> keys, long token) throws SQLException {
        PreparedStatement statement = session.prepareStatement(APPEND);
        int affectedRowCount = 0;
        for (long key : keys) {
            bindNewRow(statement, key, token);
            statement.setLong(6, token);
            statement.setString(7, token + "\n");
            affectedRowCount += statement.executeUpdate();
        }
        return affectedRowCount;
    }

    /** Appends {@code token} to the row whose list ends with {@code lastToken}. */
    static int appendThroughIndex(SqlSession session, long lastToken, long token) throws SQLException {
        PreparedStatement statement = session.prepareStatement(
                "UPDATE " + NAME + " SET last_token = ?, tokens = CONCAT(tokens, ?) WHERE last_token = ?");
        statement.setLong(1, token);
        statement.setString(2, token + "\n");
        statement.setLong(3, lastToken);
        return statement.executeUpdate();
    }

    static int deleteRow(SqlSession session, long key) throws SQLException {
        PreparedStatement statement = session.prepareStatement("DELETE FROM " + NAME + " WHERE id = ?");
        statement.setLong(1, key);
        return statement.executeUpdate();
    }

    static Rows readRows(SqlSession session, long firstKey, long lastKey) throws SQLException {
        PreparedStatement statement = session.prepareStatement("SELECT * FROM " + NAME + " WHERE id BETWEEN ? AND ?");
        statement.setLong(1, firstKey);
        statement.setLong(2, lastKey);
        try (ResultSet rows = statement.executeQuery()) {
            int generation = readGeneration(rows);
            Map<Long, List<Long>> lists = new HashMap<>();
            long rowCount = 0;
            for (; generation != History.MIXED_GENERATION && rows.next(); rowCount++) {
                List<Long> tokens =
                        rows.getString("tokens").lines().map(Long::valueOf).toList();
                long key = rows.getLong("id");
                lists.put(key, tokens);
                if (rows.getInt(GENERATION_COLUMN) != generation
                        || rows.getLong("reference") != getReference(key)
                        || !rows.getString("parity").equals(getParity(key))
                        || rows.getLong("last_token") != (tokens.isEmpty() ? 0 : tokens.getLast())) {
                    generation = History.MIXED_GENERATION;
                }
            }
            return new Rows(generation, rowCount, lists);
        }
    }

    static boolean containsRow(SqlSession session, long key) throws SQLException {
        return readRows(session, key, key).rowCount() > 0;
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

    private static void bindNewRow(PreparedStatement statement, long key, long token) throws SQLException {
        statement.setLong(1, key);
        statement.setLong(2, getReference(key));
        statement.setString(3, getParity(key));
        statement.setLong(4, token);
        statement.setString(5, token + "\n");
    }

    private static long getReference(long key) {
        return key % DUPLICATE_KEY_OFFSET;
    }

    private static String getParity(long key) {
        return key % 2 == 0 ? "even" : "odd";
    }

    private static int readGeneration(ResultSet rows) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        for (int column = GENERATION_COLUMN + 1; column <= columns.getColumnCount(); column++) {
            if (!OPTIONAL_COLUMNS.contains(columns.getColumnLabel(column))) {
                return History.MIXED_GENERATION;
            }
        }
        if (columns.getColumnCount() < GENERATION_COLUMN
                || !columns.getColumnLabel(GENERATION_COLUMN).startsWith(GENERATION_PREFIX)) {
            return History.MIXED_GENERATION;
        }
        int generation =
                Integer.parseInt(columns.getColumnLabel(GENERATION_COLUMN).substring(GENERATION_PREFIX.length()));
        return columns.getColumnTypeName(rows.findColumn("last_token")).equals(getLastTokenType(generation))
                ? generation
                : History.MIXED_GENERATION;
    }

    private static String getLastTokenType(int generation) {
        return hasWideToken(generation) ? "BIGINT" : "INTEGER";
    }

    private static String formatLastTokenColumn(int generation) {
        return "last_token " + getLastTokenType(generation) + " NOT NULL";
    }

    private static String formatGenerationColumn(int generation) {
        return GENERATION_PREFIX + generation + " INT NOT NULL DEFAULT " + generation;
    }
}
