package io.quorate.node.changes;

import org.jspecify.annotations.Nullable;

/**
 * The effect of one committed log entry on the tables.
 *
 * @param commitTimeMicros 0 for an entry that has none, such as the first of an epoch
 * @param effect null if the entry was rejected, or concerns neither rows nor the catalog
 */
public record Change(
        long index, long commitTimeMicros, @Nullable Effect effect) {
    /** What an accepted entry has changed. */
    public sealed interface Effect permits RowChanges, SchemaChange {}
}
