package io.quorate.workload.load;

import static java.util.Objects.requireNonNull;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.table.ColumnModel;
import io.quorate.workload.table.RowChecker;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One connection that sends scheduled reads and checks the layout and the values of every result. */
final class TableReader {
    private static final int RANGE_READ_PERCENT = 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(1);
    private static final int RANGE_LIMIT = 10;
    private static final String RANGE_COLUMN = "customer_id";
    private static final String RANGE_READ = "SELECT * FROM " + TableLayout.TABLE
            + " WHERE customer_id = ? ORDER BY customer_id, created_at LIMIT " + RANGE_LIMIT;

    private final TableModel model;
    private final GroupMonitor monitor;
    private final GroupEndpoints.@Nullable Router router;
    private final LoadFindings findings;
    private final Consumer<ReadAnomaly> anomalies;
    private final List<NodeObservation> nodeRanking;
    private final String pointRead;
    private final List<ColumnModel> keyColumns;
    private final List<ColumnModel> rangeColumns;
    private final RowChecker sourceChecker;
    private final RowChecker targetChecker;
    private final SqlSession session;
    /** The connection that last showed the new layout. A router promises monotonic reads for each connection. */
    private int targetLayoutConnection = -1;

    TableReader(
            TableModel model,
            GroupMonitor monitor,
            GroupEndpoints.@Nullable Router router,
            LoadFindings findings,
            Consumer<ReadAnomaly> anomalies,
            int readerIndex) {
        TableLayout layout = model.getSourceLayout();
        this.model = model;
        this.monitor = monitor;
        this.router = router;
        this.session = monitor.createReadSession();
        this.findings = findings;
        this.anomalies = anomalies;
        this.nodeRanking = GroupMonitor.rankNodes(monitor.getNodes(), readerIndex);
        this.pointRead = layout.formatPointRead();
        this.keyColumns = layout.getKeyColumns();
        this.rangeColumns = List.of(layout.getColumn(RANGE_COLUMN));
        this.sourceChecker = new RowChecker(model, layout);
        this.targetChecker = new RowChecker(model, model.getTargetLayout());
    }

    void sendReads(
            RequestSchedule schedule,
            RowChooser chooser,
            RandomGenerator random,
            Tasks tasks,
            IntConsumer completionListener) {
        try (session) {
            while (tasks.isRunning()) {
                int request = schedule.waitForNextRequest();
                int row = chooser.chooseRow(random);
                boolean isRange = random.nextInt(100) < RANGE_READ_PERCENT;
                while (!tryRead(row, isRange, tasks)) {
                    Timing.sleep(RETRY_DELAY);
                }
                completionListener.accept(request);
            }
        }
    }

    private boolean tryRead(int row, boolean isRange, Tasks tasks) {
        NodeObservation node = router == null ? monitor.chooseReadNode(nodeRanking) : null;
        SqlEndpoint endpoint = node == null ? requireNonNull(router).readEndpoint() : node.getEndpoint();
        try {
            if (!session.execute(endpoint, () -> executeRead(endpoint, node, row, isRange))) {
                findings.wrongRows.add("%s read for row %d on %s returned values that no client wrote"
                        .formatted(isRange ? "range" : "point", row, endpoint));
            }
            return true;
        } catch (SQLException e) {
            if (tasks.isRunning() && (node == null || !node.hasProbeTimedOut())) {
                anomalies.accept(new ReadAnomaly(
                        ReadAnomaly.Kind.FAILED, row, endpoint.getName(), 0, SqlSession.describeFailure(e)));
            }
            if (node != null) {
                node.recordFailedRead();
            }
            return false;
        }
    }

    /** Records a wrong layout, and returns whether the values were right. */
    private boolean executeRead(SqlEndpoint endpoint, @Nullable NodeObservation node, int row, boolean isRange)
            throws SQLException {
        boolean requiresTarget = targetLayoutConnection == session.getConnectionCount()
                || (node != null && node.getTargetLayoutNanos() != Timing.NEVER);
        PreparedStatement statement = session.prepareStatement(isRange ? RANGE_READ : pointRead);
        model.bindValues(statement, 1, isRange ? rangeColumns : keyColumns, row, 0);
        try (ResultSet rows = statement.executeQuery()) {
            LayoutClassifier.Layout layout = monitor.getClassifier().classifyResult(rows);
            if (layout == LayoutClassifier.Layout.TARGET) {
                targetLayoutConnection = session.getConnectionCount();
                if (node != null) {
                    node.recordTargetLayout();
                }
            } else if (requiresTarget || layout == LayoutClassifier.Layout.MIXED) {
                findings.wrongLayouts.add("read on %s had layout=%s, expected %s"
                        .formatted(endpoint, layout, requiresTarget ? "TARGET" : "SOURCE or TARGET"));
                return true;
            }
            RowChecker checker = layout == LayoutClassifier.Layout.TARGET ? targetChecker : sourceChecker;
            return isRange ? checkRange(endpoint, rows, checker, row) : checkPoint(endpoint, rows, checker, row);
        }
    }

    private boolean checkPoint(SqlEndpoint endpoint, ResultSet rows, RowChecker checker, int row) throws SQLException {
        if (!rows.next()) {
            anomalies.accept(new ReadAnomaly(ReadAnomaly.Kind.ROW_ABSENT, row, endpoint.getName(), 0, ""));
            return true;
        }
        @Nullable Object[] values = checker.readRow(rows);
        return checker.getRowNumber(values) == row && checker.isPossibleState(values) && !rows.next();
    }

    private boolean checkRange(SqlEndpoint endpoint, ResultSet rows, RowChecker checker, int row) throws SQLException {
        Object expectedCustomer = model.generateValue(rangeColumns.getFirst(), row, 0);
        int rowCount = 0;
        boolean containsRow = false;
        for (; rows.next(); rowCount++) {
            @Nullable Object[] values = checker.readRow(rows);
            if (!Objects.equals(expectedCustomer, rows.getLong(RANGE_COLUMN)) || !checker.isPossibleState(values)) {
                return false;
            }
            containsRow |= checker.getRowNumber(values) == row;
        }
        if (!containsRow && rowCount != RANGE_LIMIT) {
            anomalies.accept(new ReadAnomaly(ReadAnomaly.Kind.INDEX_ENTRY_ABSENT, row, endpoint.getName(), 0, ""));
        }
        return true;
    }
}
