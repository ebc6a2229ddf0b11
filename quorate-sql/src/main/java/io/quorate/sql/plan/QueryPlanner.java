package io.quorate.sql.plan;

import io.quorate.language.expression.Binding;
import io.quorate.language.expression.ClientText;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableReference;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.ColumnType;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.access.ConstantCondition;
import io.quorate.sql.access.IndexScan;
import io.quorate.sql.api.ResultColumn;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT as a pipeline: scan, group, HAVING, projection, DISTINCT, sort and LIMIT. As in MySQL, the projection comes last where that is possible. */
public final class QueryPlanner {
    private final Statement.Select query;
    private final Scope scope;
    private final boolean isOutermost;
    private final SelectList selectList;
    private final Aggregation aggregation;
    private final List<Statement.OrderItem> orderBy;
    private final List<Expression> outputs;
    private final @Nullable Expression having;
    private final Limit limit;

    /** The outputs, followed by the sort expressions that are not among them. */
    private final List<Expression> projection;

    private final List<Expression> sortExpressions = new ArrayList<>();
    private final Ordering ordering;

    /** The positions of the volatile expressions in {@link #projection}. */
    private final BitSet volatilePositions = new BitSet();

    private boolean hasVolatileSortKey;

    /** The input columns that the query reads apart from its WHERE clause. */
    private final boolean[] projectedColumns;

    private QueryPlanner(
            Statement.Select query,
            Scope scope,
            @Nullable TableLayout table,
            boolean isOutermost,
            UnaryOperator<Expression> outputConversion) {
        this.query = query;
        this.isOutermost = isOutermost;
        this.scope = scope;
        selectList = SelectList.expandItems(query.items(), scope);
        List<Node> groupBy = query.groupBy().stream()
                .map(key -> selectList.resolveKey(key, false, "group statement"))
                .toList();
        aggregation = new Aggregation(scope, groupBy);

        projection = new ArrayList<>();
        for (Node node : selectList.listExpressions()) {
            addProjection(
                    node, "field list", node instanceof Node.ColumnName ? UnaryOperator.identity() : outputConversion);
        }
        outputs = List.copyOf(projection);
        Node havingNode = query.having() == null
                ? null
                : selectList.replaceAliases(
                        query.having(), column -> groupBy.stream().noneMatch(key -> scope.areEquivalent(key, column)));
        having = havingNode == null ? null : aggregation.bindHaving(havingNode);
        orderBy = query.selection().orderBy().stream()
                .map(item -> new Statement.OrderItem(
                        selectList.resolveKey(item.expression(), true, "order clause"), item.descending()))
                .toList();
        limit = Limit.of(query.selection());

        ordering = new Ordering(
                orderBy.stream().map(item -> bindSortColumn(item.expression())).toList(), orderBy);
        projectedColumns = scope.getUsedColumns().clone();
        new GroupingRules(query, selectList, groupBy, table).checkQuery(aggregation.isGrouped(), orderBy);
    }

    public static QueryPlan planQuery(Statement.Select query, PlanningContext planning) {
        return UnsignedResultGuard.guardResults(query, planQuery(query, planning, false), planning);
    }

    private static QueryPlan planQuery(Statement.Select query, PlanningContext planning, boolean isInsertSource) {
        UnaryOperator<Expression> outputConversion = isInsertSource ? ClientText::guardOperand : Conversions::toOutput;
        if (!(query.from() instanceof TableSource.Named source)
                || planning.metadata().isSystemDatabase(planning.resolveDatabase(source))) {
            return planRelationQuery(query, planning, null, true, outputConversion);
        }
        TableUse use = planning.useTable(source);
        TableLayout table = use.table();
        return new QueryPlanner(query, Scope.ofTable(planning, table, source.alias()), table, true, outputConversion)
                .planTableQuery(use);
    }

    /** Plans the query of an INSERT, whose decimals keep all their digits until they are stored. */
    public static QueryPlan planInsertSource(Statement.Select query, PlanningContext planning) {
        return planQuery(query, planning, true);
    }

    /** Returns the columns of an INSERT's {@code query} that MySQL exposes to ON DUPLICATE KEY UPDATE. */
    public static List<Scope.Entry> listExposedColumns(Statement.Select query, PlanningContext planning) {
        if (!query.groupBy().isEmpty()
                || query.items().stream()
                        .anyMatch(item -> item.expression().containsNode(Node.Aggregate.class::isInstance))
                || (query.from() instanceof TableSource.Derived union
                        && union.alias().isEmpty())) {
            return List.of();
        }
        return query.from() instanceof TableSource.Named source
                        && !planning.metadata().isSystemDatabase(planning.resolveDatabase(source))
                ? Scope.listEntries(planning.resolveUserTable(source).getDefinition(), source.alias())
                : Relation.planSource(query.from(), planning, null).entries();
    }

    /** Plans a query that must not read a user table. */
    static QueryPlan planNestedQuery(Statement.Select query, PlanningContext planning, @Nullable Scope outerScope) {
        return planRelationQuery(query, planning, outerScope, false, Conversions::toOutput);
    }

    /** Plans a scalar subquery. MySQL replaces one without a table by its item, so a decimal keeps its own digits. */
    static QueryPlan planScalarQuery(Statement.Select query, Scope outerScope) {
        return planRelationQuery(
                query,
                outerScope.getPlanning(),
                outerScope,
                false,
                item -> query.from() != null || item.evaluator() instanceof Evaluator.VariableScale
                        ? Conversions.toOutput(item)
                        : ClientText.guardOperand(item));
    }

    private static QueryPlan planRelationQuery(
            Statement.Select query,
            PlanningContext planning,
            @Nullable Scope outerScope,
            boolean isOutermost,
            UnaryOperator<Expression> outputConversion) {
        Relation relation = Relation.planSource(query.from(), planning, outerScope);
        Scope scope = new Scope(planning, relation.entries(), outerScope);
        QueryPlanner planner = new QueryPlanner(query, scope, null, isOutermost, outputConversion);
        return planner.assemblePlan(
                relation.rows()
                        .filterRows(scope.createBinder("where clause")
                                .bindCondition(query.selection().where())),
                false,
                null);
    }

    private void addProjection(Node node, String clause, UnaryOperator<Expression> conversion) {
        Binding binding = scope.getPlanning().binding();
        int previousVolatileCount = binding.getVolatileCount();
        Expression expression = conversion.apply(aggregation.bindOutput(node, clause));
        volatilePositions.set(projection.size(), binding.getVolatileCount() != previousVolatileCount);
        projection.add(expression);
    }

    private Expression bindSortColumn(Node node) {
        int position = selectList.findItem(node);
        if (position < 0) {
            position = projection.size();
            addProjection(node, "order clause", UnaryOperator.identity());
        }
        hasVolatileSortKey |= volatilePositions.get(position);
        sortExpressions.add(projection.get(position));
        return Expression.ofColumn(projection.get(position).type(), true, position);
    }

    private QueryPlan planTableQuery(TableUse use) {
        TableLayout table = use.table();
        TableSource.Named source = use.reference().source();
        boolean grouped = aggregation.isGrouped();
        List<Statement.OrderItem> order = grouped ? aggregation.listGroupOrder() : orderBy;
        boolean[] columns = use.getMode() == TableReference.Mode.SNAPSHOT ? scope.getUsedColumns() : null;
        AccessPath path = planAccess(
                table,
                new AccessRequest(
                        query.selection().where(), order, limit.count() != null && !grouped, columns, source.hints()));
        List<AccessPath> extremumPaths = planExtremumLookups(table, source, columns);
        RowSource rows;
        if (!extremumPaths.isEmpty()) {
            path = extremumPaths.getFirst();
            Limit firstRow = new Limit(Node.Literal.of(1L), null);
            rows = RowSource.concatenate(extremumPaths.stream()
                    .map(extremumPath -> firstRow.applyTo(createRead(use, extremumPath, firstRow), false))
                    .toList());
        } else {
            boolean limitsTableRows = !grouped && !query.distinct() && having == null;
            rows = createRead(use, path, limitsTableRows ? limit : new Limit(null, null));
        }
        return assemblePlan(
                skipIfHavingIsFalse(rows),
                path.isOrdered(),
                new Plan.Access(
                        source.alias(),
                        path,
                        query.selection().where() != null,
                        query.distinct() || (grouped && !path.isOrdered()),
                        needsSort(path.isOrdered())));
    }

    private RowSource skipIfHavingIsFalse(RowSource rows) {
        Expression condition = having;
        if (condition == null
                || !condition.constant()
                || scope.getPlanning().binding().getVolatileCount() > 0) {
            return rows;
        }
        return (context, consumer) ->
                ConstantCondition.evaluateOperand(condition, context) == ConstantCondition.Result.FALSE
                        || rows.produceRows(context, consumer);
    }

    /** Returns a path whose first row has the value of each MIN and MAX, if the query computes nothing else. */
    private List<AccessPath> planExtremumLookups(
            TableLayout table, TableSource.Named source, boolean @Nullable [] columns) {
        Node where = query.selection().where();
        List<AccessPath> paths = aggregation.listExtremumOrders().stream()
                .map(order -> {
                    Node notNull = Node.Call.of("NOT", Node.Call.of("ISNULL", order.expression()));
                    return planAccess(
                            table,
                            new AccessRequest(
                                    where == null ? notNull : Node.Call.of("AND", where, notNull),
                                    List.of(order),
                                    true,
                                    columns,
                                    source.hints()));
                })
                .toList();
        return paths.stream().allMatch(AccessPath::isOrdered) ? paths : List.of();
    }

    private AccessPath planAccess(TableLayout table, AccessRequest request) {
        return AccessPlanner.planAccess(table, scope.createBinder("where clause"), request);
    }

    /** Returns the rows of {@code path}, of which the query uses those within {@code rowLimit}. */
    private RowSource createRead(TableUse use, AccessPath path, Limit rowLimit) {
        RowSource snapshotRead = createScan(use, path, rowLimit);
        if (use.getMode() == TableReference.Mode.SNAPSHOT) {
            return snapshotRead;
        }
        LockingRead lockingRead = new LockingRead(
                path,
                use.getLocking(),
                path.isOrdered() || rowLimit.count() == null ? null : new Ordering(sortExpressions, orderBy),
                rowLimit,
                false);
        return (context, consumer) -> context.locksRows(use)
                ? lockingRead.produceRows(context.getWrites(use), context, consumer)
                : snapshotRead.produceRows(context, consumer);
    }

    private static RowSource createScan(TableUse use, AccessPath path, Limit rowLimit) {
        return (context, consumer) -> IndexScan.scanRows(
                path,
                () -> context.awaitSnapshot(use),
                () -> context.findWrites(use),
                context::getTransaction,
                rowLimit.getEnd(context),
                context,
                (values, _) -> consumer.test(values));
    }

    private boolean needsSort(boolean inputOrdered) {
        return !orderBy.isEmpty() && (!inputOrdered || aggregation.isGrouped());
    }

    private QueryPlan assemblePlan(RowSource input, boolean inputOrdered, Plan.@Nullable Access access) {
        RowSource rows = aggregation.isGrouped() ? aggregation.groupRows(input, inputOrdered) : input;
        rows = having == null ? rows : rows.filterRows(having);
        List<Expression> expressions = new ArrayList<>(needsSort(inputOrdered) ? projection : outputs);
        IntStream.range(0, outputs.size())
                .filter(index -> isMaterialized(selectList.items().get(index).expression(), inputOrdered))
                .forEach(index -> expressions.set(index, Conversions.toDeclaredScale(outputs.get(index))));
        boolean sorts = needsSort(inputOrdered);
        if (!query.distinct() && (!sorts || sortsInputRows())) {
            if (sorts) {
                rows = sortRows(
                        retainColumns(rows, projectedColumns),
                        new Ordering(sortExpressions, orderBy),
                        limit,
                        projectedColumns.length);
            }
            rows = applyLimit(rows);
            rows = selectsWholeRow() ? rows : rows.projectRows(List.copyOf(expressions.subList(0, outputs.size())));
        } else {
            rows = expressions.size() == outputs.size() && selectsWholeRow() ? rows : rows.projectRows(expressions);
            rows = query.distinct()
                    ? rows.removeDuplicates(
                            outputs.stream().map(Expression::type).toList())
                    : rows;
            rows = applyLimit(sorts ? sortRows(rows, ordering, limit, outputs.size()) : rows);
        }
        return new QueryPlan(
                IntStream.range(0, outputs.size())
                        .mapToObj(this::describeOutput)
                        .toList(),
                rows,
                outputs,
                access);
    }

    /**
     * Returns whether the select list is evaluated after the sort. Input rows can be larger than results, so they are
     * sorted only where that changes the outcome.
     */
    private boolean sortsInputRows() {
        return !aggregation.isGrouped()
                && !hasVolatileSortKey
                && (limit.count() != null || !volatilePositions.isEmpty());
    }

    private RowSource applyLimit(RowSource rows) {
        return limit.applyTo(rows, isOutermost);
    }

    private static RowSource retainColumns(RowSource input, boolean[] columns) {
        return (context, consumer) -> input.produceRows(context, row -> {
            @Nullable Object[] retained = new @Nullable Object[columns.length];
            Arrays.setAll(retained, position -> columns[position] ? row[position] : null);
            return consumer.test(retained);
        });
    }

    /** Returns whether MySQL passes an output through a temporary table, whose columns have a fixed scale. */
    private boolean isMaterialized(Node output, boolean inputOrdered) {
        return output.containsNode(Node.ColumnName.class::isInstance)
                && (query.distinct()
                        || (!query.groupBy().isEmpty()
                                && !inputOrdered
                                && !output.containsNode(Node.Aggregate.class::isInstance)));
    }

    private boolean selectsWholeRow() {
        return !aggregation.isGrouped()
                && selectList.listExpressions().stream()
                        .map(scope::findPosition)
                        .toList()
                        .equals(IntStream.range(0, scope.getEntries().size())
                                .boxed()
                                .toList());
    }

    private static RowSource sortRows(RowSource input, Ordering ordering, Limit limit, int outputCount) {
        return (context, consumer) -> {
            Ordering.Sorter<@Nullable Object[]> sorter = ordering.createSorter(context, limit.getEnd(context));
            input.produceRows(context, row -> {
                sorter.addItem(row, row.length == outputCount ? row : Arrays.copyOf(row, outputCount));
                return true;
            });
            return sorter.listItems().stream().allMatch(consumer);
        };
    }

    private ResultColumn describeOutput(int index) {
        Statement.SelectItem item = selectList.items().get(index);
        int position = scope.findPosition(item.expression());
        return new ResultColumn(
                item.name(),
                Node.Literal.NULL.equals(item.expression())
                        ? ColumnType.NULL
                        : outputs.get(index).type(),
                outputs.get(index).nullable(),
                position < 0 ? null : scope.getEntries().get(position).column().origin());
    }
}
