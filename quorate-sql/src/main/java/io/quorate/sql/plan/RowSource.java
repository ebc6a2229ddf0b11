package io.quorate.sql.plan;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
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
