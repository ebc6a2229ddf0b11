package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.value.Numbers;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The inner side of a hash join: keeps the rows of {@code input}, which depend on no outer row, until the statement
 * ends. Each run produces those whose {@code buildKeys} equal the {@code probeKeys} of the outer rows.
 *
 * @param mayRescan whether {@code input} can run several times. The first run then builds nothing, because a single
 *     outer row is common, and a table that does not fit in memory is scanned for each outer row.
 */
record HashLookup(PlanNode input, List<Expression> buildKeys, List<Expression> probeKeys, boolean mayRescan)
        implements PlanNode {

    /** More scans of a table that exceeds the memory would take hours where an index takes seconds. */
    private static final int MAX_OVERFLOW_SCAN_COUNT = 32;

    private static final @Nullable Object[] EMPTY_ROW = {};

    /** The table of one execution. */
    private static final class State {
        private @Nullable RowHashTable table;
        private @Nullable HashTableChanges changes;
        private long bytes;
        private long runCount;
        private long scanCount;
    }

    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        State state = context.getNodeState(this, State.class, State::new);
        if (++state.runCount == (mayRescan ? 2 : 1)) {
            buildTable(state, context);
        } else if (state.changes != null && !state.changes.tryCollectChanges()) {
            discardTable(state, context);
            buildTable(state, context);
        }
        context.recordWork(1);
        RowHashTable table = state.table;
        HashTableChanges changes = state.changes;
        boolean isEmpty = table != null && table.isEmpty() && (changes == null || changes.isEmpty());
        Object key = isEmpty ? null : computeKey(probeKeys, EMPTY_ROW, context);
        if (key == null) {
            return true;
        }
        if (table != null) {
            return changes == null ? table.visitRows(key, context, consumer) : changes.visitRows(table, key, consumer);
        }
        if (++state.scanCount > MAX_OVERFLOW_SCAN_COUNT && !buildKeys.isEmpty()) {
            throw new SqlException(
                    ErrorCode.OUT_OF_SORT_MEMORY,
                    "The hash table of a join or subquery exceeds limit=%d bytes; add an index on the compared columns"
                            .formatted(getMaxBytes(context)));
        }
        return input.produceRows(
                context, row -> !key.equals(computeKey(buildKeys, row, context)) || consumer.test(row));
    }

    private static long getMaxBytes(ExecutionContext context) {
        return context.getStatementMemory().getLimitBytes() / 2;
    }

    private void buildTable(State state, ExecutionContext context) {
        StatementMemory memory = context.getStatementMemory();
        long maxBytes = mayRescan ? getMaxBytes(context) : Long.MAX_VALUE;
        RowHashTable table = new RowHashTable();
        if (input instanceof TableScan scan && scan.locksOnlyRows(context)) {
            state.changes = new HashTableChanges(scan, context, row -> computeKey(buildKeys, row, context));
        }
        boolean isComplete = input.produceRows(context, row -> {
            Object key = computeKey(buildKeys, row, context);
            if (key != null) {
                long bytes = MemoryAccount.estimateRowBytes(row) + estimateKeyBytes(key);
                memory.addAttemptBytes(bytes);
                state.bytes += bytes;
                table.addRow(key, row);
                if (state.changes != null) {
                    state.changes.recordTableGrowth(bytes);
                }
            }
            return state.bytes <= maxBytes;
        });
        if (isComplete) {
            table.linkEntries();
            state.table = table;
        } else {
            discardTable(state, context);
        }
    }

    private static void discardTable(State state, ExecutionContext context) {
        context.getStatementMemory().addAttemptBytes(-state.bytes);
        state.bytes = 0;
        state.table = null;
        if (state.changes != null) {
            state.changes.close();
            state.changes = null;
        }
    }

    private static long estimateKeyBytes(Object key) {
        return RowHashTable.ENTRY_BYTES
                + (key instanceof List<?> values
                        ? MemoryAccount.estimateRowBytes(values.toArray())
                        : key instanceof Long ? 0 : MemoryAccount.estimateValueBytes(key));
    }

    /** Returns null if a value is NULL, and so equals nothing. */
    private static @Nullable Object computeKey(
            List<Expression> keys, @Nullable Object[] row, ExecutionContext context) {
        if (keys.size() == 1) {
            Object value = keys.getFirst().evaluate(row, context);
            return value == null ? null : normalizeNumber(value);
        }
        @Nullable Object[] values = RowSource.evaluateAll(keys, row, context);
        for (int index = 0; index < values.length; index++) {
            Object value = values[index];
            if (value == null) {
                return null;
            }
            values[index] = normalizeNumber(value);
        }
        return Arrays.asList(values);
    }

    /** Gives equal exact numbers one class and one scale. */
    private static Object normalizeNumber(Object value) {
        if (value instanceof Long || value instanceof Double || !(value instanceof Number number)) {
            return value;
        }
        BigDecimal decimal = Numbers.toDecimal(number).stripTrailingZeros();
        return decimal.scale() <= 0 ? Numbers.narrowInteger(decimal.toBigInteger()) : decimal;
    }
}
