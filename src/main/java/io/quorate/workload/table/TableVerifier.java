package io.quorate.workload.table;

import static java.util.Objects.requireNonNull;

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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row and index entry of each node over SQL, after the load has stopped and the nodes have caught up. It
 * compares each row with the ledger, each index with the node's rows, and each node with the others.
 */
public final class TableVerifier {
    private static final int FETCH_SIZE = 2000;
    private static final String PRIMARY_INDEX = "PRIMARY";

    /**
     * What the scans found.
     *
     * @param rowCount the rows on the first node
     * @param lostOrRepeatedWrites rows that contradict what clients were told
     * @param differences indexes that differ from their table, and tables that differ between nodes
     */
    public record Result(
            List<String> nodes, long rowCount, Findings.Summary lostOrRepeatedWrites, Findings.Summary differences) {}

    /** The digests, by index name, that one scan on {@code node} computed. */
    private record Scan(SqlEndpoint node, Map<String, RowDigest> digests) {}

    private final TableLayout layout;
    private final WriteLedger ledger;
    private final RowChecker checker;
    private final Findings lostOrRepeatedWrites = new Findings();

    private TableVerifier(TableModel model, TableLayout layout) {
        this.layout = layout;
        this.ledger = model.getLedger();
        this.checker = new RowChecker(model, layout);
    }

    public static Result verifyTable(List<SqlEndpoint> nodes, TableModel model, TableLayout layout) {
        return new TableVerifier(model, layout).verifyNodes(nodes);
    }

    private Result verifyNodes(List<SqlEndpoint> nodes) {
        List<Callable<Scan>> tasks = new ArrayList<>();
        nodes.forEach(node -> tasks.add(() -> scanTable(node)));
        nodes.forEach(node -> layout.indexes().forEach(index -> tasks.add(() -> scanIndex(node, index))));
        List<Scan> scans = Tasks.runInParallel(
                "verify " + TableLayout.TABLE, Runtime.getRuntime().availableProcessors(), tasks);

        Scan reference = scans.getFirst();
        Findings differences = new Findings();
        for (Scan scan : scans) {
            scan.digests().forEach((indexName, digest) -> {
                RowDigest expected = reference.digests().get(indexName);
                if (!digest.equals(expected)) {
                    differences.add("index %s on %s has %s, expected %s from the rows on %s"
                            .formatted(indexName, scan.node(), digest, expected, reference.node()));
                }
            });
        }
        return new Result(
                nodes.stream().map(SqlEndpoint::getName).toList(),
                requireNonNull(reference.digests().get(PRIMARY_INDEX)).count(),
                lostOrRepeatedWrites.summarize(),
                differences.summarize());
    }

    /** Checks every row, and computes the digest that each index must have. */
    private Scan scanTable(SqlEndpoint node) throws SQLException {
        Map<String, int[]> positionsByIndex = new HashMap<>();
        positionsByIndex.put(
                PRIMARY_INDEX, IntStream.range(0, layout.columns().size()).toArray());
        for (TableLayout.Index index : layout.indexes()) {
            positionsByIndex.put(
                    index.name(),
                    layout.getEntryColumns(index).stream()
                            .mapToInt(layout.columns()::indexOf)
                            .toArray());
        }
        BitSet presentRows = new BitSet(ledger.getRowCount());
        Scan scan = scanRows(
                node,
                "SELECT * FROM " + TableLayout.TABLE,
                layout.columns(),
                positionsByIndex,
                values -> checkRow(node, values, presentRows));
        checkAbsentRows(node, presentRows);
        return scan;
    }

    private Scan scanIndex(SqlEndpoint node, TableLayout.Index index) throws SQLException {
        List<ColumnModel> columns = layout.getEntryColumns(index);
        int[] positions = IntStream.range(0, columns.size()).toArray();
        return scanRows(node, layout.formatIndexScan(index), columns, Map.of(index.name(), positions), _ -> {});
    }

    private static Scan scanRows(
            SqlEndpoint node,
            String query,
            List<ColumnModel> columns,
            Map<String, int[]> positionsByIndex,
            Consumer<@Nullable Object[]> rowConsumer)
            throws SQLException {
        Map<String, RowDigest> digests = new LinkedHashMap<>();
        positionsByIndex.keySet().forEach(indexName -> digests.put(indexName, RowDigest.EMPTY));
        try (Connection connection = node.openConnection();
                PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setFetchSize(FETCH_SIZE);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    @Nullable Object[] values = RowChecker.readValues(rows, columns);
                    rowConsumer.accept(values);
                    digests.replaceAll((indexName, digest) ->
                            digest.addRow(values, requireNonNull(positionsByIndex.get(indexName))));
                }
            }
        } catch (SQLException e) {
            throw new SQLException("'%s' failed on %s: %s".formatted(query, node, e.getMessage()), e);
        }
        return new Scan(node, digests);
    }

    private void checkRow(SqlEndpoint node, @Nullable Object[] values, BitSet presentRows) {
        String mismatch = checker.findFinalMismatch(values);
        int row = checker.getRowNumber(values);
        if (row >= 0) {
            if (presentRows.get(row)) {
                mismatch = "it is present twice";
            }
            presentRows.set(row);
        }
        if (mismatch != null) {
            lostOrRepeatedWrites.add(
                    "row %d on %s: %s: %.400s".formatted(row, node, mismatch, Arrays.toString(values)));
        }
    }

    private void checkAbsentRows(SqlEndpoint node, BitSet presentRows) {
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
