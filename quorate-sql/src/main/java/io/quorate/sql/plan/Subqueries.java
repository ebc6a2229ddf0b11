package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.KeySet;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds scalar, EXISTS and IN subqueries. One that is neither correlated nor volatile runs once in an execution. */
final class Subqueries {
    private Subqueries() {}

    static Expression bindSubquery(Node node, Scope scope, ExpressionBinder binder) {
        Statement.Select query = switch (node) {
            case Node.Exists exists -> exists.query();
            case Node.InSubquery in -> in.query();
            default -> ((Node.ScalarSubquery) node).query();
        };
        int previousReferenceCount = scope.getCorrelatedReferenceCount();
        Binding binding = scope.getPlanning().binding();
        int previousVolatileCount = binding.getVolatileCount();
        QueryPlan plan = node instanceof Node.ScalarSubquery
                ? QueryPlanner.planScalarQuery(query, scope)
                : QueryPlanner.planNestedQuery(query, scope.getPlanning(), scope);
        boolean constant = scope.getCorrelatedReferenceCount() == previousReferenceCount
                && binding.getVolatileCount() == previousVolatileCount;
        if (node instanceof Node.Exists) {
            return createExpression(
                    ColumnType.BIGINT, constant, plan.rows(), 1, rows -> Conversions.fromBoolean(!rows.isEmpty()));
        }
        if (plan.columns().size() != 1) {
            throw new SqlException(ErrorCode.OPERAND_COLUMN_COUNT, "Operand should contain 1 column(s)");
        }
        Expression column = Expression.ofColumn(plan.columns().getFirst().type(), true, 0);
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
        if (!(node instanceof Node.InSubquery in)) {
            Expression scalar = createExpression(column.type(), constant, plan.rows(), 2, Subqueries::getOnlyValue);
            if (hasOtherNumericValue) {
                return scalar.mapEvaluator(Evaluator.Converted::new);
            }
            if (isHexadecimal) {
                return scalar.withCoercibility(Coercibility.HEXADECIMAL);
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
        Expression operand = binder.bindNode(in.operand());
        // MySQL replaces such a query by its item, to which the rules for a constant then apply.
        boolean isConstantItem = constant && item.constant() && query.from() == null && query.having() == null;
        Expression candidate = isConstantItem && Comparison.isBigintColumn(operand) ? item : column;
        Comparison comparison = Comparison.of(List.of(operand, candidate), "=");
        boolean isYearConstant = isConstantItem && operand.getKind() == TypeKind.YEAR;
        RowSource keys = plan.rows().projectRows(List.of(comparison.createKey(isYearConstant ? item : candidate)));
        return KeySet.bindMembership(
                comparison.createKey(operand),
                createExpression(
                        column.type(),
                        constant,
                        keys,
                        Long.MAX_VALUE,
                        rows -> KeySet.of(rows.stream().map(row -> row[0]).toArray())));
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

    private static @Nullable Object getOnlyValue(List<@Nullable Object[]> rows) {
        if (rows.size() > 1) {
            throw new SqlException(ErrorCode.SUBQUERY_MULTIPLE_ROWS, "Subquery returns more than 1 row");
        }
        return rows.isEmpty() ? null : rows.getFirst()[0];
    }

    private static Expression createExpression(
            ColumnType type,
            boolean constant,
            RowSource source,
            long maxRowCount,
            Function<List<@Nullable Object[]>, @Nullable Object> reducer) {
        return new Expression(type, true, constant, Coercibility.IMPLICIT, (row, evaluation) -> {
                    ExecutionContext context = (ExecutionContext) evaluation;
                    context.getOuterRows().add(row);
                    try {
                        List<@Nullable Object[]> rows = source.collectRows(context, maxRowCount);
                        if (!constant) {
                            rows.forEach(collected ->
                                    context.getMemory().addBytes(-MemoryAccount.estimateRowBytes(collected)));
                        }
                        return reducer.apply(rows);
                    } finally {
                        context.getOuterRows().removeLast();
                    }
                })
                .cacheIfConstant();
    }
}
