package io.quorate.language.expression;

import io.quorate.schema.value.LongProduct;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes a value from a row. Stateless, so that sessions can share a plan.
 *
 * <p>The records identify the kinds of expression that MySQL converts differently from others of the same type.
 */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluate(@Nullable Object[] row, EvaluationContext context);

    /** Reads the row itself, or the row of an enclosing query or join that {@code outerSlot} holds. */
    record ColumnValue(int position, boolean isAggregate, int outerSlot) implements Evaluator {
        public static final int NO_SLOT = -1;

        public ColumnValue(int position) {
            this(position, false, NO_SLOT);
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return (outerSlot == NO_SLOT ? row : context.getOuterRow(outerSlot))[position];
        }
    }

    record Literal(@Nullable Object value) implements Evaluator {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return value;
        }
    }

    /** Returns the values of another evaluator unchanged. */
    interface Delegating extends Evaluator {
        Evaluator delegate();

        @Override
        default @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return delegate().evaluate(row, context);
        }
    }

    /**
     * Returns values that were converted from other types, whose original values MySQL would use in a numeric context.
     *
     * @param selectsTemporalLiteral whether a value can be the text of such a literal; see {@link Conversions#refuseTemporalLiteral}
     */
    record Converted(@Override Evaluator delegate, boolean selectsTemporalLiteral) implements Delegating {
        public Converted(Evaluator delegate) {
            this(delegate, false);
        }
    }

    /** Selects among decimals; {@code output} shows the selected one with its own scale instead of the common one. */
    record VariableScale(@Override Evaluator delegate, Evaluator output) implements Delegating {}

    /** Selects a floating-point result; {@code converter} applies a conversion to the selected alternative itself. */
    record SelectedNumber(@Override Evaluator delegate, Function<UnaryOperator<Expression>, Evaluator> converter)
            implements Delegating {}

    /** Selects among temporal values of several kinds; {@code text} shows the selected one in its own kind. */
    record SelectedTemporal(@Override Evaluator delegate, Evaluator text) implements Delegating {}

    /** Selects among temporal values without changing their numeric values. */
    record SelectedAlternative(@Override Evaluator delegate) implements Delegating {}

    /** Returns the values of a temporal column, as {@code (SELECT column)} does. */
    record ColumnCopy(@Override Evaluator delegate) implements Delegating {}

    /** Returns the temporal result of a subquery that has a table or an aggregate. */
    record TemporalQueryResult(@Override Evaluator delegate) implements Delegating {}

    /** Returns the FLOAT result of a subquery, which MySQL converts to 6 or 17 digits, depending on its plan. */
    record FloatQueryResult(@Override Evaluator delegate) implements Delegating {}

    /** Selects among strings, of which one is a hexadecimal or bit literal and so has another value as a number. */
    record SelectedHexadecimal(@Override Evaluator delegate) implements Delegating {}

    /** Computes a string from literals alone, which MySQL converts to another character set before it reads a row. */
    record ConstantString(@Override Evaluator delegate, Object value) implements Delegating {}

    /** Returns a product of decimals, of which only {@link #MAX_SCALE} fractional digits are converted to a double. */
    record Product(@Override Evaluator delegate) implements Delegating {
        public static final int MAX_SCALE = LongProduct.MAX_SCALE;
    }

    /** Returns numbers that are truncated instead of rounded to an integer. */
    record Truncated(@Override Evaluator delegate) implements Delegating {}
}
