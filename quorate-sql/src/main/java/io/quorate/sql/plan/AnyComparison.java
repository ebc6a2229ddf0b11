package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates an inequality with ANY by the lowest and the highest value of its subquery. */
final class AnyComparison {
    /** The lowest and highest comparison keys, which are null without a value other than NULL. */
    private record Bounds(@Nullable Object min, @Nullable Object max, boolean hasNull) {}

    private AnyComparison() {}

    /** {@code values} evaluates to the {@code List} of the subquery's values, which {@code column} reads from a row. */
    static Expression bindComparison(Expression operand, String operator, Expression column, Expression values) {
        if (!isComparable(operand, column)) {
            // MySQL takes MIN or MAX in the type of the subquery, or compares each value, depending on the clause.
            throw SqlException.unsupported(
                    "ANY or ALL of %s and %s without CAST".formatted(operand.getKind(), column.getKind()));
        }
        Comparison comparison = Comparison.of(List.of(operand, column), operator);
        Expression operandKey = comparison.createKey(operand);
        Expression valueKey = comparison.createKey(column);
        Expression bounds = values.withEvaluator((row, context) ->
                        findBounds((List<?>) requireNonNull(values.evaluate(row, context)), valueKey, context))
                .cacheIfConstant();
        return Expression.deriveFrom(List.of(operand, values), ColumnType.BIGINT, (row, context) -> {
            Bounds found = (Bounds) requireNonNull(bounds.evaluate(row, context));
            Object key = operandKey.evaluate(row, context);
            if (found.min() == null || key == null) {
                return found.min() == null && !found.hasNull() ? Conversions.FALSE : null;
            }
            int orderToMin = SortKeys.compareKeys(key, found.min());
            int orderToMax = SortKeys.compareKeys(key, found.max());
            boolean matches = switch (operator) {
                case "<" -> orderToMax < 0;
                case "<=" -> orderToMax <= 0;
                case ">" -> orderToMin > 0;
                case ">=" -> orderToMin >= 0;
                default -> orderToMin != 0 || orderToMax != 0;
            };
            return matches || !found.hasNull() ? Conversions.fromBoolean(matches) : null;
        });
    }

    private static boolean isComparable(Expression operand, Expression column) {
        TypeKind kind = column.getKind();
        if (kind.isNumeric()) {
            return !kind.isBitOrYear()
                    && (operand.isNullLiteral()
                            || (operand.getKind().isNumeric()
                                    && !operand.getKind().isBitOrYear()));
        }
        return kind.isText()
                ? operand.getKind().isText()
                        && (operand.constant()
                                || operand.type().collation() == column.type().collation())
                        && operand.coercibility() != Coercibility.EXPLICIT
                : kind.isTemporal() && operand.getKind() == kind;
    }

    private static Bounds findBounds(List<?> values, Expression valueKey, EvaluationContext context) {
        Object min = null;
        Object max = null;
        boolean hasNull = false;
        for (Object value : values) {
            context.recordWork(1);
            Object key = valueKey.evaluate(new @Nullable Object[] {value}, context);
            hasNull |= key == null;
            if (key != null) {
                min = min == null || SortKeys.compareKeys(key, min) < 0 ? key : min;
                max = max == null || SortKeys.compareKeys(key, max) > 0 ? key : max;
            }
        }
        return new Bounds(min, max, hasNull);
    }
}
