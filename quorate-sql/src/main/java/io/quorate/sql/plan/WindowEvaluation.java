package io.quorate.sql.plan;

import io.quorate.language.expression.SortKeys;
import io.quorate.language.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds all rows of {@code input}, appends the values of {@code calls} in reverse, and produces them in the last order. */
record WindowEvaluation(PlanNode input, List<Call> calls) implements PlanNode {
    /** The keys of PARTITION BY, of which there are {@code partitionKeyCount}, and then those of ORDER BY. */
    record Order(Ordering ordering, int partitionKeyCount) {}

    record Call(String name, Order order, WindowFunction function) {}

    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        MemoryAccount memory = context.getMemory();
        List<@Nullable Object[]> inputRows = new ArrayList<>();
        input.produceRows(context, row -> {
            @Nullable Object[] extended = Arrays.copyOf(row, row.length + calls.size());
            memory.addBytes(MemoryAccount.estimateRowBytes(extended));
            return inputRows.add(extended);
        });
        List<@Nullable Object[]> rows = inputRows;
        for (Order order : calls.stream().map(Call::order).distinct().toList()) {
            rows = evaluateCalls(order, rows, context);
        }
        return rows.stream().allMatch(consumer);
    }

    /** Computes the calls that have {@code order}, and returns the rows in it. */
    private List<@Nullable Object[]> evaluateCalls(
            Order order, List<@Nullable Object[]> rows, ExecutionContext context) {
        long previousBytes = context.getMemory().getUsedBytes();
        Ordering.Sorter<@Nullable Object[]> sorter = order.ordering().createSorter(context, Long.MAX_VALUE);
        rows.forEach(row -> sorter.addItem(row, row));
        List<@Nullable Object[]> sorted = sorter.listItems();
        long sortBytes = context.getMemory().getUsedBytes() - previousBytes;
        int start = 0;
        BitSet peerStarts = new BitSet();
        for (int end = 1; end <= sorted.size(); end++) {
            int differentKey =
                    end == sorted.size() ? -1 : findDifferentKey(sorter.getKeys(end - 1), sorter.getKeys(end));
            peerStarts.set(end - start, differentKey != Integer.MAX_VALUE);
            if (differentKey < order.partitionKeyCount()) {
                peerStarts.set(0);
                evaluatePartition(order, WindowPartition.of(sorted.subList(start, end), peerStarts), context);
                peerStarts.clear();
                start = end;
            }
        }
        context.getMemory().addBytes(-sortBytes);
        return sorted;
    }

    /** Returns the index of the first key that differs, or {@link Integer#MAX_VALUE}. */
    private static int findDifferentKey(@Nullable Object[] first, @Nullable Object[] second) {
        for (int index = 0; index < first.length; index++) {
            if (SortKeys.compareKeys(first[index], second[index]) != 0) {
                return index;
            }
        }
        return Integer.MAX_VALUE;
    }

    private void evaluatePartition(Order order, WindowPartition partition, ExecutionContext context) {
        for (int index = 0; index < calls.size(); index++) {
            if (calls.get(index).order().equals(order)) {
                @Nullable Object[] values = calls.get(index).function().body().computeValues(partition, context);
                for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
                    @Nullable Object[] row = partition.rows().get(rowIndex);
                    row[row.length - 1 - index] = values[rowIndex];
                }
            }
        }
    }
}
