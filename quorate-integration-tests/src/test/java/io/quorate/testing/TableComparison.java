package io.quorate.testing;

import static io.quorate.testing.SqlAssertions.queryColumn;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.quorate.schema.SqlQuoting;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Compares the tables of a MySQL server with those of a group. */
public final class TableComparison {
    private TableComparison() {}

    /** Compares the indexes and the bytes of every value, through a driver and queries that neither the import nor the binary log uses. */
    public static void assertSameTables(Connection expected, Connection actual, String database) throws SQLException {
        List<String> tables = queryColumn(expected, "SHOW TABLES FROM " + database);
        assertThat(queryColumn(actual, "SHOW TABLES FROM " + database))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(tables);
        for (String table : tables) {
            String condition = " WHERE TABLE_SCHEMA = '%s' AND TABLE_NAME = '%s'".formatted(database, table);
            // The text of a FLOAT has only six digits.
            String items = String.join(
                    "",
                    queryColumn(
                            expected,
                            "SELECT CONCAT(', ', COLUMN_NAME, ' * 1e0') FROM information_schema.COLUMNS" + condition
                                    + " AND DATA_TYPE = 'float'"));
            for (String query : List.of(
                    "SELECT *%s FROM %s.%s".formatted(items, database, SqlQuoting.quoteIdentifier(table)),
                    "SELECT INDEX_NAME, SEQ_IN_INDEX, COLUMN_NAME, NON_UNIQUE, COLLATION, SUB_PART FROM information_schema.STATISTICS"
                            + condition)) {
                assertSameRows(expected, actual, query);
            }
        }
    }

    public static void assertSameRows(Connection expected, Connection actual, String query) throws SQLException {
        assertIterableEquals(readSortedRows(expected, query), readSortedRows(actual, query), query);
    }

    private static List<String> readSortedRows(Connection connection, String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    byte[] value = result.getBytes(index);
                    row.add(value == null ? "NULL" : value.length + ":" + new String(value, ISO_8859_1));
                }
                rows.add(row.toString());
            }
        }
        return rows.stream().sorted().toList();
    }
}
