package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound ORDER BY clause. */
public final class Ordering {
    private static final int MIN_COMPACTION_SIZE = 1024;
    private static final int MIN_COMPACTION_BYTES = 1 << 20;

    private record Entry<T>(@Nullable Object[] keys, T item, long bytes) {}

    /** A stable sort in memory that retains little more than the first {@code maxCount} items. */
    public final class Sorter<T> {
        private final ExecutionContext context;
        private final long maxCount;
        private final List<Entry<T>> entries = new ArrayList<>();

        /** The keys of the last retained item once {@code maxCount} is reached. */
        private @Nullable Object @Nullable [] threshold;

        private Sorter(ExecutionContext context, long maxCount) {
            this.context = context;
            this.maxCount = maxCount;
        }

        public void addItem(@Nullable Object[] row, T item) {
            @Nullable Object[] rowKeys = RowSource.evaluateAll(keys, row, context);
            if (maxCount == 0 || (threshold != null && compareKeys(rowKeys, threshold) >= 0)) {
                return;
            }
            long bytes = MemoryAccount.estimateRowBytes(row) + MemoryAccount.estimateRowBytes(rowKeys);
            context.getMemory().addBytes(bytes);
            entries.add(new Entry<>(rowKeys, item, bytes));
            if ((entries.size() >= MIN_COMPACTION_SIZE || entries.size() * bytes >= MIN_COMPACTION_BYTES)
                    && entries.size() / 2 >= maxCount) {
                sortAndTruncate();
            }
        }

        public List<T> listItems() {
            sortAndTruncate();
            return entries.stream().map(Entry::item).toList();
        }

        /** Returns the keys of the item at {@code index} in the result of {@link #listItems}. */
        @Nullable
        Object[] getKeys(int index) {
            return entries.get(index).keys();
        }

        private void sortAndTruncate() {
            entries.sort((left, right) -> compareKeys(left.keys(), right.keys()));
            while (entries.size() > maxCount) {
                context.getMemory().addBytes(-entries.removeLast().bytes());
                threshold = entries.getLast().keys();
            }
        }
    }

    private final List<Expression> keys;
    private final boolean[] descending;

    /** {@code expressions} are the bound forms of {@code items}. */
    public Ordering(List<Expression> expressions, List<Statement.OrderItem> items) {
        keys = expressions.stream().map(SortKeys::createKey).toList();
        descending = new boolean[items.size()];
        for (int i = 0; i < descending.length; i++) {
            descending[i] = items.get(i).descending();
        }
    }

    public static Ordering bindItems(List<Statement.OrderItem> items, ExpressionBinder binder) {
        return new Ordering(
                binder.bindAll(
                        items.stream().map(Statement.OrderItem::expression).toList()),
                items);
    }

    public <T> Sorter<T> createSorter(ExecutionContext context, long maxCount) {
        return new Sorter<>(context, maxCount);
    }

    private int compareKeys(@Nullable Object[] left, @Nullable Object[] right) {
        for (int i = 0; i < descending.length; i++) {
            int order =
                    descending[i] ? SortKeys.compareKeys(right[i], left[i]) : SortKeys.compareKeys(left[i], right[i]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
