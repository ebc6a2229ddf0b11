package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.MemoryAccount;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The set of key tuples that DISTINCT has seen. */
final class DistinctKeys {
    private final List<Expression> keys;
    private final ExecutionContext context;
    private final Set<List<@Nullable Object>> seen = new HashSet<>();

    DistinctKeys(List<Expression> keys, ExecutionContext context) {
        this.keys = keys;
        this.context = context;
    }

    /** Returns whether the keys of {@code row} are new. */
    boolean addRow(@Nullable Object[] row) {
        @Nullable Object[] tuple = RowSource.evaluateAll(keys, row, context);
        boolean added = seen.add(Arrays.asList(tuple));
        if (added) {
            context.getMemory().addBytes(MemoryAccount.estimateRowBytes(tuple));
        }
        return added;
    }
}
