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
import io.quorate.schema.TypeKind;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.AccessPlanner;
import io.quorate.sql.access.AccessRequest;
import io.quorate.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT as a pipeline: scan, group, HAVING, projection, DISTINCT, sort and LIMIT. As in MySQL, the projection comes last where that is possible. */
public final class QueryPlanner {
    /** What reads the results of a query. */
    private enum Role {
        OUTERMOST,
        NESTED,
        /**
         * The subquery of IN, ANY or ALL, from which MySQL removes DISTINCT and a GROUP BY without aggregates. The
         * comparison can use another collation or more digits, so only identical values count as duplicates.
         */
        COMPARED
    }

    private final Statement.Select query;
    private final FromClause from;
    private final Scope scope;
    private final Role role;
    private final boolean isDistinct;
    private final SelectList selectList;
    private final Aggregation aggregation;
    private final Windows windows;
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
            Statement.Select query, FromClause from, Role role, UnaryOperator<Expression> outputConversion) {
        this.query = query;
        this.role = role;
        this.from = from;
        scope = from.getScope();
        scope.setSelectItems(query.items());
        selectList = SelectList.expandItems(query.items(), scope);
        List<Node> declaredKeys = query.groupBy().stream()
                .map(key -> selectList.resolveKey(key, false, "group statement"))
                .toList();
        windows = new Windows(query);
        boolean omitsGrouping = role == Role.COMPARED && !declaredKeys.isEmpty() && !needsGroups();
        if (omitsGrouping) {
            // The keys must still be valid.
            var _ = new Aggregation(scope, declaredKeys);
        }
        List<Node> groupBy = omitsGrouping ? List.of() : declaredKeys;
        isDistinct = query.distinct() || omitsGrouping;
        aggregation = new Aggregation(scope, groupBy);

        projection = new ArrayList<>();
        for (Node node : selectList.listExpressions()) {
            addProjection(node, "field list", isStoredValue(node) ? UnaryOperator.identity() : outputConversion);
        }
        outputs = List.copyOf(projection);
        Node havingNode = query.having() == null ? null : selectList.resolveHaving(query.having(), groupBy);
        having = havingNode == null ? null : aggregation.bindHaving(havingNode);
        orderBy = query.selection().orderBy().stream()
                .map(item -> new Statement.OrderItem(
                        selectList.resolveKey(item.expression(), true, "order clause"), item.descending()))
                .toList();
        limit = Limit.of(query.selection());

        ordering = new Ordering(
                orderBy.stream().map(item -> bindSortColumn(item.expression())).toList(), orderBy);
        projectedColumns = scope.getUsedColumns().clone();
        new GroupingRules(query, selectList, groupBy, from).checkQuery(aggregation.isGrouped(), havingNode, orderBy);
    }

    public static QueryPlan planQuery(Statement.Select query, PlanningContext planning) {
        return UnsignedResultGuard.guardResults(
                query, planQuery(query, planning, null, Role.OUTERMOST, Conversions::toOutput), planning);
    }

    /** Plans the query of an INSERT, whose decimals keep all their digits until they are stored. */
    public static QueryPlan planInsertSource(Statement.Select query, PlanningContext planning) {
        return planQuery(query, planning, null, Role.OUTERMOST, ClientText::guardOperand);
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
        return new FromClause(query.from(), planning, null).getScope().getEntries();
    }

    /** Plans a query within another one, with its results rounded to their types. */
    static QueryPlan planNestedQuery(Statement.Select query, PlanningContext planning, @Nullable Scope outerScope) {
        return planQuery(query, planning, outerScope, Role.NESTED, Conversions::toOutput);
    }

    /** Plans a query whose result MySQL passes on without a temporary table, so that a decimal keeps all its digits. */
    static QueryPlan planUnroundedQuery(Statement.Select query, PlanningContext planning, @Nullable Scope outerScope) {
        return planQuery(query, planning, outerScope, Role.NESTED, QueryPlanner::retainDigits);
    }

    /** Like {@link #planUnroundedQuery}, for the subquery of IN, ANY or ALL. */
    static QueryPlan planComparedQuery(Statement.Select query, PlanningContext planning, @Nullable Scope outerScope) {
        Role role = query.selection().limit() == null ? Role.COMPARED : Role.NESTED;
        return planQuery(query, planning, outerScope, role, QueryPlanner::retainDigits);
    }

    private static Expression retainDigits(Expression item) {
        return item.evaluator() instanceof Evaluator.VariableScale
                ? Conversions.toOutput(item)
                : ClientText.guardOperand(item);
    }

    private static QueryPlan planQuery(
            Statement.Select query,
            PlanningContext planning,
            @Nullable Scope outerScope,
            Role role,
            UnaryOperator<Expression> outputConversion) {
        int mark = planning.references().getMark();
        return planning.tables()
                .planQuery(
                        FromClause.countTables(query.from()),
                        () -> new QueryPlanner(
                                        query,
                                        new FromClause(query.from(), planning, outerScope),
                                        role,
                                        outputConversion)
                                .planInput(mark));
    }

    private boolean needsGroups() {
        return query.having() != null
                || !windows.isEmpty()
                || Stream.concat(
                                selectList.listExpressions().stream(),
                                query.selection().orderBy().stream().map(Statement.OrderItem::expression))
                        .anyMatch(item -> item.containsNode(Node.Aggregate.class::isInstance));
    }

    /** Returns whether {@code node} is a column that needs no rounding, as a decimal that a derived table computes does. */
    private boolean isStoredValue(Node node) {
        int position = scope.findPosition(node);
        return position >= 0
                && (scope.getColumn(position).origin() != null
                        || scope.getColumn(position).type().kind() != TypeKind.DECIMAL);
    }

    private void addProjection(Node node, String clause, UnaryOperator<Expression> conversion) {
        Binding binding = scope.getPlanning().binding();
        int previousVolatileCount = binding.getVolatileCount();
        Expression expression = conversion.apply(aggregation.bindOutput(node, clause, windows));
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

    /** {@code referenceMark} precedes the first column that the query has bound. */
    private QueryPlan planInput(int referenceMark) {
        List<Relation> relations = from.getRelations();
        Node where = query.selection().where();
        boolean grouped = aggregation.isGrouped();
        // A column of an enclosing query orders nothing, whichever column of a table has its name.
        List<Statement.OrderItem> order = (grouped
                        ? aggregation.listGroupOrder(orderBy)
                        : windows.isEmpty() ? orderBy : List.<Statement.OrderItem>of())
                .stream()
                        .filter(item -> !(item.expression() instanceof Node.ColumnName)
                                || scope.findPosition(item.expression()) >= 0)
                        .toList();
        boolean limited =
                limit.count() != null && windows.isEmpty() && (!grouped || aggregation.preservesOrder(orderBy));
        if (relations.size() == 1 && relations.getFirst() instanceof Relation.UserTable table) {
            TableQuery read = planTable(table.use(), order, limited);
            if (read.path().isCorrelated() || !isRepeated(referenceMark)) {
                return assemblePlan(read.rows(), read.path().isOrdered());
            }
            JoinPlanner lookup = new JoinPlanner(from, where, order, limited);
            return lookup.hasOuterEquality() && !read.path().hasAtMostOneRow()
                    ? assemblePlan(lookup.planJoin(true), lookup.isOrdered())
                    : assemblePlan(read.rows(), read.path().isOrdered());
        }
        if (relations.isEmpty() || (relations.size() == 1 && scope.getDepth() == 0)) {
            PlanNode rows =
                    relations.isEmpty() ? new PlanNode.SingleRow(0) : ((Relation.Computed) relations.getFirst()).rows();
            return assemblePlan(
                    where == null
                            ? rows
                            : new PlanNode.Filter(
                                    rows, scope.createBinder("where clause").bindCondition(where)),
                    false);
        }
        JoinPlanner join = new JoinPlanner(from, where, order, limited);
        return assemblePlan(join.planJoin(isRepeated(referenceMark)), join.isOrdered());
    }

    /** Returns whether this is a subquery that can run for each row of an enclosing query. */
    private boolean isRepeated(int referenceMark) {
        PlanningContext planning = scope.getPlanning();
        return scope.getDepth() > 0
                && (planning.binding().getVolatileCount() > 0
                        || planning.references().listReferences(referenceMark).stream()
                                .anyMatch(reference -> reference.depth() < scope.getDepth()));
    }

    /** The rows of the only table of a query, and the path of its first scan. */
    private record TableQuery(PlanNode rows, AccessPath path) {}

    private TableQuery planTable(TableUse use, List<Statement.OrderItem> order, boolean limited) {
        boolean[] columns = use.getMode() == TableReference.Mode.SNAPSHOT ? scope.getUsedColumns() : null;
        Node where = query.selection().where();
        boolean limitsTableRows = !aggregation.isGrouped() && windows.isEmpty() && !isDistinct && having == null;
        TableScan scan = planScan(
                use,
                ScanScope.createRequest(where, order, limited, columns, use),
                limitsTableRows ? limit : Limit.NONE);
        // The first row of each of these scans has the value of one MIN or MAX, if the query computes nothing else.
        Limit firstRow = new Limit(Node.Literal.of(1L), null);
        List<TableScan> extremumScans = aggregation.listExtremumOrders().stream()
                .map(item -> {
                    Node notNull = Node.Call.of("NOT", Node.Call.of("ISNULL", item.expression()));
                    Node predicate = where == null ? notNull : Node.Call.of("AND", where, notNull);
                    return planScan(
                            use, ScanScope.createRequest(predicate, List.of(item), true, columns, use), firstRow);
                })
                .toList();
        if (extremumScans.isEmpty()
                || !extremumScans.stream()
                        .allMatch(lookup -> lookup.read().path().isOrdered())) {
            return new TableQuery(skipIfHavingIsFalse(scan), scan.read().path());
        }
        return new TableQuery(
                skipIfHavingIsFalse(PlanNode.Append.of(extremumScans.stream()
                        .map(lookup -> firstRow.applyTo(lookup, false))
                        .toList())),
                extremumScans.getFirst().read().path());
    }

    /** The query uses the rows within {@code rowLimit}. */
    private TableScan planScan(TableUse use, AccessRequest request, Limit rowLimit) {
        ScanScope bindings = ScanScope.of(scope, use);
        Expression residual = bindings.bindResidual(request);
        AccessPath path = AccessPlanner.planAccess(use.table(), bindings, request);
        boolean locksSortedRows =
                use.getMode() != TableReference.Mode.SNAPSHOT && !path.isOrdered() && rowLimit.count() != null;
        LockingRead read = new LockingRead(
                path,
                residual,
                use.getLocking(),
                locksSortedRows && !aggregation.isGrouped() ? new Ordering(sortExpressions, orderBy) : null,
                rowLimit,
                false);
        return new TableScan(use, read, query.selection().where() != null, role == Role.OUTERMOST);
    }

    private PlanNode skipIfHavingIsFalse(PlanNode rows) {
        return having == null
                        || !having.constant()
                        || scope.getPlanning().binding().getVolatileCount() > 0
                ? rows
                : new PlanNode.ConstantFilter(rows, having);
    }

    private boolean needsSort(boolean inputOrdered) {
        return !orderBy.isEmpty()
                && (!inputOrdered
                        || !windows.isEmpty()
                        || (aggregation.isGrouped() && !aggregation.preservesOrder(orderBy)));
    }

    private QueryPlan assemblePlan(PlanNode input, boolean inputOrdered) {
        PlanNode rows = aggregation.isGrouped() ? aggregation.groupRows(input, inputOrdered) : input;
        rows = having == null ? rows : new PlanNode.Filter(rows, having);
        rows = windows.applyTo(rows);
        List<Expression> expressions = new ArrayList<>(needsSort(inputOrdered) ? projection : outputs);
        IntStream.range(0, outputs.size())
                .filter(index -> isMaterialized(selectList.items().get(index).expression(), inputOrdered))
                .forEach(index -> expressions.set(index, Conversions.toDeclaredScale(outputs.get(index))));
        boolean sorts = needsSort(inputOrdered);
        if (!isDistinct && (!sorts || sortsInputRows())) {
            if (sorts) {
                rows = new PlanNode.Sort(
                        retainProjectedColumns(rows),
                        new Ordering(sortExpressions, orderBy),
                        limit,
                        projectedColumns.length);
            }
            rows = applyLimit(rows);
            rows = selectsWholeRow()
                    ? rows
                    : new PlanNode.Project(rows, List.copyOf(expressions.subList(0, outputs.size())));
        } else {
            rows = expressions.size() == outputs.size() && selectsWholeRow()
                    ? rows
                    : new PlanNode.Project(rows, expressions);
            rows = isDistinct
                    ? PlanNode.Distinct.of(
                            rows,
                            outputs.stream().map(Expression::type).toList(),
                            role == Role.COMPARED,
                            scope.getPlanning().binding())
                    : rows;
            rows = applyLimit(sorts ? new PlanNode.Sort(rows, ordering, limit, outputs.size()) : rows);
        }
        return new QueryPlan(
                IntStream.range(0, outputs.size())
                        .mapToObj(this::describeOutput)
                        .toList(),
                rows,
                outputs);
    }

    /**
     * Returns whether the select list is evaluated after the sort. Input rows can be larger than results, so they are
     * sorted only where that changes the outcome.
     */
    private boolean sortsInputRows() {
        return !aggregation.isGrouped()
                && windows.isEmpty()
                && !hasVolatileSortKey
                && (limit.count() != null || !volatilePositions.isEmpty());
    }

    private PlanNode applyLimit(PlanNode rows) {
        return limit.applyTo(rows, role == Role.OUTERMOST);
    }

    /** Replaces the values that only the conditions read with NULL, so that a sort does not keep them. */
    private PlanNode retainProjectedColumns(PlanNode input) {
        Expression absent = Expression.deriveFrom(List.of(), ColumnType.NULL, new Evaluator.Literal(null));
        return new PlanNode.Project(
                input,
                IntStream.range(0, projectedColumns.length)
                        .mapToObj(position -> projectedColumns[position]
                                ? Expression.ofColumn(scope.getColumn(position).type(), true, position)
                                : absent)
                        .toList());
    }

    /** Returns whether MySQL passes an output through a temporary table, whose columns have a fixed scale. */
    private boolean isMaterialized(Node output, boolean inputOrdered) {
        return output.containsNode(Node.ColumnName.class::isInstance)
                && ((query.distinct() && role != Role.COMPARED)
                        || !windows.isEmpty()
                        || (!query.groupBy().isEmpty()
                                && aggregation.isGrouped()
                                && !inputOrdered
                                && !output.containsNode(Node.Aggregate.class::isInstance)));
    }

    private boolean selectsWholeRow() {
        return !aggregation.isGrouped()
                && windows.isEmpty()
                && outputs.stream().allMatch(Expression::isColumn)
                && selectList.listExpressions().stream()
                        .map(scope::findPosition)
                        .toList()
                        .equals(IntStream.range(0, scope.getEntries().size())
                                .boxed()
                                .toList());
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
