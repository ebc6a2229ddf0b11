package io.quorate.sql.plan;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders a plan for EXPLAIN FORMAT=TREE, with one line for each node. */
final class PlanPrinter {
    private static final String INDENT = "    ";

    private final StringBuilder text = new StringBuilder();

    private PlanPrinter() {}

    static RowSet printPlan(StatementPlan plan) {
        PlanPrinter printer = new PlanPrinter();
        PlanNode tree = plan.root().getTree();
        printer.printNode(tree == null ? new PlanNode.SingleRow(0) : tree, 0);
        for (StatementPlan.Subquery subquery : plan.subqueries()) {
            printer.printLine(subquery.constant() ? "Subquery, run once" : "Subquery, run for each row", 0);
            printer.printNode(subquery.rows(), 1);
        }
        return new RowSet(
                List.of(ResultColumn.of(
                        "EXPLAIN", ColumnType.of(TypeKind.LONGTEXT).withCollation(Collation.DEFAULT))),
                List.<@Nullable Object[]>of(new Object[] {Text.of(printer.text.toString())}));
    }

    /** Returns the inputs of {@code node} in the order in which they are read. */
    static List<PlanNode> listInputs(PlanNode node) {
        return switch (node) {
            case PlanNode.SingleRow _, PlanNode.SystemTableScan _, TableScan _ -> List.of();
            case PlanNode.DerivedTable derived -> List.of(derived.input());
            case PlanNode.Filter filter -> List.of(filter.input());
            case PlanNode.ConstantFilter filter -> List.of(filter.input());
            case PlanNode.Project project -> List.of(project.input());
            case PlanNode.Distinct distinct -> List.of(distinct.input());
            case PlanNode.Sort sort -> List.of(sort.input());
            case PlanNode.Slice slice -> List.of(slice.input());
            case PlanNode.Append append -> append.inputs();
            case Aggregate aggregate -> List.of(aggregate.input());
            case HashLookup lookup -> List.of(lookup.input());
            case NestedLoopJoin join ->
                join.outer() instanceof PlanNode.SingleRow
                        ? List.of(join.inner())
                        : List.of(join.outer(), join.inner());
            case OuterJoin join -> List.of(join.preserved(), join.optional());
        };
    }

    private void printNode(PlanNode node, int depth) {
        String description = describeNode(node);
        if (description != null) {
            printLine(description, depth);
        }
        listInputs(node).forEach(input -> printNode(input, description == null ? depth : depth + 1));
    }

    private void printLine(String description, int depth) {
        text.repeat(INDENT, depth).append("-> ").append(description).append('\n');
    }

    /** Returns null for a node that only rearranges columns. */
    private static @Nullable String describeNode(PlanNode node) {
        return switch (node) {
            case PlanNode.SingleRow _ -> "Single row";
            case PlanNode.SystemTableScan scan -> "System table scan on " + scan.alias();
            case TableScan scan -> describeScan(scan);
            case PlanNode.DerivedTable derived -> derived.alias().isEmpty() ? null : "Derived table " + derived.alias();
            case PlanNode.Filter _ -> "Filter";
            case PlanNode.ConstantFilter _ -> "Constant filter";
            case PlanNode.Project _ -> null;
            case PlanNode.Distinct _ -> "Remove duplicates";
            case PlanNode.Sort _ -> "Sort";
            case PlanNode.Slice _ -> "Limit";
            case PlanNode.Append _ -> "Append";
            case Aggregate aggregate -> aggregate.usesHashTable() ? "Aggregate using a hash table" : "Aggregate";
            case HashLookup lookup -> lookup.buildKeys().isEmpty() ? "Materialize" : "Hash lookup";
            case NestedLoopJoin join -> join.outer() instanceof PlanNode.SingleRow ? null : "Nested loop inner join";
            case OuterJoin _ -> "Nested loop left join";
        };
    }

    private static String describeScan(TableScan scan) {
        AccessPath path = scan.read().path();
        String operation = switch (path.getAccessType()) {
            case "ALL" -> "Table scan";
            case "index" -> "Index scan";
            case "range" -> "Index range scan";
            case "ref" -> "Index lookup";
            default -> "Single-row index lookup";
        };
        return "%s on %s using %s%s%s%s"
                .formatted(
                        operation,
                        scan.table().reference().source().alias(),
                        path.getTable().getIndex(path.getIndexNumber()).name(),
                        path.isCovering() ? ", covering" : "",
                        path.isDescending() ? ", reverse" : "",
                        switch (scan.table().getMode()) {
                            case SNAPSHOT -> "";
                            case WRITE_SOURCE -> ", with shared locks at REPEATABLE READ";
                            case SHARED, EXPRESSION_SOURCE, POSSIBLE_TARGET -> ", with shared locks";
                            case EXCLUSIVE -> ", with exclusive locks";
                        });
    }
}
