package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A LIMIT clause, whose operands are literals or parameters. */
public record Limit(@Nullable Node count, @Nullable Node offset) {
    static final Limit NONE = new Limit(null, null);

    private static final long UNLIMITED = Long.MAX_VALUE / 2;

    public static Limit of(Statement.Selection selection) {
        return new Limit(selection.limit(), selection.offset());
    }

    /** Returns the number of rows to read, including those that the offset skips. */
    public long getEnd(EvaluationContext context) {
        return evaluateOperand(offset, 0, context) + evaluateOperand(count, UNLIMITED, context);
    }

    public boolean isUnlimited(EvaluationContext context) {
        return getEnd(context) >= UNLIMITED;
    }

    /** {@code isOutermost} says whether the rows that the offset skips count toward FOUND_ROWS(). */
    PlanNode applyTo(PlanNode input, boolean isOutermost) {
        return count == null ? input : new PlanNode.Slice(input, this, isOutermost);
    }

    boolean produceRows(
            PlanNode input, boolean isOutermost, ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        Window window = new Window(evaluateOperand(offset, 0, context), getEnd(context), consumer);
        boolean completed = window.end == 0 || input.produceRows(context, window) || !window.stopped;
        if (isOutermost) {
            context.getSessionAccess().setSkippedRowCount(Math.min(window.start, window.rowCount));
        }
        return completed;
    }

    private static final class Window implements Predicate<@Nullable Object[]> {
        private final long start;
        private final long end;
        private final Predicate<@Nullable Object[]> consumer;
        private long rowCount;
        private boolean stopped;

        Window(long start, long end, Predicate<@Nullable Object[]> consumer) {
            this.start = start;
            this.end = end;
            this.consumer = consumer;
        }

        @Override
        public boolean test(@Nullable Object[] row) {
            stopped = rowCount++ >= start && !consumer.test(row);
            return !stopped && rowCount < end;
        }
    }

    private static long evaluateOperand(@Nullable Node operand, long defaultValue, EvaluationContext context) {
        return operand == null ? defaultValue : evaluateCount(operand, "LIMIT", 0, context);
    }

    /** Returns the value of a literal or parameter of {@code operation}, or throws error 1210. */
    static long evaluateCount(Node operand, String operation, long minCount, EvaluationContext context) {
        Object value = operand instanceof Node.Parameter(int index)
                ? context.getParameter(index)
                : ((Node.Literal) operand).value();
        // Some drivers bind every number as DOUBLE or as a string.
        double number = switch (value) {
            case Number given -> given.doubleValue();
            case Text text when text.toString().matches("\\d{1,20}") -> Double.parseDouble(text.toString());
            case null -> 0;
            default -> -1;
        };
        if (number < minCount || number != Math.rint(number)) {
            throw new SqlException(
                    ErrorCode.INVALID_ARGUMENTS,
                    "Incorrect arguments to " + operation + ": expected a "
                            + (minCount == 0 ? "non-negative" : "positive") + " integer, found "
                            + ValueFormat.describeValue(value, 0));
        }
        return Math.min((long) number, UNLIMITED);
    }
}
