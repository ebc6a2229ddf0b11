package io.quorate.sql.plan;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stage of a query, which pushes its rows to the next. */
@FunctionalInterface
public interface RowSource {
    /** Passes rows to {@code consumer} until it returns false, and returns whether it never did. */
    boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer);

    static RowSource fromList(Function<ExecutionContext, List<@Nullable Object[]>> reader) {
        return (context, consumer) -> {
            for (@Nullable Object[] row : reader.apply(context)) {
                if (!consumer.test(row)) {
                    return false;
                }
            }
            return true;
        };
    }

    static RowSource concatenate(List<RowSource> sources) {
        return (context, consumer) -> sources.stream().allMatch(source -> source.produceRows(context, consumer));
    }

    static @Nullable Object[] evaluateAll(
            List<Expression> expressions, @Nullable Object[] row, EvaluationContext context) {
        @Nullable Object[] values = new @Nullable Object[expressions.size()];
        context.recordEvaluations(values.length);
        StatementMemory memory = context.getStatementMemory();
        long mark = memory.openScope();
        long computedBytes;
        try {
            for (int i = 0; i < values.length; i++) {
                values[i] = expressions.get(i).evaluate(row, context);
            }
            computedBytes = memory.getScopeBytes(mark);
        } finally {
            memory.closeScope(mark);
        }
        memory.addScopeBytes(computedBytes);
        return values;
    }

    default RowSource filterRows(Expression condition) {
        return (context, consumer) ->
                produceRows(context, row -> !condition.isTrue(row, context) || consumer.test(row));
    }

    default RowSource projectRows(List<Expression> expressions) {
        return (context, consumer) -> produceRows(context, row -> {
            long mark = context.getStatementMemory().openScope();
            try {
                return consumer.test(evaluateAll(expressions, row, context));
            } finally {
                context.getStatementMemory().closeScope(mark);
            }
        });
    }

    /** Keeps the first of the rows that are equal in their leading columns, which have {@code types}. */
    default RowSource removeDuplicates(List<ColumnType> types) {
        List<Expression> keys = IntStream.range(0, types.size())
                .mapToObj(position -> SortKeys.createKey(Expression.ofColumn(types.get(position), true, position)))
                .toList();
        return (context, consumer) -> {
            DistinctKeys seen = new DistinctKeys(keys, context);
            return produceRows(context, row -> !seen.addRow(row) || consumer.test(row));
        };
    }

    default List<@Nullable Object[]> collectRows(ExecutionContext context, long maxRowCount) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        produceRows(context, row -> {
            context.getMemory().addBytes(MemoryAccount.estimateRowBytes(row));
            rows.add(row);
            return rows.size() < maxRowCount;
        });
        return rows;
    }
}
