package io.quorate.sql.plan;

import io.quorate.language.syntax.Statement;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import io.quorate.transaction.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a plan in the traditional format of MySQL's EXPLAIN, with one row for each table and without estimates. */
public final class Explanation {
    private static final String SORT_NOTE = "Using filesort";
    private static final String HASH_TABLE_NOTE = "Using temporary";
    private static final ColumnType TEXT = ColumnType.ofVarchar(255, Collation.DEFAULT);
    private static final List<ResultColumn> COLUMNS = Stream.of(
                    "id",
                    "select_type",
                    "table",
                    "partitions",
                    "type",
                    "possible_keys",
                    "key",
                    "key_len",
                    "ref",
                    "rows",
                    "filtered",
                    "Extra")
            .map(name -> ResultColumn.of(
                    name,
                    switch (name) {
                        case "id", "rows" -> ColumnType.BIGINT_UNSIGNED;
                        case "filtered" -> ColumnType.DOUBLE;
                        default -> TEXT;
                    }))
            .toList();

    /** A query of the statement, and the notes for its next table. */
    private record Query(long id, String type, SequencedSet<String> notes) {}

    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final Deque<Runnable> derivedQueries = new ArrayDeque<>();
    private long queryCount;

    private Explanation() {}

    public static RowSet explainPlan(Statement.Explain explain, StatementPlan plan) {
        if (explain.isTree()) {
            return PlanPrinter.printPlan(plan);
        }
        Explanation explanation = new Explanation();
        explanation.addQuery(
                plan.root().getTree(),
                switch (explain.statement()) {
                    case Statement.Select _ -> plan.subqueries().isEmpty() ? "SIMPLE" : "PRIMARY";
                    case Statement.Insert insert -> insert.replace() ? "REPLACE" : "INSERT";
                    case Statement.Update _, Statement.JoinUpdate _ -> "UPDATE";
                    case Statement.Delete _, Statement.JoinDelete _ -> "DELETE";
                });
        for (StatementPlan.Subquery subquery : plan.subqueries()) {
            explanation.addQuery(subquery.rows(), subquery.constant() ? "SUBQUERY" : "DEPENDENT SUBQUERY");
        }
        return new RowSet(COLUMNS, explanation.rows);
    }

    private void addQuery(@Nullable PlanNode tree, String type) {
        Query query = new Query(++queryCount, type, new LinkedHashSet<>());
        int previousRowCount = rows.size();
        if (tree != null) {
            addTables(tree, query);
        }
        if (rows.size() == previousRowCount) {
            addRow(query, Map.of());
        }
        while (!derivedQueries.isEmpty()) {
            derivedQueries.removeFirst().run();
        }
    }

    private void addTables(PlanNode node, Query query) {
        switch (node) {
            case TableScan scan -> addScan(scan, query);
            case PlanNode.SystemTableScan scan -> addRow(query, Map.of("table", scan.alias(), "type", "ALL"));
            case PlanNode.DerivedTable derived -> {
                addRow(query, Map.of("table", derived.alias().isEmpty() ? "<union>" : derived.alias(), "type", "ALL"));
                derivedQueries.add(
                        () -> addQuery(derived.input(), derived.alias().isEmpty() ? "UNION" : "DERIVED"));
            }
            default -> {
                switch (node) {
                    case PlanNode.Sort _ -> query.notes().addFirst(SORT_NOTE);
                    case PlanNode.Distinct _ -> query.notes().addFirst(HASH_TABLE_NOTE);
                    case Aggregate aggregate
                    when aggregate.usesHashTable() -> query.notes().addFirst(HASH_TABLE_NOTE);
                    case HashLookup _ -> query.notes().add("Using join buffer (hash join)");
                    default -> {}
                }
                PlanPrinter.listInputs(node).forEach(input -> addTables(input, query));
            }
        }
    }

    private void addScan(TableScan scan, Query query) {
        AccessPath path = scan.read().path();
        Map<String, String> values =
                new HashMap<>(Map.of("table", scan.table().reference().source().alias(), "type", path.getAccessType()));
        if (!path.isFullScan() || path.getIndexNumber() != TableLayout.PRIMARY) {
            String indexName = path.getTable().getIndex(path.getIndexNumber()).name();
            values.putAll(Map.of("possible_keys", indexName, "key", indexName));
        }
        Stream.of(
                        Map.entry("Using index", path.isCovering()),
                        Map.entry("Backward index scan", path.isDescending()),
                        Map.entry("Using where", scan.filters()))
                .filter(Map.Entry::getValue)
                .forEach(note -> query.notes().addFirst(note.getKey()));
        if (scan.read().ordering() != null) {
            query.notes().add(SORT_NOTE);
        }
        addRow(query, values);
    }

    private void addRow(Query query, Map<String, String> texts) {
        Map<String, Object> values = new HashMap<>(Map.of("id", query.id(), "select_type", Text.of(query.type())));
        texts.forEach((name, text) -> values.put(name, Text.of(text)));
        if (!query.notes().isEmpty()) {
            values.put("Extra", Text.of(String.join("; ", query.notes())));
            query.notes().clear();
        }
        rows.add(COLUMNS.stream().map(column -> values.get(column.name())).toArray());
    }
}
