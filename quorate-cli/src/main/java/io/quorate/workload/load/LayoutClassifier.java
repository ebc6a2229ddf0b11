package io.quorate.workload.load;

import io.quorate.base.OperationException;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;

/**
 * Tells from its column metadata which layout a result has. The expected metadata comes from empty tables made with
 * CREATE TABLE, so it does not depend on the migration under test.
 */
record LayoutClassifier(long sourceSignature, long targetSignature) {
    private static final String SCRATCH_TABLE = TableLayout.DATABASE + ".expected_layout";

    enum Layout {
        SOURCE,
        TARGET,
        MIXED
    }

    static LayoutClassifier create(SqlEndpoint primary, TableModel model) {
        return new LayoutClassifier(
                readSignature(primary, model.getSourceLayout()), readSignature(primary, model.getTargetLayout()));
    }

    /** Returns false for a change that leaves the column metadata as it is. Every result is then {@code SOURCE}. */
    boolean distinguishesLayouts() {
        return sourceSignature != targetSignature;
    }

    Layout classifyResult(ResultSet rows) throws SQLException {
        long signature = computeSignature(rows.getMetaData());
        if (signature == sourceSignature) {
            return Layout.SOURCE;
        }
        return signature == targetSignature ? Layout.TARGET : Layout.MIXED;
    }

    private static long readSignature(SqlEndpoint primary, TableLayout layout) {
        String dropStatement = "DROP TABLE IF EXISTS " + SCRATCH_TABLE;
        primary.executeStatements(dropStatement, layout.formatCreateTable(SCRATCH_TABLE));
        try (Connection connection = primary.openConnection();
                Statement statement = connection.createStatement()) {
            long signature = computeSignature(
                    statement.executeQuery("SELECT * FROM " + SCRATCH_TABLE).getMetaData());
            statement.execute(dropStatement);
            return signature;
        } catch (SQLException e) {
            throw OperationException.ofFailure(
                    "cannot read the columns of %s on %s".formatted(SCRATCH_TABLE, primary), e);
        }
    }

    private static long computeSignature(ResultSetMetaData columns) throws SQLException {
        long signature = 0;
        for (int index = 1; index <= columns.getColumnCount(); index++) {
            signature = signature * 1_000_003
                    + Objects.hash(
                            columns.getColumnLabel(index),
                            columns.getColumnType(index),
                            columns.getPrecision(index),
                            columns.getScale(index),
                            columns.isSigned(index),
                            columns.isNullable(index));
        }
        return signature;
    }
}
