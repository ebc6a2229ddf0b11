package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.KeySet;
import io.quorate.language.expression.Types;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.EnumValue;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds the scalar, EXISTS and IN subqueries of one statement. Each is planned once, however often it is bound. One that
 * is neither correlated nor volatile runs once in an execution.
 */
public final class Subqueries {
    /** The second row of a scalar subquery is an error. */
    private static final int MAX_SCALAR_ROW_COUNT = 2;

    /**
     * A planned subquery.
     *
     * @param references the columns of enclosing queries that it reads
     * @param values evaluates to the {@code List} of the first values of the rows that its node needs
     * @param branchValues the same for each branch of a union that is compared by branch, in the type of that branch
     */
    private record Planned(
            QueryPlan plan,
            List<ColumnReferences.Reference> references,
            boolean isVolatile,
            Expression values,
            List<Expression> branchValues) {}

    private final IdentityHashMap<Statement.Select, Planned> plannedQueries = new IdentityHashMap<>(1);
    private final IdentityHashMap<Statement.Select, Optional<MembershipLookup>> lookups = new IdentityHashMap<>(1);
    private final List<StatementPlan.Subquery> plans = new ArrayList<>();

    /** The branches of each union that is compared by branch. A nested one is replaced by its own branches. */
    private final IdentityHashMap<TableSource.Derived, List<QueryPlan>> comparedUnions = new IdentityHashMap<>(1);

    /** Returns whether MySQL compares an operand with each branch of {@code union}, without a temporary table. */
    boolean isComparedByBranch(TableSource.Derived union) {
        return comparedUnions.containsKey(union);
    }

    /** Records the {@code branchPlans} of a {@code union} that {@link #isComparedByBranch}. */
    void setBranchPlans(TableSource.Derived union, List<QueryPlan> branchPlans) {
        List<QueryPlan> flattened = new ArrayList<>();
        for (int index = 0; index < branchPlans.size(); index++) {
            List<QueryPlan> nested = listBranchPlans(union.branches().get(index));
            flattened.addAll(nested.isEmpty() ? List.of(branchPlans.get(index)) : nested);
        }
        comparedUnions.put(union, flattened);
    }

    private List<QueryPlan> listBranchPlans(Statement.Select query) {
        return query.from() instanceof TableSource.Derived union
                ? comparedUnions.getOrDefault(union, List.of())
                : List.of();
    }

    /** Returns whether the values of {@code membership}, which have been bound, have no common type for {@code operand}. */
    boolean needsBranchTypes(Node.InSubquery membership, Expression operand) {
        Planned planned = requireNonNull(plannedQueries.get(membership.query()));
        return BranchMembership.isRequired(operand, planned.values().type(), listBranchPlans(membership.query()));
    }

    /** Plans the subquery of IN or {@code <> ANY}, or one branch of it if it is a union. */
    QueryPlan planComparedBranch(Statement.Select query, PlanningContext planning, @Nullable Scope scope) {
        if (query.from() instanceof TableSource.Derived union
                && union.alias().isEmpty()
                && query.selection().limit() == null) {
            comparedUnions.put(union, List.of());
        }
        return QueryPlanner.planComparedQuery(query, planning, scope);
    }

    /** Makes the cached subqueries run again, except for scalar ones, which MySQL also runs only once. */
    static void invalidateCachedSets(ExecutionContext context) {
        context.getConstantCache()
                .keySet()
                .removeIf(evaluator -> !(evaluator instanceof ValueCollector collector
                        && collector.maxRowCount() == MAX_SCALAR_ROW_COUNT));
    }

    List<StatementPlan.Subquery> listPlans() {
        return List.copyOf(plans);
    }

    /** Returns the columns of enclosing queries that {@code node}, a subquery that has been bound, reads. */
    List<ColumnReferences.Reference> listReferences(Node node) {
        Planned planned = plannedQueries.get(node.findQuery());
        return planned == null ? List.of() : planned.references();
    }

    /**
     * Returns an expression that evaluates to the {@code List} of the values of the subquery {@code node}.
     *
     * @param rowSlot the slot that has the row of {@code scope}, or -1 if the expression is evaluated on that row
     */
    Expression bindValues(Node node, Scope scope, int rowSlot) {
        Planned planned = getOrPlanQuery(node, scope);
        planned.references().forEach(scope.getPlanning().references()::addReference);
        Expression values = readRowFromSlot(planned.values(), rowSlot);
        return planned.isVolatile() ? scope.getPlanning().binding().markVolatile(values) : values;
    }

    /** Returns the table of which {@code node}, a subquery that has been bound, reads all rows, if there is one. */
    @Nullable
    TableUse findScannedTable(Node node) {
        TableScan scan = MembershipLookup.findFirstScan(
                requireNonNull(plannedQueries.get(node.findQuery())).plan().rows());
        return scan != null && scan.read().path().isFullScan() ? scan.table() : null;
    }

    private static Expression readRowFromSlot(Expression expression, int rowSlot) {
        return rowSlot == Evaluator.ColumnValue.NO_SLOT
                ? expression
                : expression.mapEvaluator(
                        evaluator -> (_, context) -> evaluator.evaluate(context.getOuterRow(rowSlot), context));
    }

    private Planned getOrPlanQuery(Node node, Scope scope) {
        Statement.Select query = requireNonNull(node.findQuery());
        Planned planned = plannedQueries.get(query);
        if (planned != null) {
            return planned;
        }
        if ((node instanceof Node.InSubquery || node instanceof Node.AnySubquery)
                && query.selection().limit() != null) {
            throw SqlException.unsupported(
                    "LIMIT in an IN, ANY or ALL subquery, as in MySQL; put the query in a derived table");
        }
        PlanningContext planning = scope.getPlanning();
        int mark = planning.references().getMark();
        int firstUseIndex = planning.tables().getUseCount();
        int previousVolatileCount = planning.binding().getVolatileCount();
        QueryPlan plan = switch (node) {
            case Node.Exists _ -> QueryPlanner.planNestedQuery(limitToOneRow(query), planning, scope);
            case Node.ScalarSubquery _ -> QueryPlanner.planUnroundedQuery(query, planning, scope);
            case Node.AnySubquery any
            when !any.operator().equals("<>") -> QueryPlanner.planComparedQuery(query, planning, scope);
            default -> planComparedBranch(query, planning, scope);
        };
        List<ColumnReferences.Reference> references = planning.references().retainOuterReferences(mark, scope);
        boolean isVolatile = planning.binding().getVolatileCount() != previousVolatileCount;
        boolean constant = references.isEmpty() && !isVolatile;
        long maxRowCount = node instanceof Node.Exists
                ? 1
                : node instanceof Node.ScalarSubquery ? MAX_SCALAR_ROW_COUNT : Long.MAX_VALUE;
        // As in MySQL, EXISTS does not evaluate the select list.
        PlanNode rows =
                node instanceof Node.Exists && query.from() != null && plan.rows() instanceof PlanNode.Project project
                        ? project.input()
                        : plan.rows();
        int runSlot = planning.tables().assignRunSlot(firstUseIndex, planning.references()::allocateSlot);
        Function<PlanNode, Evaluator> collector =
                source -> new ValueCollector(source, scope.getSlot(), runSlot, maxRowCount, constant);
        List<Expression> branchValues = listBranchPlans(query).stream()
                .map(branch -> createValues(branch, constant, collector.apply(branch.rows())))
                .toList();
        planned = new Planned(
                plan, references, isVolatile, createValues(plan, constant, collector.apply(rows)), branchValues);
        plannedQueries.put(query, planned);
        plans.add(new StatementPlan.Subquery(plan.rows(), constant));
        return planned;
    }

    private static Expression createValues(QueryPlan plan, boolean constant, Evaluator collector) {
        ColumnType type = plan.columns().getFirst().type();
        Coercibility coercibility = Coercibility.ofPassedValue(plan.outputs().subList(0, 1), type);
        return new Expression(type, true, constant, coercibility, collector).cacheIfConstant();
    }

    /** Lets the planner and the read-ahead of a scan know that EXISTS ends with the first row. */
    private static Statement.Select limitToOneRow(Statement.Select query) {
        Statement.Selection selection = query.selection();
        return selection.limit() != null
                ? query
                : query.withSelection(
                        new Statement.Selection(selection.where(), selection.orderBy(), Node.Literal.of(1L), null));
    }

    /** {@code rowSlot} is that of {@link #bindValues}. */
    Expression bindSubquery(Node node, Scope scope, ExpressionBinder binder, int rowSlot) {
        Statement.Select query = requireNonNull(node.findQuery());
        Expression values = bindValues(node, scope, rowSlot);
        QueryPlan plan = getOrPlanQuery(node, scope).plan();
        if (node instanceof Node.Exists) {
            return reduceValues(values, ColumnType.BIGINT, (list, _) -> Conversions.fromBoolean(!list.isEmpty()));
        }
        if (plan.columns().size() != 1) {
            throw new SqlException(ErrorCode.OPERAND_COLUMN_COUNT, "Operand should contain 1 column(s)");
        }
        Expression column = values.toResultColumn(0);
        boolean isHexadecimal = isHexadecimalLiteral(query, plan);
        if (isHexadecimal) {
            column = column.withCoercibility(Coercibility.HEXADECIMAL);
        }
        Expression item = plan.outputs().getFirst();
        boolean hasOtherNumericValue =
                query.from() == null && item.getKind().isString() && Conversions.hasOtherNumericValue(item);
        if (hasOtherNumericValue) {
            column = column.mapEvaluator(Evaluator.Converted::new);
        }
        if (node instanceof Node.AnySubquery any) {
            return AnyComparison.bindComparison(binder.bindNode(any.operand()), any.operator(), column, values);
        }
        if (!(node instanceof Node.InSubquery in)) {
            Expression scalar = reduceValues(values, column.type(), (list, _) -> getOnlyValue(list))
                    .withCoercibility(column.coercibility());
            if (hasOtherNumericValue) {
                return scalar.mapEvaluator(Evaluator.Converted::new);
            }
            if (query.from() != null && column.getKind().isEnumOrSet()) {
                // MySQL returns the label, which has no index as its number or order.
                ColumnType text = Types.findCommonType(
                        List.of(column), scope.getPlanning().binding().getConnectionCollation(), "SELECT");
                return scalar.mapValue(text, (value, _) -> ((EnumValue) value).label())
                        .withCoercibility(Coercibility.IMPLICIT);
            }
            if (column.getKind() == TypeKind.FLOAT && (query.from() != null || !item.constant())) {
                // Only a constant or a column becomes a string with the six digits of a FLOAT.
                return scalar.markVolatile().mapEvaluator(Evaluator.FloatQueryResult::new);
            }
            if (column.getKind().isTemporal()) {
                return query.from() != null
                        ? scalar.mapEvaluator(Evaluator.TemporalQueryResult::new)
                        : AssignmentConversion.markSubquery(
                                scalar, item, query.items().getFirst().expression() instanceof Node.ColumnName);
            }
            // MySQL replaces a query without a table by its item, so a decimal variable keeps its own scale.
            boolean hasVariableScale = query.from() == null && item.evaluator() instanceof Evaluator.VariableScale;
            return hasVariableScale ? scalar.mapEvaluator(value -> new Evaluator.VariableScale(value, value)) : scalar;
        }
        int previousVolatileCount = scope.getPlanning().binding().getVolatileCount();
        Expression operand = binder.bindNode(in.operand());
        // The test of each branch evaluates the operand.
        if (scope.getPlanning().binding().getVolatileCount() == previousVolatileCount
                && needsBranchTypes(in, operand)) {
            return BranchMembership.combineTests(getOrPlanQuery(node, scope).branchValues().stream()
                    .map(branch -> bindBranchTest(operand, readRowFromSlot(branch, rowSlot)))
                    .toList());
        }
        // MySQL replaces such a query by its item, to which the rules for a constant then apply.
        boolean isConstantItem = values.constant() && item.constant() && query.from() == null && query.having() == null;
        Expression candidate = isConstantItem && Comparison.isBigintColumn(operand) ? item : column;
        Comparison comparison = Comparison.of(List.of(operand, candidate), "=");
        boolean isYearConstant = isConstantItem && operand.getKind() == TypeKind.YEAR;
        Expression key = comparison.createKey(isYearConstant ? item : candidate);
        Function<Expression, Expression> membership =
                source -> bindMembership(comparison.createKey(operand), source, key);
        Expression whole = membership.apply(values);
        MembershipLookup lookup = findLookup(in, operand, scope);
        if (lookup == null) {
            return whole;
        }
        Expression matches = values.markVolatile()
                .withEvaluator(
                        new ValueCollector(lookup.rows(), scope.getSlot(), Evaluator.ColumnValue.NO_SLOT, 1, false));
        Expression single = membership.apply(readRowFromSlot(matches, rowSlot));
        return whole.withEvaluator((row, context) -> lookup.evaluateMembership(
                operand.evaluate(row, context), single, whole, row, (ExecutionContext) context));
    }

    private static Expression bindBranchTest(Expression operand, Expression values) {
        Expression column = BranchMembership.convertItem(operand, values.toResultColumn(0));
        if (column.getKind() == TypeKind.JSON
                && operand.getKind() != TypeKind.JSON
                && !operand.getKind().isNumeric()) {
            return bindMembership(
                    BranchMembership.createJsonKey(operand), values, BranchMembership.createJsonKey(column));
        }
        Expression converted = BranchMembership.convertOperand(operand, column);
        Comparison comparison = Comparison.of(List.of(converted, column), "=");
        return bindMembership(comparison.createKey(converted), values, comparison.createKey(column));
    }

    /** {@code valueKey} reads one of {@code values} from a row. */
    private static Expression bindMembership(Expression operandKey, Expression values, Expression valueKey) {
        return KeySet.bindMembership(
                operandKey,
                reduceValues(values, values.type(), (list, context) -> createKeySet(list, valueKey, context)));
    }

    private @Nullable MembershipLookup findLookup(Node.InSubquery membership, Expression operand, Scope scope) {
        Planned planned = getOrPlanQuery(membership, scope);
        if (!planned.isVolatile() && !lookups.containsKey(membership.query())) {
            MembershipLookup lookup = MembershipLookup.planLookup(
                    membership, operand, planned.plan(), planned.values().constant(), scope);
            lookups.put(membership.query(), Optional.ofNullable(lookup));
            if (lookup != null) {
                plans.add(new StatementPlan.Subquery(lookup.rows(), false));
            }
        }
        return lookups.getOrDefault(membership.query(), Optional.empty()).orElse(null);
    }

    private static KeySet createKeySet(List<?> values, Expression key, EvaluationContext context) {
        @Nullable Object[] keys = new @Nullable Object[values.size()];
        for (int index = 0; index < keys.length; index++) {
            context.recordWork(1);
            keys[index] = key.evaluate(new @Nullable Object[] {values.get(index)}, context);
        }
        return KeySet.of(keys);
    }

    /** Returns whether MySQL replaces {@code query} by a hexadecimal or bit literal, which is also a number. */
    private static boolean isHexadecimalLiteral(Statement.Select query, QueryPlan plan) {
        Node where = query.selection().where();
        return plan.outputs().getFirst().coercibility() == Coercibility.HEXADECIMAL
                && query.from() == null
                && query.having() == null
                && (where == null
                        || !where.containsNode(
                                node -> node instanceof Node.ColumnName || node instanceof Node.UserVariable));
    }

    private static @Nullable Object getOnlyValue(List<?> values) {
        if (values.size() > 1) {
            throw new SqlException(ErrorCode.SUBQUERY_MULTIPLE_ROWS, "Subquery returns more than 1 row");
        }
        return values.isEmpty() ? null : values.getFirst();
    }

    private static Expression reduceValues(
            Expression values, ColumnType type, BiFunction<List<?>, EvaluationContext, @Nullable Object> reducer) {
        return new Expression(
                type,
                true,
                values.constant(),
                Coercibility.ofColumn(type),
                (row, context) -> reducer.apply((List<?>) requireNonNull(values.evaluate(row, context)), context));
    }

    /**
     * Runs a subquery for the row on which it is evaluated. Only {@code isRetained} values keep their memory.
     *
     * @param runSlot the {@link DerivedRead#runSlot} of its derived tables, or -1
     */
    private record ValueCollector(PlanNode rows, int slot, int runSlot, long maxRowCount, boolean isRetained)
            implements Evaluator {
        @Override
        public Object evaluate(@Nullable Object[] outerRow, EvaluationContext evaluation) {
            ExecutionContext context = (ExecutionContext) evaluation;
            context.setOuterRow(slot, outerRow);
            if (runSlot != Evaluator.ColumnValue.NO_SLOT) {
                context.setOuterRow(runSlot, outerRow);
            }
            if (isRetained) {
                context.recordCachedRead(rows);
            }
            StatementMemory memory = context.getStatementMemory();
            MemoryAccount account = context.getMemory();
            long previousBytes = account.getUsedBytes();
            long mark = memory.suspendScopes();
            List<@Nullable Object> values = new ArrayList<>();
            try {
                rows.produceRows(context, row -> {
                    values.add(row[0]);
                    int bytes = MemoryAccount.estimateValueBytes(row[0]);
                    if (isRetained) {
                        memory.addAttemptBytes(bytes);
                    } else {
                        account.addBytes(bytes);
                    }
                    return values.size() < maxRowCount;
                });
            } finally {
                memory.resumeScopes(mark);
            }
            account.addBytes(previousBytes - account.getUsedBytes());
            return values;
        }
    }
}
