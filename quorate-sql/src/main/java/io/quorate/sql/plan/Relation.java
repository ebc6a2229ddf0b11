package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.ColumnType;
import io.quorate.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns and rows of a FROM clause without user tables: system tables, joins, unions and derived tables. */
record Relation(List<Scope.Entry> entries, RowSource rows) {
    static Relation planSource(@Nullable TableSource source, PlanningContext planning, @Nullable Scope outerScope) {
        return switch (source) {
            case null -> new Relation(List.of(), (_, consumer) -> consumer.test(new Object[0]));
            case TableSource.Named table -> planSystemTable(table, planning);
            case TableSource.Derived derived ->
                outerScope == null
                        ? planDerivedTable(derived, planning, null)
                        : planSubqueryTable(derived, planning, outerScope);
            case TableSource.Join join -> planJoin(join, planning, outerScope);
        };
    }

    private static Relation planSystemTable(TableSource.Named table, PlanningContext planning) {
        String database = planning.resolveDatabase(table);
        if (!planning.metadata().isSystemDatabase(database)) {
            planning.resolveUserTable(table);
            throw SqlException.unsupported("joins, unions and subqueries on user tables");
        }
        List<ResultColumn> columns = planning.metadata().findColumns(database, table.name());
        if (columns == null) {
            throw SqlException.unsupported("table " + database + "." + table.name());
        }
        return new Relation(
                Scope.listEntries(database, table.alias(), columns),
                RowSource.fromList(context -> context.readSystemTable(database, table.name())));
    }

    /** As in MySQL, an uncorrelated table keeps its rows however often its subquery runs. */
    @SuppressWarnings("unchecked")
    private static Relation planSubqueryTable(TableSource.Derived derived, PlanningContext planning, Scope outerScope) {
        int previousReferenceCount = outerScope.getCorrelatedReferenceCount();
        Relation table = planDerivedTable(derived, planning, outerScope);
        if (outerScope.getCorrelatedReferenceCount() != previousReferenceCount) {
            return table;
        }
        Expression rows = Expression.deriveFrom(
                        List.of(),
                        ColumnType.NULL,
                        (_, context) -> table.rows.collectRows((ExecutionContext) context, Long.MAX_VALUE))
                .cacheIfConstant();
        return new Relation(table.entries, RowSource.fromList(context ->
                (List<@Nullable Object[]>) requireNonNull(rows.evaluate(context))));
    }

    private static Relation planDerivedTable(
            TableSource.Derived derived, PlanningContext planning, @Nullable Scope outerScope) {
        List<QueryPlan> branches = derived.branches().stream()
                .map(query -> QueryPlanner.planNestedQuery(query, planning, outerScope))
                .toList();
        List<ResultColumn> names = branches.getFirst().columns();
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
        List<ResultColumn> columns = IntStream.range(0, names.size())
                .mapToObj(position -> ResultColumn.of(
                        names.get(position).name(),
                        Types.findCommonType(
                                branches.stream()
                                        .map(branch -> branch.outputs().get(position))
                                        .toList(),
                                planning.binding().getConnectionCollation(),
                                "UNION")))
                .toList();
        List<ColumnType> types = columns.stream().map(ResultColumn::type).toList();
        List<RowSource> sources =
                branches.stream().map(branch -> convertColumns(branch, types)).toList();
        int distinctCount = derived.distinctBranchCount();
        List<RowSource> parts = new ArrayList<>(sources.subList(distinctCount, sources.size()));
        if (distinctCount > 0) {
            parts.addFirst(
                    RowSource.concatenate(sources.subList(0, distinctCount)).removeDuplicates(types));
        }
        // A union can repeat a label. Each column then has an alias of its own, by which * expands to it.
        List<Scope.Entry> entries = IntStream.range(0, columns.size())
                .mapToObj(position -> new Scope.Entry(
                        null,
                        distinctNames.size() == names.size() ? derived.alias() : "#" + position,
                        columns.get(position),
                        false))
                .toList();
        return new Relation(entries, RowSource.concatenate(parts));
    }

    private static RowSource convertColumns(QueryPlan branch, List<ColumnType> types) {
        return branch.rows()
                .projectRows(IntStream.range(0, types.size())
                        .mapToObj(position -> Conversions.toOutput(Conversions.toCommonType(
                                Expression.ofColumn(
                                        branch.columns().get(position).type(), true, position),
                                types.get(position))))
                        .toList());
    }

    private static Relation planJoin(TableSource.Join join, PlanningContext planning, @Nullable Scope outerScope) {
        Relation left = planSource(join.left(), planning, outerScope);
        Relation right = planSource(join.right(), planning, outerScope);
        planning.binding().recordNodes(right.entries.size());
        List<Scope.Entry> entries = new ArrayList<>(left.entries);
        for (Scope.Entry entry : right.entries) {
            if (left.entries.stream()
                    .anyMatch(other -> other.tableAlias().equals(entry.tableAlias())
                            && Objects.equals(other.database(), entry.database()))) {
                throw SqlException.duplicateAlias(entry.tableAlias());
            }
            boolean merged =
                    join.usingColumns().stream().anyMatch(entry.column().name()::equalsIgnoreCase);
            entries.add(new Scope.Entry(
                    entry.database(),
                    entry.tableAlias(),
                    ResultColumn.of(entry.column().name(), entry.column().type()),
                    merged || entry.needsQualifier()));
        }
        Node predicate = join.usingColumns().isEmpty()
                ? join.condition()
                : new Node.Call(
                        "AND",
                        join.usingColumns().stream()
                                .<Node>map(name -> Node.Call.of(
                                        "=", left.qualifyColumn(name, planning), right.qualifyColumn(name, planning)))
                                .toList());
        Expression condition = new Scope(planning, entries, outerScope)
                .createBinder("on clause")
                .bindCondition(predicate);
        return new Relation(entries, left.joinRows(right, condition, join.outer()));
    }

    private Node qualifyColumn(String name, PlanningContext planning) {
        int position =
                new Scope(planning, entries, null).getPosition(new Node.ColumnName(null, null, name), "from clause");
        return new Node.ColumnName(null, entries.get(position).tableAlias(), name);
    }

    private RowSource joinRows(Relation right, Expression condition, boolean outer) {
        int width = entries.size() + right.entries.size();
        return (context, consumer) -> {
            List<@Nullable Object[]> rightRows = right.rows.collectRows(context, Long.MAX_VALUE);
            return rows.produceRows(context, leftRow -> {
                context.recordWork(rightRows.size());
                @Nullable Object[] joined = Arrays.copyOf(leftRow, width);
                boolean matched = false;
                for (@Nullable Object[] rightRow : rightRows) {
                    System.arraycopy(rightRow, 0, joined, leftRow.length, rightRow.length);
                    if (condition.isTrue(joined, context)) {
                        matched = true;
                        if (!consumer.test(joined.clone())) {
                            return false;
                        }
                    }
                }
                return matched || !outer || consumer.test(Arrays.copyOf(leftRow, width));
            });
        };
    }
}
