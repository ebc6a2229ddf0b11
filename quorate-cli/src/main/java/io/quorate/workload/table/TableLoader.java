package io.quorate.workload.table;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the benchmark database and fills its table with multi-row inserts on parallel connections. */
public final class TableLoader {
    private static final int MAX_ROWS_PER_STATEMENT = 500;
    private static final int TARGET_STATEMENT_LENGTH = 256 * 1024;
    private static final int SAMPLE_ROW_COUNT = 500;
    private static final int MAX_ATTEMPT_COUNT = 60;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(1);
    private static final int DUPLICATE_KEY_ERROR = 1062;

    private final TableModel model;
    private final PrimaryLocator locator;
    private final List<ColumnModel> columns;
    private final int rowsPerStatement;
    private final AtomicInteger nextRow = new AtomicInteger();

    private TableLoader(TableModel model, PrimaryLocator locator) {
        this.model = model;
        this.locator = locator;
        this.columns = model.getSourceLayout().columns();
        this.rowsPerStatement =
                Math.clamp(TARGET_STATEMENT_LENGTH / estimateRowLength(model), 1, MAX_ROWS_PER_STATEMENT);
    }

    /** Replaces the table of an earlier run, if there is one. */
    public static void loadTable(List<SqlEndpoint> nodes, TableModel model, int connectionCount) {
        try (PrimaryLocator locator = new PrimaryLocator(nodes, RETRY_DELAY, _ -> {})) {
            locator.waitForPrimary()
                    .executeStatements(
                            "CREATE DATABASE IF NOT EXISTS " + TableLayout.DATABASE,
                            "DROP TABLE IF EXISTS " + TableLayout.TABLE,
                            model.getSourceLayout().formatCreateTable(TableLayout.TABLE));
            Callable<Integer> task = new TableLoader(model, locator)::insertBatches;
            Tasks.runInParallel(
                    "load " + TableLayout.TABLE, connectionCount, Collections.nCopies(connectionCount, task));
        }
    }

    private static long estimateRowLength(TableModel model) {
        long length = 0;
        for (int row = 0; row < SAMPLE_ROW_COUNT; row++) {
            for (ColumnModel column : model.getSourceLayout().columns()) {
                length += String.valueOf(model.generateValue(column, row, 0)).length();
            }
        }
        return length / SAMPLE_ROW_COUNT;
    }

    /** Inserts batches until none is left, and returns the number of rows inserted. */
    private int insertBatches() throws SQLException {
        int insertedRowCount = 0;
        try (SqlSession session = new SqlSession(RESPONSE_TIMEOUT)) {
            while (true) {
                int firstRow = nextRow.getAndAdd(rowsPerStatement);
                int rowCount = Math.min(rowsPerStatement, model.getLedger().getLoadedRowCount() - firstRow);
                if (rowCount <= 0) {
                    return insertedRowCount;
                }
                insertedRowCount += insertWithRetries(session, firstRow, rowCount);
            }
        }
    }

    /** A duplicate key after an attempt with an unknown outcome shows that this attempt was committed. */
    private int insertWithRetries(SqlSession session, int firstRow, int rowCount) throws SQLException {
        boolean mayBeCommitted = false;
        for (int attempt = 1; ; attempt++) {
            try {
                return session.execute(locator.waitForPrimary(), () -> insertRows(session, firstRow, rowCount));
            } catch (SQLException e) {
                boolean isDuplicate = e.getErrorCode() == DUPLICATE_KEY_ERROR;
                if (isDuplicate && mayBeCommitted) {
                    return rowCount;
                }
                if (isDuplicate || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                mayBeCommitted |= WriteOutcome.classifyFailure(e) == WriteOutcome.UNKNOWN;
                Timing.sleep(RETRY_DELAY);
            }
        }
    }

    private int insertRows(SqlSession session, int firstRow, int rowCount) throws SQLException {
        PreparedStatement statement = session.prepareStatement(TableLayout.formatInsert(columns, rowCount));
        int index = 1;
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            index = model.bindValues(statement, index, columns, row, 0);
        }
        return statement.executeUpdate();
    }
}
