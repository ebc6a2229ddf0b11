package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.CollationRules;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ParameterType;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.expression.Types;
import io.quorate.language.function.Arithmetic;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.function.ParameterDerivation;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.LongProduct;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A bound aggregate: its result type, and a factory of the state of one group. */
record AggregateFunction(ColumnType type, Coercibility coercibility, Function<ExecutionContext, Accumulator> factory) {
    /** The digits that MySQL adds to the precision of a sum. */
    private static final int SUM_DIGITS = 22;

    interface Accumulator {
        void addRow(@Nullable Object[] row);

        @Nullable
        Object getResult();
    }

    /** A value of the argument of MIN or MAX. */
    private record Candidate(@Nullable Object key, Object value) {
        static long estimateBytes(@Nullable Object combined) {
            return combined instanceof Candidate candidate
                    ? (long) MemoryAccount.getStringLength(candidate.key)
                            + MemoryAccount.getStringLength(candidate.value)
                    : 0;
        }
    }

    /** Computes a result from the combined values, which is null if there were none, and their number. */
    @FunctionalInterface
    private interface Finisher {
        @Nullable
        Object finishResult(@Nullable Object combined, long count);
    }

    AggregateFunction(ColumnType type, Function<ExecutionContext, Accumulator> factory) {
        this(type, Coercibility.ofColumn(type), factory);
    }

    /** {@code conversion} applies to each argument. */
    static AggregateFunction bindCall(
            Node.Aggregate call, ExpressionBinder binder, UnaryOperator<Expression> conversion) {
        ParameterType parameterType = switch (call.name()) {
            case "SUM", "AVG", "STD", "STDDEV", "STDDEV_POP", "STDDEV_SAMP", "VARIANCE", "VAR_POP", "VAR_SAMP" ->
                ParameterType.DOUBLE;
            case "BIT_AND", "BIT_OR", "BIT_XOR" -> ParameterType.BIT_STRING;
            default -> ParameterType.STRING;
        };
        if (call.name().startsWith("JSON_")) {
            return JsonAggregation.bindCall(call, binder, conversion);
        }
        call.arguments().forEach(node -> ParameterDerivation.deriveTypes(node, parameterType, binder.getBinding()));
        List<Expression> arguments =
                binder.bindAll(call.arguments().isEmpty() ? List.of(Node.Literal.of(1L)) : call.arguments()).stream()
                        .map(conversion)
                        .toList();
        Expression argument = arguments.getFirst();
        AggregateFunction function = switch (call.name()) {
            case "COUNT" -> createReduction(ColumnType.BIGINT, argument, (first, _) -> first, (_, count) -> count);
            case "SUM", "AVG" ->
                bindSum(Conversions.toNumber(argument), call.name().equals("AVG"));
            case "MIN", "MAX" -> bindExtremum(argument, call.name().equals("MAX") ? 1 : -1);
            case "STD", "STDDEV", "STDDEV_POP", "STDDEV_SAMP", "VARIANCE", "VAR_POP", "VAR_SAMP" ->
                bindVariance(
                        argument, call.name().endsWith("_SAMP"), call.name().startsWith("STD"));
            case "BIT_AND" -> bindBitOperation(argument, -1, (left, right) -> left & right);
            case "BIT_OR" -> bindBitOperation(argument, 0, (left, right) -> left | right);
            case "BIT_XOR" -> bindBitOperation(argument, 0, (left, right) -> left ^ right);
            default ->
                GroupConcatenation.bindCall(
                        call,
                        arguments,
                        binder,
                        CollationRules.mergeCollations(
                                arguments, binder.getBinding().getConnectionCollation(), call.name()));
        };
        if (call.distinct()
                && arguments.stream()
                        .anyMatch(operand -> operand.getKind() == TypeKind.BIT
                                && operand.type().length() == Long.SIZE)) {
            // MySQL treats all values with the highest bit set as one.
            throw SqlException.unsupported(call.name() + "(DISTINCT) of a BIT(64) value; add 0 to make it a number");
        }
        return new AggregateFunction(
                function.type,
                Coercibility.ofPassedValue(arguments, function.type),
                (call.distinct() ? function.skipDuplicates(arguments) : function).factory);
    }

    private AggregateFunction skipDuplicates(List<Expression> arguments) {
        List<Expression> keys = arguments.stream()
                .map(Conversions::toOutput)
                .map(Conversions::toDeclaredScale)
                .map(SortKeys::createKey)
                .toList();
        return new AggregateFunction(type, context -> new Accumulator() {
            private final Accumulator delegate = factory.apply(context);
            private final DistinctKeys seen = new DistinctKeys(keys, context);

            @Override
            public void addRow(@Nullable Object[] row) {
                if (seen.addRow(row)
                        && arguments.stream().allMatch(argument -> argument.evaluate(row, context) != null)) {
                    delegate.addRow(row);
                }
            }

            @Override
            public @Nullable Object getResult() {
                return delegate.getResult();
            }
        });
    }

    private static AggregateFunction createReduction(
            ColumnType type, Expression argument, BinaryOperator<Object> combiner, Finisher finisher) {
        return new AggregateFunction(type, context -> new Accumulator() {
            private @Nullable Object combined;
            private long count;

            @Override
            public void addRow(@Nullable Object[] row) {
                Object value = argument.evaluate(row, context);
                if (value != null) {
                    long previousBytes = Candidate.estimateBytes(combined);
                    combined = combined == null ? value : combiner.apply(combined, value);
                    if (combined instanceof Candidate) {
                        context.getMemory().addBytes(Candidate.estimateBytes(combined) - previousBytes);
                    }
                    count++;
                }
            }

            @Override
            public @Nullable Object getResult() {
                return finisher.finishResult(combined, count);
            }
        });
    }

    private static AggregateFunction bindSum(Expression number, boolean average) {
        if (number.getKind().isFloatingPoint()) {
            return createReduction(
                    ColumnType.DOUBLE,
                    Conversions.toDouble(number),
                    (sum, value) -> ResultLimits.checkFinite((Double) sum + (Double) value, "SUM"),
                    (sum, count) -> sum == null || !average ? sum : (Object) ((Double) sum / count));
        }
        int digits = Types.getIntegerDigits(number.type());
        int scale = number.type().scale();
        ColumnType type = average
                ? Types.createDecimalType(digits, scale + Arithmetic.DIVISION_SCALE_INCREMENT)
                : Types.createDecimalType(digits + SUM_DIGITS, scale);
        return createReduction(type, number, AggregateFunction::addExactNumbers, (sum, count) -> {
            BigDecimal total = sum == null ? null : Numbers.toDecimal((Number) sum);
            if (total != null && total.precision() > ColumnType.MAX_DECIMAL_PRECISION) {
                throw SqlException.unsupported("sums of more than " + ColumnType.MAX_DECIMAL_PRECISION + " digits");
            }
            return total != null && average ? Arithmetic.divideDecimals(total, BigDecimal.valueOf(count)) : total;
        });
    }

    /** Uses Welford's recurrence, as MySQL does. */
    private static AggregateFunction bindVariance(Expression argument, boolean isSample, boolean takesRoot) {
        Expression number = Conversions.toDouble(argument);
        return new AggregateFunction(ColumnType.DOUBLE, context -> new Accumulator() {
            private long count;
            private double mean;
            private double squareSum;

            @Override
            public void addRow(@Nullable Object[] row) {
                if (number.evaluate(row, context) instanceof Double value) {
                    double distance = value - mean;
                    mean += distance / (double) ++count;
                    squareSum = ResultLimits.checkFinite(squareSum + distance * (value - mean), "VARIANCE");
                }
            }

            @Override
            public @Nullable Object getResult() {
                long divisor = isSample ? count - 1 : count;
                if (divisor <= 0) {
                    return null;
                }
                double variance = squareSum / (double) divisor;
                return takesRoot ? Math.sqrt(variance) : variance;
            }
        });
    }

    private static Object addExactNumbers(Object left, Object right) {
        if (left instanceof Long first && right instanceof Long second) {
            long sum = first + second;
            boolean overflows = ((first ^ sum) & (second ^ sum)) < 0;
            if (!overflows) {
                return sum;
            }
        }
        BigDecimal leftValue = Numbers.toDecimal((Number) left);
        BigDecimal rightValue = Numbers.toDecimal((Number) right);
        return LongProduct.markSum(leftValue, rightValue, leftValue.add(rightValue));
    }

    private static AggregateFunction bindBitOperation(Expression argument, long identity, LongBinaryOperator operator) {
        if (argument.getKind().isBinary()) {
            throw SqlException.unsupported("bit operations on binary strings");
        }
        return createReduction(
                ColumnType.BIGINT_UNSIGNED,
                Conversions.toInteger(argument),
                (left, right) -> operator.applyAsLong(((Number) left).longValue(), ((Number) right).longValue()),
                (bits, _) -> Numbers.fromUnsigned(bits == null ? identity : ((Number) bits).longValue()));
    }

    private static AggregateFunction bindExtremum(Expression argument, int direction) {

        // MIN and MAX compare ENUM and SET values by label, unlike ORDER BY.
        Expression operand = argument.getKind().isEnumOrSet()
                ? Conversions.toStringOf(argument, argument.type().collation())
                : argument;
        Expression key = SortKeys.createKey(Expression.ofColumn(operand.type(), true, 0));
        Expression candidates = operand.withEvaluator((row, context) -> {
            Object value = operand.evaluate(row, context);
            // MySQL shows this result as 0 or as 0000, depending on its plan.
            if (operand.getKind() == TypeKind.YEAR && Objects.equals(value, 0L)) {
                Conversions.refuseBitOrYear(operand, "an argument of MIN or MAX");
            }
            return value == null ? null : new Candidate(key.evaluate(new Object[] {value}, context), value);
        });
        return createReduction(
                operand.type(),
                candidates,
                (best, next) -> Integer.signum(SortKeys.compareKeys(((Candidate) next).key(), ((Candidate) best).key()))
                                == direction
                        ? next
                        : best,
                (best, _) -> best == null ? null : ((Candidate) best).value());
    }
}
