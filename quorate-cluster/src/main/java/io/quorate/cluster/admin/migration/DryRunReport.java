package io.quorate.cluster.admin.migration;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a migration would do in one group.
 *
 * @param method how the change is made: {@code metadata}, {@code index_build}, {@code validate} or {@code rewrite}
 * @param copyReason the clause that forces a rewrite, and why
 * @param requiredDiskBytes the additional space on each node
 * @param conflicts descriptions of the first rows that would not fit
 * @param changedValues the values that would be rounded or normalized
 * @param refusal why the migration would be refused at its start
 * @param currentDefinition the table's CREATE TABLE statement without its AUTO_INCREMENT value, for finding schema
 *     drift
 */
public record DryRunReport(
        String group,
        String table,
        String method,
        boolean rewrite,
        @Nullable String copyReason,
        long estimatedRows,
        long requiredDiskBytes,
        double estimatedSeconds,
        List<String> conflicts,
        List<ChangedValues> changedValues,
        @Nullable String refusal,
        String currentDefinition) {
    public record ChangedValues(String column, long count, String example) {}
}
