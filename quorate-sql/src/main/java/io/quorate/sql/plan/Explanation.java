package io.quorate.sql.plan;

import io.quorate.language.syntax.Statement;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import io.quorate.transaction.TableLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a plan in the traditional format of MySQL's EXPLAIN. Estimates are NULL, as there are no statistics. */
public final class Explanation {
    private static final ColumnType TEXT = ColumnType.ofVarchar(255, Collation.DEFAULT);
    public static final List<ResultColumn> COLUMNS = Stream.of(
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

    private Explanation() {}

    public static RowSet explainPlan(Statement.DataStatement statement, Plan plan) {
        Map<String, Object> values = new HashMap<>();
        values.put("id", 1L);
        values.put(
                "select_type",
                Text.of(
                        switch (statement) {
                            case Statement.Select _ -> "SIMPLE";
                            case Statement.Insert insert -> insert.replace() ? "REPLACE" : "INSERT";
                            case Statement.Update _ -> "UPDATE";
                            case Statement.Delete _ -> "DELETE";
                        }));
        Plan.Access access = plan.getAccess();
        if (access != null) {
            describeAccess(access).forEach((name, text) -> values.put(name, Text.of(text)));
        }
        return new RowSet(
                COLUMNS,
                List.<@Nullable Object[]>of(COLUMNS.stream()
                        .map(column -> values.get(column.name()))
                        .toArray()));
    }

    private static Map<String, String> describeAccess(Plan.Access access) {
        AccessPath path = access.path();
        Map<String, String> values = new HashMap<>(Map.of("table", access.tableAlias(), "type", path.getAccessType()));
        if (!path.isFullScan() || path.getIndexNumber() != TableLayout.PRIMARY) {
            String indexName = path.getTable().getIndex(path.getIndexNumber()).name();
            values.putAll(Map.of("possible_keys", indexName, "key", indexName));
        }
        Stream.of(
                        Map.entry("Using where", access.filters()),
                        Map.entry("Backward index scan", path.isDescending()),
                        Map.entry("Using index", path.isCovering()),
                        Map.entry("Using temporary", access.usesHashTable()),
                        Map.entry("Using filesort", access.sorts()))
                .filter(Map.Entry::getValue)
                .forEach(note -> values.merge("Extra", note.getKey(), (first, second) -> first + "; " + second));
        return values;
    }
}
