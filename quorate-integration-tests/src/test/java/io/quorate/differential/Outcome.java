package io.quorate.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mysql.cj.jdbc.StatementImpl;
import com.mysql.cj.jdbc.result.ResultSetImpl;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Binary;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a client observes of one statement. Error messages are kept for reports, but not compared. */
sealed interface Outcome {
    record Rows(List<String> columns, List<List<String>> rows) implements Outcome {}

    record Update(long affectedRows, long insertId) implements Outcome {
        Update(long affectedRows) {
            this(affectedRows, 0);
        }

        static Update of(Statement statement) throws SQLException {
            return new Update(
                    statement.getLargeUpdateCount(),
                    statement.unwrap(StatementImpl.class).getLastInsertID());
        }
    }

    record Failure(int errorCode, String message) implements Outcome {
        /**
         * The code for a result with the type code of ENUM or SET, which MySQL sends by mistake and the driver cannot read.
         */
        static final int UNREADABLE_ENUM = 0;

        static Failure of(String sql, SQLException error) {
            if (error.getErrorCode() == 0 && !error.getMessage().matches("Unknown type '24[78]'.*")) {
                throw new AssertionError("driver error in " + sql, error);
            }
            return new Failure(error.getErrorCode(), error.getMessage());
        }
    }

    default boolean matches(Outcome other) {
        return this instanceof Failure failure ? other.hasErrorCode(failure.errorCode()) : equals(other);
    }

    default boolean hasErrorCode(int errorCode) {
        return this instanceof Failure failure && failure.errorCode() == errorCode;
    }

    /** Describes this outcome; of two result sets, only the first row that differs. */
    default String describeDifference(Outcome other) {
        if (!(this instanceof Rows(List<String> columns, List<List<String>> rows))) {
            return toString();
        }
        int index = other instanceof Rows otherRows
                ? Math.max(0, Arrays.mismatch(rows.toArray(), otherRows.rows().toArray()))
                : 0;
        return "row %d of %d: %s, columns: %s"
                .formatted(index, rows.size(), index < rows.size() ? rows.get(index) : "none", columns);
    }

    static Outcome executeStatement(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return statement.execute(sql)
                    ? readRows(statement.getResultSet(), !sql.startsWith("SHOW") && !sql.contains("information_schema"))
                    : Update.of(statement);
        } catch (SQLException e) {
            return Failure.of(sql, e);
        }
    }

    /** Reads integers by value, because the width of a computed one may differ, and other values as their bytes. */
    static Rows readBinaryRows(ResultSet result) throws SQLException {
        List<String> columns = describeColumns(result, true);
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= columns.size(); column++) {
                row.add(
                        result.getMetaData().getColumnTypeName(column).contains("INT")
                                ? String.valueOf(result.getObject(column))
                                : describeValue(result.getBytes(column)));
            }
            rows.add(row);
        }
        return new Rows(columns, rows);
    }

    private static List<String> describeColumns(ResultSet result, boolean withTypes) throws SQLException {
        ResultSetMetaData metadata = result.getMetaData();
        List<String> columns = new ArrayList<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            columns.add(metadata.getColumnLabel(column) + (withTypes ? " " + describeType(metadata, column) : ""));
        }
        return columns;
    }

    private static Rows readRows(ResultSet result, boolean withTypes) throws SQLException {
        List<String> columns = describeColumns(result, withTypes);
        List<List<String>> rows = new ArrayList<>();
        // The driver's own rows hold the bytes that the server sent, which its getters would reformat.
        ((ResultSetImpl) result)
                .getRows()
                .forEachRemaining(row -> rows.add(IntStream.range(0, columns.size())
                        .mapToObj(column -> describeValue(row.getBytes(column)))
                        .toList()));
        return new Rows(columns, rows);
    }

    static String describeValue(byte @Nullable [] bytes) {
        if (bytes == null) {
            return "NULL";
        }
        String text = new String(bytes, UTF_8);
        return Arrays.equals(text.getBytes(UTF_8), bytes) ? SqlQuoting.quoteString(text) : new Binary(bytes).toString();
    }

    /** Returns the whole type of a table column, and the type without its width for an expression. */
    private static String describeType(ResultSetMetaData metadata, int column) throws SQLException {
        String name = metadata.getColumnTypeName(column);
        if (!metadata.getCatalogName(column).isEmpty()) {
            return "%s(%d,%d) nullable=%d"
                    .formatted(
                            name,
                            metadata.getPrecision(column),
                            metadata.getScale(column),
                            metadata.isNullable(column));
        }
        int scale = metadata.unwrap(com.mysql.cj.jdbc.result.ResultSetMetaData.class)
                .getFields()[column - 1]
                .getDecimals();
        return (name.matches("DECIMAL.*|.*TIME.*") ? name + " scale=" + scale : name)
                .replaceAll("TINY|SMALL|MEDIUM|BIG|LONG|VAR|(?<!INT) UNSIGNED", "")
                .replaceAll("TEXT|ENUM|SET", "CHAR")
                .replace("BLOB", "BINARY");
    }
}
