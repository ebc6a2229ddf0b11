package io.quorate.sql.plan;

import io.quorate.language.runtime.StatementMemory;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds the columns of one table to the rows of a join, which have room for the columns of all its tables.
 *
 * @param inner runs once for each row of {@code outer}, which it finds in {@code slot}
 * @param offset the position of the first column of {@code inner} in the joined row
 */
record NestedLoopJoin(PlanNode outer, PlanNode inner, int offset, int slot) implements PlanNode {
    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        StatementMemory memory = context.getStatementMemory();
        return outer.produceRows(context, outerRow -> {
            context.setOuterRow(slot, outerRow);
            long mark = memory.suspendScopes();
            try {
                return inner.produceRows(context, innerRow -> {
                    context.recordWork(1);
                    @Nullable Object[] joined = outerRow.clone();
                    System.arraycopy(innerRow, 0, joined, offset, innerRow.length);
                    return consumer.test(joined);
                });
            } finally {
                memory.resumeScopes(mark);
            }
        });
    }
}
