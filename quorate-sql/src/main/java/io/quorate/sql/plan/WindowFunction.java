package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Window;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound window function: its result type, and the computation of its values. */
record WindowFunction(ColumnType type, Coercibility coercibility, boolean nullable, Body body) {
    /** Returns the value for each row of a partition, and accounts for the memory of those values. */
    @FunctionalInterface
    interface Body {
        @Nullable
        Object[] computeValues(WindowPartition partition, ExecutionContext context);
    }

    /** Computes the value for the row at {@code index}. */
    @FunctionalInterface
    private interface RowFunction {
        @Nullable
        Object computeValue(WindowPartition partition, int index, ExecutionContext context);
    }

    static WindowFunction bindCall(Node.WindowCall call, ExpressionBinder binder) {
        return switch (call.name()) {
            case "ROW_NUMBER" -> of(ColumnType.BIGINT_UNSIGNED, false, (_, index, _) -> index + 1L);
            case "RANK" ->
                of(ColumnType.BIGINT_UNSIGNED, false, (partition, index, _) -> partition.getPeerStart(index) + 1L);
            case "DENSE_RANK" ->
                of(
                        ColumnType.BIGINT_UNSIGNED,
                        false,
                        (partition, index, _) -> partition.peerGroups()[index] + 1L);
            case "PERCENT_RANK" ->
                of(
                        ColumnType.DOUBLE,
                        false,
                        (partition, index, _) -> partition.getPeerStart(index)
                                / Math.max(1.0, partition.rows().size() - 1));
            case "CUME_DIST" ->
                of(
                        ColumnType.DOUBLE,
                        false,
                        (partition, index, _) -> (double) partition.getPeerEnd(index)
                                / partition.rows().size());
            case "NTILE" ->
                of(
                        ColumnType.BIGINT_UNSIGNED,
                        true,
                        (partition, index, context) -> findBucket(
                                index,
                                partition.rows().size(),
                                Limit.evaluateCount(call.arguments().getFirst(), "NTILE", 1, context)));
            case "LAG", "LEAD" -> bindNeighbor(call, binder);
            case "FIRST_VALUE", "LAST_VALUE", "NTH_VALUE" -> bindFrameValue(call, binder);
            default -> bindAggregate(call, binder);
        };
    }

    private static WindowFunction of(ColumnType type, boolean nullable, RowFunction function) {
        return of(type, Coercibility.ofColumn(type), nullable, function);
    }

    private static WindowFunction of(
            ColumnType type, Coercibility coercibility, boolean nullable, RowFunction function) {
        return new WindowFunction(type, coercibility, nullable, (partition, context) -> {
            @Nullable Object[] values = new @Nullable Object[partition.rows().size()];
            for (int index = 0; index < values.length; index++) {
                context.recordEvaluations(1);
                values[index] = function.computeValue(partition, index, context);
                context.getMemory().addBytes(MemoryAccount.estimateValueBytes(values[index]));
            }
            return values;
        });
    }

    /** The first buckets have one row more than the others. */
    private static long findBucket(int index, int rowCount, long bucketCount) {
        long smallSize = rowCount / bucketCount;
        long largeCount = rowCount % bucketCount;
        long largeRowCount = largeCount * (smallSize + 1);
        return 1 + (index < largeRowCount ? index / (smallSize + 1) : largeCount + (index - largeRowCount) / smallSize);
    }

    private static List<Expression> bindValues(List<Node> nodes, String name, ExpressionBinder binder) {
        List<Expression> operands = binder.bindAll(nodes);
        ColumnType type = Types.findCommonType(operands, binder.getBinding().getConnectionCollation(), name);
        Coercibility coercibility = Coercibility.ofPassedValue(operands, type);
        return operands.stream()
                .map(operand -> Conversions.toDeclaredScale(
                                Conversions.toCommonType(operand, type).mapValue(type, (value, _) -> value))
                        .withCoercibility(coercibility))
                .toList();
    }

    private static WindowFunction bindNeighbor(Node.WindowCall call, ExpressionBinder binder) {
        List<Expression> values =
                bindValues(List.of(call.arguments().getFirst(), call.arguments().getLast()), call.name(), binder);
        int direction = call.name().equals("LAG") ? -1 : 1;
        return of(values.getFirst().type(), values.getFirst().coercibility(), true, (partition, index, context) -> {
            Node count = call.arguments().get(1);
            if (count instanceof Node.Parameter(int parameterIndex) && context.getParameter(parameterIndex) == null) {
                throw new SqlException(
                        ErrorCode.INVALID_ARGUMENTS, "Incorrect arguments to " + call.name() + ": the offset is NULL");
            }
            long neighbor = index + direction * Limit.evaluateCount(count, call.name(), 0, context);
            return neighbor >= 0 && neighbor < partition.rows().size()
                    ? values.getFirst().evaluate(partition.rows().get((int) neighbor), context)
                    : values.getLast().evaluate(partition.rows().get(index), context);
        });
    }

    private static WindowFunction bindFrameValue(Node.WindowCall call, ExpressionBinder binder) {
        Expression value =
                bindValues(call.arguments().subList(0, 1), call.name(), binder).getFirst();
        return of(value.type(), value.coercibility(), true, (partition, index, context) -> {
            int start = partition.getFrameStart(call.window(), index);
            int end = partition.getFrameEnd(call.window(), index);
            long selected = switch (call.name()) {
                case "FIRST_VALUE" -> start;
                case "LAST_VALUE" -> end - 1;
                default -> start + Limit.evaluateCount(call.arguments().getLast(), call.name(), 1, context) - 1;
            };
            return selected >= start && selected < end
                    ? value.evaluate(partition.rows().get((int) selected), context)
                    : null;
        });
    }

    /**
     * A frame with a fixed start is extended row by row. So is one with a fixed end, from the last row on, if the order of
     * the rows cannot change the result. Any other is aggregated again for each row. As in MySQL's temporary tables,
     * arguments and results have their declared scale.
     */
    private static WindowFunction bindAggregate(Node.WindowCall call, ExpressionBinder binder) {
        AggregateFunction function = AggregateFunction.bindCall(
                new Node.Aggregate(call.name(), false, call.arguments(), List.of(), Text.of("")),
                binder,
                Conversions::toDeclaredScale);
        Expression rounding = Conversions.toDeclaredScale(Expression.ofColumn(function.type(), true, 0));
        Window window = call.window();
        TypeKind kind = function.type().kind();
        boolean isReversed = window.startOffset() > -Window.UNBOUNDED
                && window.endOffset() >= Window.UNBOUNDED
                && (kind.isInteger() || kind == TypeKind.DECIMAL || kind.isTemporal());
        return new WindowFunction(
                function.type(), function.coercibility(), !call.name().equals("COUNT"), (partition, context) -> {
                    MemoryAccount memory = context.getMemory();
                    @Nullable
                    Object[] values = new @Nullable Object[partition.rows().size()];
                    List<@Nullable Object[]> rows =
                            isReversed ? partition.rows().reversed() : partition.rows();
                    AggregateFunction.Accumulator accumulator =
                            function.factory().apply(context);
                    long retainedBytes = memory.getUsedBytes();
                    int start = 0;
                    int end = 0;
                    for (int index = 0; index < values.length; index++) {
                        int reversedIndex = values.length - 1 - index;
                        int frameStart = isReversed ? 0 : partition.getFrameStart(window, index);
                        int frameEnd = isReversed
                                ? values.length - partition.getFrameStart(window, reversedIndex)
                                : partition.getFrameEnd(window, index);
                        if (index > 0 && frameStart == start && frameEnd == end) {
                            values[index] = values[index - 1];
                            continue;
                        }
                        if (frameStart != start) {
                            memory.addBytes(retainedBytes - memory.getUsedBytes());
                            accumulator = function.factory().apply(context);
                            start = frameStart;
                            end = frameStart;
                        }
                        for (; end < frameEnd; end++) {
                            context.recordEvaluations(1);
                            accumulator.addRow(rows.get(end));
                        }
                        values[index] = rounding.evaluate(new @Nullable Object[] {accumulator.getResult()}, context);
                        retainedBytes += MemoryAccount.estimateValueBytes(values[index]);
                        memory.addBytes(MemoryAccount.estimateValueBytes(values[index]));
                    }
                    memory.addBytes(retainedBytes - memory.getUsedBytes());
                    if (isReversed) {
                        Collections.reverse(Arrays.asList(values));
                    }
                    return values;
                });
    }
}
