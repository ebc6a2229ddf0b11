package io.quorate.sql.access;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a column with values that are constant in a scan.
 *
 * @param values alternatives for an equality, and otherwise one value, converted to the domain of the comparison.
 *     For a TIMESTAMP column, a value can be an {@code Instant}.
 * @param candidates null, or the {@code List} of the values of a subquery, each of which the only one of {@code values}
 *     converts as a row of one column
 * @param hasUnionCandidates whether that subquery is a union
 */
record KeyCondition(
        int position,
        Operator operator,
        List<Expression> values,
        @Nullable Expression candidates,
        int estimatedValueCount,
        boolean hasUnionCandidates) {

    KeyCondition(int position, Operator operator, List<Expression> values) {
        this(position, operator, values, null, values.size(), false);
    }

    enum Operator {
        EQUAL,
        NULL_SAFE_EQUAL,
        GREATER,
        GREATER_OR_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        LIKE,
        NOT_NULL;

        boolean isEquality() {
            return this == EQUAL || this == NULL_SAFE_EQUAL;
        }

        Operator swapOperands() {
            return switch (this) {
                case GREATER -> LESS;
                case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
                case LESS -> GREATER;
                case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
                default -> this;
            };
        }
    }

    boolean hasSingleValue() {
        return operator.isEquality() && estimatedValueCount == 1;
    }

    /** Returns whether the values can differ between the scans of one execution. */
    boolean isCorrelated() {
        return candidates == null ? !values.stream().allMatch(Expression::constant) : !candidates.constant();
    }

    /** Returns the values of one scan. Each is computed when it is read. */
    List<@Nullable Object> listValues(EvaluationContext context) {
        List<?> results = candidates == null ? null : (List<?>) candidates.evaluate(context);
        return new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int index) {
                return results == null
                        ? values.get(index).evaluate(context)
                        : values.getFirst().evaluate(new @Nullable Object[] {results.get(index)}, context);
            }

            @Override
            public int size() {
                return (results == null ? values : results).size();
            }
        };
    }
}
