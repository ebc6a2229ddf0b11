package io.quorate.sql.plan;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes on each row of {@code preserved} that has no match, with the NULLs that it has in the columns of later tables.
 *
 * @param optional a join that starts from the row in {@code slot}, and produces its matches
 */
record OuterJoin(PlanNode preserved, PlanNode optional, int slot) implements PlanNode {
    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        boolean[] hasMatch = {false};
        Predicate<@Nullable Object[]> matchConsumer = joined -> {
            hasMatch[0] = true;
            return consumer.test(joined);
        };
        return preserved.produceRows(context, row -> {
            context.setOuterRow(slot, row);
            hasMatch[0] = false;
            return optional.produceRows(context, matchConsumer) && (hasMatch[0] || consumer.test(row));
        });
    }
}
