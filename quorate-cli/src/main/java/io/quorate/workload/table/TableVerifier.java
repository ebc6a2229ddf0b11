package io.quorate.workload.table;

import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.client.SqlEndpoint;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row and index entry of each node over SQL, after the load has stopped and the nodes have caught up. The
 * first node's rows are compared with the ledger one by one; every index of every node, the primary one included, must
 * then have the count and checksum that those rows give.
 */
public final class TableVerifier {
    private static final int FETCH_SIZE = 2000;
    private static final int RANGE_COUNT = 8;
    private static final String PRIMARY_INDEX = "PRIMARY";

    /**
     * What the scans found.
     *
     * @param lostOrRepeatedWrites rows that contradict what clients were told
     * @param differences indexes that differ from their table, and tables that differ between nodes
     */
    public record Result(
            List<String> nodes, long rowCount, Findings.Summary lostOrRepeatedWrites, Findings.Summary differences) {
        public static final Result SKIPPED =
                new Result(List.of(), 0, new Findings().summarize(), new Findings().summarize());
    }

    private record NodeIndex(SqlEndpoint node, String indexName) {}

    private final TableLayout layout;
    private final WriteLedger ledger;
    private final RowChecker checker;
    private final Consumer<@Nullable Object[]> rowListener;
    private final Findings lostOrRepeatedWrites = new Findings();
    private final BitSet presentRows = new BitSet();
    private final Map<String, RowDigest> expectedDigests = new ConcurrentHashMap<>();
    private final Map<NodeIndex, RowDigest> actualDigests = new ConcurrentHashMap<>();

    private TableVerifier(TableModel model, TableLayout layout, Consumer<@Nullable Object[]> rowListener) {
        this.rowListener = rowListener;
        this.layout = layout;
        this.ledger = model.getLedger();
        this.checker = new RowChecker(model, layout);
    }

    /** {@code rowListener} receives each row of the first node, on several threads. */
    public static Result verifyTable(
            List<SqlEndpoint> nodes, TableModel model, TableLayout layout, Consumer<@Nullable Object[]> rowListener) {
        return new TableVerifier(model, layout, rowListener).verifyNodes(nodes);
    }

    private Result verifyNodes(List<SqlEndpoint> nodes) {
        SqlEndpoint reference = nodes.getFirst();
        List<Callable<Long>> scans = new ArrayList<>();
        // Consecutive scans go to different nodes, so that all nodes work at once.
        for (TableLayout.Index index : layout.indexes()) {
            for (SqlEndpoint node : nodes) {
                scans.add(() -> digestIndex(
                        new NodeIndex(node, index.name()),
                        layout.formatIndexScan(index),
                        layout.getEntryColumns(index)));
            }
        }
        for (String query : listRangeQueries()) {
            for (SqlEndpoint node : nodes) {
                scans.add(
                        node.equals(reference)
                                ? () -> checkRows(node, query)
                                : () -> digestIndex(new NodeIndex(node, PRIMARY_INDEX), query, layout.columns()));
            }
        }
        Tasks.runInParallel(
                "verify " + TableLayout.TABLE, 2 * Runtime.getRuntime().availableProcessors(), scans);
        checkAbsentRows(reference);

        Findings differences = new Findings();
        actualDigests.forEach((index, digest) -> {
            RowDigest expected = expectedDigests.get(index.indexName());
            if (!digest.equals(expected)) {
                differences.add("index %s on %s has %s, expected %s from the rows on %s"
                        .formatted(index.indexName(), index.node(), digest, expected, reference));
            }
        });
        return new Result(
                nodes.stream().map(SqlEndpoint::getName).toList(),
                presentRows.cardinality(),
                lostOrRepeatedWrites.summarize(),
                differences.summarize());
    }

    /** Returns queries that together read each row once. */
    private List<String> listRangeQueries() {
        String query = "SELECT * FROM " + TableLayout.TABLE;
        if (!layout.primaryKey().equals(List.of("id"))) {
            return List.of(query);
        }
        long rangeSize = ledger.getRowCount() / RANGE_COUNT;
        List<String> queries = new ArrayList<>(List.of(query + " WHERE id < " + rangeSize));
        for (int range = 1; range < RANGE_COUNT; range++) {
            queries.add(query + " WHERE id >= " + range * rangeSize
                    + (range < RANGE_COUNT - 1 ? " AND id < " + (range + 1) * rangeSize : ""));
        }
        return queries;
    }

    /** Checks each row of {@code query}, adds it to the expected digest of each index, and returns the row count. */
    private long checkRows(SqlEndpoint node, String query) throws SQLException {
        Map<String, RowDigest.Builder> digests = new LinkedHashMap<>();
        digests.put(PRIMARY_INDEX, new RowDigest.Builder(layout.columns(), layout.columns()));
        layout.indexes()
                .forEach(index -> digests.put(
                        index.name(), new RowDigest.Builder(layout.columns(), layout.getEntryColumns(index))));
        BitSet rangeRows = new BitSet();
        long rowCount = scanRows(node, query, layout.columns(), values -> {
            checkRow(node, values, rangeRows);
            rowListener.accept(values);
            digests.values().forEach(digest -> digest.addRow(values));
        });
        digests.forEach((indexName, digest) -> expectedDigests.merge(indexName, digest.build(), RowDigest::add));
        addPresentRows(node, rangeRows);
        return rowCount;
    }

    private long digestIndex(NodeIndex index, String query, List<ColumnModel> columns) throws SQLException {
        RowDigest.Builder digest = new RowDigest.Builder(columns, columns);
        long rowCount = scanRows(index.node(), query, columns, digest::addRow);
        actualDigests.merge(index, digest.build(), RowDigest::add);
        return rowCount;
    }

    private static long scanRows(
            SqlEndpoint node, String query, List<ColumnModel> columns, Consumer<@Nullable Object[]> rowConsumer)
            throws SQLException {
        try (Connection connection = node.openConnection();
                PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setFetchSize(FETCH_SIZE);
            long rowCount = 0;
            for (ResultSet rows = statement.executeQuery(); rows.next(); rowCount++) {
                rowConsumer.accept(RowChecker.readValues(rows, columns));
            }
            return rowCount;
        } catch (SQLException e) {
            throw new SQLException("'%s' failed on %s: %s".formatted(query, node, e.getMessage()), e);
        }
    }

    private void checkRow(SqlEndpoint node, @Nullable Object[] values, BitSet rangeRows) {
        String mismatch = checker.findFinalMismatch(values);
        int row = checker.getRowNumber(values);
        if (row >= 0) {
            if (rangeRows.get(row)) {
                mismatch = "it is present twice";
            }
            rangeRows.set(row);
        }
        if (mismatch != null) {
            lostOrRepeatedWrites.add(
                    "row %d on %s: %s: %.400s".formatted(row, node, mismatch, Arrays.toString(values)));
        }
    }

    private synchronized void addPresentRows(SqlEndpoint node, BitSet rangeRows) {
        rangeRows.stream()
                .filter(presentRows::get)
                .forEach(row -> lostOrRepeatedWrites.add("row %d is present twice on %s".formatted(row, node)));
        presentRows.or(rangeRows);
    }

    private void checkAbsentRows(SqlEndpoint node) {
        for (int row = presentRows.nextClearBit(0);
                row < ledger.getRowCount();
                row = presentRows.nextClearBit(row + 1)) {
            if (ledger.mustExist(row)) {
                lostOrRepeatedWrites.add("row %d (id=%d) is missing on %s".formatted(row, ledger.getId(row), node));
            } else if (ledger.getField(row, WriteLedger.Field.ACKNOWLEDGED_DELETES) > 1) {
                lostOrRepeatedWrites.add("row %d (id=%d) was deleted twice".formatted(row, ledger.getId(row)));
            }
        }
    }
}
