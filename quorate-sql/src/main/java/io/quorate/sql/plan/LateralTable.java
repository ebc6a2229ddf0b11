package io.quorate.sql.plan;

import io.quorate.language.runtime.MemoryAccount;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs {@code input} for the joined row in {@code slot}, and then releases the memory of its sorts and groups. */
record LateralTable(PlanNode input, int slot) implements PlanNode {
    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        MemoryAccount memory = context.getMemory();
        long previousBytes = memory.getUsedBytes();
        List<@Nullable Object[]> rows = input.collectRows(context, Long.MAX_VALUE);
        long addedBytes = memory.getUsedBytes() - previousBytes;
        boolean isExhausted = rows.stream().allMatch(consumer);
        memory.addBytes(-addedBytes);
        return isExhausted;
    }
}
