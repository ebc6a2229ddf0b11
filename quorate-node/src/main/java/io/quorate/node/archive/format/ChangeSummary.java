package io.quorate.node.archive.format;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A large write or a change of a definition, for one table.
 *
 * @param table {@code DATABASE.TABLE}
 * @param account null for a change that no SQL session has made
 * @param rowCount the rows that a write has inserted, updated or deleted, and null for DDL
 */
public record ChangeSummary(
        long index,
        Instant time,
        String table,
        @Nullable String account,
        @Nullable Long rowCount,
        String description) {
    /** The names, numbers and account of one summary in JSON. */
    private static final int FIXED_BYTES = 160;

    public static long estimateBytes(List<ChangeSummary> summaries) {
        return summaries.stream()
                .mapToLong(summary -> FIXED_BYTES + 3L * summary.table.length() + summary.description.length())
                .sum();
    }
}
