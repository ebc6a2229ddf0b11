package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table, which holds only the current group if the input is ordered by the keys. A group's row is
 * its first input row, followed by the values of {@code functions}.
 *
 * @param width the number of NULLs that stand for the first row if there are neither keys nor rows
 */
record Aggregate(
        PlanNode input, int width, boolean inputOrdered, List<Expression> keys, List<AggregateFunction> functions)
        implements PlanNode {
    private static final int ACCUMULATOR_BYTES = 96;

    /** The state of one group. */
    private static final class Group {
        private final @Nullable Object[] firstRow;
        private final AggregateFunction.Accumulator[] accumulators;
        private final ExecutionContext context;
        private final MemoryAccount memory;
        private long accumulatedBytes;

        Group(@Nullable Object[] firstRow, List<AggregateFunction> functions, ExecutionContext context) {
            this.firstRow = firstRow;
            this.context = context;
            memory = context.getMemory();
            accumulators = new AggregateFunction.Accumulator[functions.size()];
            Arrays.setAll(accumulators, index -> functions.get(index).factory().apply(context));
        }

        boolean addRow(@Nullable Object[] row) {
            context.recordEvaluations(accumulators.length);
            long previousBytes = memory.getUsedBytes();
            for (AggregateFunction.Accumulator accumulator : accumulators) {
                accumulator.addRow(row);
            }
            accumulatedBytes += memory.getUsedBytes() - previousBytes;
            return true;
        }

        /** Returns the group's row, and releases the memory of its accumulators. */
        @Nullable
        Object[] finishRow() {

            @Nullable Object[] row = Arrays.copyOf(firstRow, firstRow.length + accumulators.length);
            for (int i = 0; i < accumulators.length; i++) {
                Object result = accumulators[i].getResult();
                row[firstRow.length + i] = result;
                accumulatedBytes += MemoryAccount.getStringLength(result);
                memory.addBytes(MemoryAccount.getStringLength(result));
            }
            memory.addBytes(-accumulatedBytes);
            return row;
        }
    }

    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        return keys.isEmpty() ? consumer.test(aggregateAllRows(context)) : produceGroups(context, consumer);
    }

    boolean usesHashTable() {
        return !keys.isEmpty() && !inputOrdered;
    }

    private @Nullable Object[] aggregateAllRows(ExecutionContext context) {
        List<Group> groups = new ArrayList<>(1);
        input.produceRows(context, row -> {
            if (groups.isEmpty()) {
                groups.add(new Group(row, functions, context));
            }
            return groups.getFirst().addRow(row);
        });
        return (groups.isEmpty() ? new Group(new Object[width], functions, context) : groups.getFirst()).finishRow();
    }

    private boolean produceGroups(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        SequencedMap<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
        boolean exhausted = input.produceRows(context, row -> {
            @Nullable Object[] key = RowSource.evaluateAll(keys, row, context);
            Group group = groups.get(Arrays.asList(key));
            if (group == null) {
                if (!inputOrdered) {
                    context.getMemory()
                            .addBytes(MemoryAccount.estimateRowBytes(row)
                                    + MemoryAccount.estimateRowBytes(key)
                                    + (long) ACCUMULATOR_BYTES * functions.size());
                } else if (!groups.isEmpty()
                        && !consumer.test(groups.pollFirstEntry().getValue().finishRow())) {
                    return false;
                }
                group = new Group(row, functions, context);
                groups.put(Arrays.asList(key), group);
            }
            return group.addRow(row);
        });
        while (exhausted && !groups.isEmpty()) {
            exhausted = consumer.test(groups.pollFirstEntry().getValue().finishRow());
        }
        return exhausted;
    }
}
