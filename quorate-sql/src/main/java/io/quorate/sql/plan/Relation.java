package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.ColumnType;
import io.quorate.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table of a FROM clause, by its columns and the source of its rows. */
sealed interface Relation {
    List<Scope.Entry> entries();

    record UserTable(List<Scope.Entry> entries, TableUse use) implements Relation {}

    /** A system table, a derived table or a union; {@code isCorrelated} if it reads columns of other queries or tables. */
    record Computed(List<Scope.Entry> entries, PlanNode rows, boolean isCorrelated) implements Relation {}

    static Relation planTable(TableSource.Named table, PlanningContext planning) {
        String database = planning.resolveDatabase(table);
        if (!planning.metadata().isSystemDatabase(database)) {
            TableUse use = planning.useTable(table);
            return new UserTable(Scope.listEntries(use.table().getDefinition(), table.alias()), use);
        }
        List<ResultColumn> columns = planning.metadata().findColumns(database, table.name());
        if (columns == null) {
            throw SqlException.unsupported("table " + database + "." + table.name());
        }
        return new Computed(
                Scope.listEntries(database, table.alias(), columns),
                new PlanNode.SystemTableScan(database, table.name(), table.alias()),
                false);
    }

    static Computed planDerivedTable(
            TableSource.Derived derived, PlanningContext planning, @Nullable Scope outerScope) {
        int mark = planning.references().getMark();
        int firstUseIndex = planning.tables().getUseCount();
        boolean isCompared = planning.subqueries().isComparedByBranch(derived);
        boolean isMerged = isCompared || isMergedByMysql(derived, planning);
        List<QueryPlan> branches = derived.branches().stream()
                .map(query -> isCompared
                        ? planning.subqueries().planComparedBranch(query, planning, outerScope)
                        : isMerged || derived.branches().size() > 1
                                ? QueryPlanner.planUnroundedQuery(query, planning, outerScope)
                                : QueryPlanner.planNestedQuery(query, planning, outerScope))
                .toList();
        if (isCompared) {
            planning.subqueries().setBranchPlans(derived, branches);
        }
        boolean isCorrelated =
                !planning.references().retainOuterReferences(mark, outerScope).isEmpty();
        boolean isMaterialized = !derived.alias().isEmpty() && (!isMerged || selectsFromUnion(derived));
        if (isCorrelated && derived.kind() == TableSource.DerivedKind.COMMON) {
            throw SqlException.unsupported("a WITH query that reads a column of an outer query");
        }
        List<ResultColumn> names = renameColumns(branches.getFirst().columns(), derived.columnNames());
        if (branches.stream().anyMatch(branch -> branch.columns().size() != names.size())) {
            throw new SqlException(
                    ErrorCode.UNION_COLUMN_COUNT_MISMATCH,
                    "The used SELECT statements have a different number of columns");
        }
        Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (ResultColumn column : names) {
            if (!distinctNames.add(column.name()) && !derived.alias().isEmpty()) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_COLUMN_NAME, "Duplicate column name '" + column.name() + "'");
            }
        }
        List<DerivedColumn> columns = IntStream.range(0, names.size())
                .mapToObj(position -> DerivedColumn.of(branches, position, !isMerged, planning.binding()))
                .toList();
        // A union can repeat a label. Each column then has an alias of its own, by which * expands to it.
        List<Scope.Entry> entries = IntStream.range(0, columns.size())
                .mapToObj(position -> new Scope.Entry(
                        null,
                        distinctNames.size() == names.size() ? derived.alias() : "#" + position,
                        columns.get(position)
                                .description()
                                .withName(names.get(position).name()),
                        false,
                        columns.get(position).coercibility()))
                .toList();
        List<ColumnType> types =
                columns.stream().map(column -> column.description().type()).toList();
        List<PlanNode> sources = branches.stream()
                .<PlanNode>map(branch -> new PlanNode.Project(
                        branch.rows(),
                        columns.stream()
                                .map(column -> column.convertValues(branch, isMerged))
                                .toList()))
                .toList();
        int distinctCount = derived.distinctBranchCount();
        List<PlanNode> parts = new ArrayList<>(sources.subList(distinctCount, sources.size()));
        if (distinctCount > 0) {
            parts.addFirst(PlanNode.Distinct.of(
                    PlanNode.Append.of(sources.subList(0, distinctCount)), types, isCompared, planning.binding()));
        }
        boolean locksAllRows = isMaterialized && planning.tables().hasLockingUse(firstUseIndex);
        PlanNode.DerivedTable table =
                new PlanNode.DerivedTable(PlanNode.Append.of(parts), derived.alias(), locksAllRows);
        if (!derived.alias().isEmpty()) {
            planning.tables().markDerived(firstUseIndex, derived.queryName(), isMaterialized, isCorrelated, table);
        }
        return new Computed(entries, table, isCorrelated);
    }

    private static boolean selectsFromUnion(TableSource.Derived derived) {
        return derived.branches().getFirst().from() instanceof TableSource.Derived union
                && union.alias().isEmpty();
    }

    private static List<ResultColumn> renameColumns(List<ResultColumn> columns, List<String> names) {
        if (!names.isEmpty() && names.size() != columns.size()) {
            throw new SqlException(
                    ErrorCode.COLUMN_LIST_MISMATCH,
                    "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts");
        }
        return names.isEmpty()
                ? columns
                : IntStream.range(0, names.size())
                        .mapToObj(index -> columns.get(index).withName(names.get(index)))
                        .toList();
    }

    private static boolean isMergedByMysql(TableSource.Derived derived, PlanningContext planning) {
        Statement.Select query = derived.branches().getFirst();
        return derived.branches().size() == 1
                && query.from() != null
                && !query.distinct()
                && query.groupBy().isEmpty()
                && query.having() == null
                && query.selection().limit() == null
                && planning.assignedVariables().isEmpty()
                && query.items().stream()
                        .noneMatch(item -> item.expression()
                                .containsNode(node -> node instanceof Node.Aggregate
                                        || node instanceof Node.WindowCall
                                        || node.isSubquery()));
    }
}
