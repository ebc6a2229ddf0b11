package io.quorate.workload.history;

import io.quorate.workload.TimeRange;
import io.quorate.workload.client.WriteOutcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What clients sent and received. Each row of the table is a list, and each write appends a unique token to one or two
 * lists or deletes one, so the final lists give the order of all writes to a row and every read names the writes it
 * saw.
 *
 * @param initialRowCount the rows 1 to {@code initialRowCount} existed, with empty lists, before the first write
 * @param migrations in the order in which they ended
 * @param finalTables the table on each node, after all faults had ended and the node had caught up
 */
public record History(
        int initialRowCount,
        List<Write> writes,
        List<Read> reads,
        List<FailedRead> failedReads,
        List<IndexAudit> indexAudits,
        List<Migration> migrations,
        List<MigrationAudit> migrationAudits,
        List<Minority> minorities,
        List<FinalTable> finalTables) {
    /** The generation of a result whose columns and values belong to no single layout. */
    public static final int MIXED_GENERATION = -1;

    /**
     * An append of {@code token} to the rows {@code keys} in one transaction, or a delete of those rows.
     *
     * @param epoch the epoch that {@code node} reported both before and after the write, or null if they differed
     */
    public record Write(
            String node,
            TimeRange time,
            @Nullable Long epoch,
            long token,
            boolean delete,
            List<Long> keys,
            WriteOutcome outcome) {
        public boolean isAcknowledged() {
            return outcome == WriteOutcome.ACKNOWLEDGED;
        }
    }

    /**
     * One statement's result. An absent row is an empty list.
     *
     * @param onPrimary whether {@code node} reported itself as primary of one epoch both before and after the read
     * @param generation identifies the result's layout; the table starts with generation 0
     */
    public record Read(String node, TimeRange time, boolean onPrimary, int generation, Map<Long, List<Long>> lists) {}

    /**
     * A read with an error; {@code unavailable} is true if the node was unreachable or said that it serves no reads.
     */
    public record FailedRead(String node, TimeRange time, boolean unavailable, String error) {}

    /** The count and sums of the table's rows and of its index entries, read in one snapshot. */
    public record IndexAudit(String node, TimeRange time, List<Long> rowTotals, List<Long> indexTotals) {}

    /**
     * An attempt of a migration that reached a final state.
     *
     * @param generation the table's generation after a completion; only a revert repeats an earlier one
     * @param rollbackPermitted whether it was cancelled, met a row that does not fit, or needed a rolled-back migration
     */
    public record Migration(
            String id,
            TimeRange time,
            int generation,
            boolean rollbackPermitted,
            boolean completed,
            @Nullable String error) {}

    /** A value that the group reported about a migration, and the value that its earlier replies require. */
    public record MigrationAudit(String id, String subject, String expected, String actual) {}

    /**
     * A time throughout which {@code nodes} could not reach a majority.
     *
     * @param failoverSucceeded whether a failover requested from one of them in that time reported success
     */
    public record Minority(List<String> nodes, TimeRange time, boolean failoverSucceeded) {}

    /** All rows of one node; {@code rowCount} also counts rows whose key was returned more than once. */
    public record FinalTable(String node, int generation, long rowCount, Map<Long, List<Long>> lists) {}

    List<Migration> listCompletedMigrations() {
        return migrations.stream().filter(Migration::completed).toList();
    }

    /** Returns the row's final list on the first node, which is empty if the row is absent. */
    List<Long> getFinalList(long key) {
        return finalTables.getFirst().lists().getOrDefault(key, List.of());
    }
}
