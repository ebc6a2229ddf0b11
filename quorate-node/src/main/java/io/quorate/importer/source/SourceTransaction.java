package io.quorate.importer.source;

import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one source transaction to the imported tables, or a part of a large one.
 *
 * @param commitTimeMicros by the source's clock
 * @param precedingChangeCount the number of changes in the earlier parts
 * @param memoryBytes an estimate of the heap that the changes use
 */
public record SourceTransaction(
        MySqlGtid gtid,
        long commitTimeMicros,
        long precedingChangeCount,
        List<Change> changes,
        boolean isLastPart,
        long memoryBytes) {
    /** An insertion has no {@code before}, and a deletion no {@code after}. It {@code cascades} unless its session had {@code foreign_key_checks=0}. */
    public record Change(
            SourceTable table,
            @Nullable Object @Nullable [] before,
            @Nullable Object @Nullable [] after,
            boolean cascades) {
        public Change(SourceTable table, @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
            this(table, before, after, true);
        }
    }
}
