package io.quorate.sql.expression;

import org.jspecify.annotations.Nullable;

/** Computes a value from a row. Stateless, so that sessions can share a plan. */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluate(@Nullable Object[] row, EvaluationContext context);

    /** Returns as strings values of other types, whose original values MySQL would use in a numeric context. */
    record ConvertedString(Evaluator string) implements Evaluator {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return string.evaluate(row, context);
        }
    }

    /** Selects among decimals; {@code output} shows the selected one with its own scale instead of the common one. */
    record VariableScale(Evaluator value, Evaluator output) implements Evaluator {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return value.evaluate(row, context);
        }
    }

    record ColumnValue(int position) implements Evaluator {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return row[position];
        }
    }

    /** The evaluator of a literal, whose value is known when the statement is bound. */
    record Literal(@Nullable Object value) implements Evaluator {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return value;
        }
    }
}
