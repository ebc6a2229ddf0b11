package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the assumption of a rewrite without key owners: that no write gives a source row the new primary key of
 * another. The digests and the {@link WriteVerifier} follow row images, so they would not show that one row had
 * replaced or deleted the other. Index keys contain the primary key, and need no check. Apply thread only.
 */
final class OverwriteDetector {
    private static final long NO_OWNER = 0;

    private final Store store;
    private final ShadowKeyspaces keyspaces;
    /** Null if no check is needed. */
    private final @Nullable Part rows;

    /** By the hash of each new key that the unwritten batch adds or removes, the hash of its source key. */
    private Map<Long, Long> unwrittenOwners = new HashMap<>();

    OverwriteDetector(Store store, ShadowLayout layout, ShadowKeyspaces keyspaces) {
        this.store = store;
        this.keyspaces = keyspaces;
        rows = isEnabledFor(layout) ? layout.parts().getFirst() : null;
    }

    static boolean isEnabledFor(ShadowLayout layout) {
        return layout.rewritesRows()
                && !layout.hasKeyOwners()
                && !hasSamePrimaryKey(layout.plan().source(), layout.plan().target());
    }

    /** Compares the definitions, because the classification of the change is what this class verifies. */
    private static boolean hasSamePrimaryKey(TableDefinition source, TableDefinition target) {
        IndexDefinition key = target.primaryKey();
        return key.parts().equals(source.primaryKey().parts())
                && key.columnIds().stream().allMatch(id -> {
                    Column column = target.findColumnById(id).orElseThrow();
                    return !column.isGenerated()
                            && column.type()
                                    .equals(source.findColumnById(id)
                                            .orElseThrow()
                                            .type());
                });
    }

    /** Throws {@code IllegalStateException} if the change of the row {@code sourceKey} touches another row's key. */
    void checkChange(BuildState state, byte[] sourceKey, @Nullable RowEntries removed, @Nullable RowEntries added) {
        if (rows == null || (removed != null && added != null && removed.hasSameKey(rows.number(), added))) {
            return;
        }
        long owner = Digest.hashBytes(sourceKey, 0, sourceKey.length) | 1;
        if (removed != null) {
            Long previous = unwrittenOwners.put(removed.hashKey(rows.number()), NO_OWNER);
            if (previous != null && previous != owner) {
                throw createError(rows, "deletes");
            }
        }
        if (added != null) {
            Long previous = unwrittenOwners.put(added.hashKey(rows.number()), owner);
            if (previous == null ? isStored(rows, added, state) : previous != NO_OWNER) {
                throw createError(rows, "overwrites");
            }
        }
    }

    void finishBatch() {
        if (!unwrittenOwners.isEmpty()) {
            unwrittenOwners = new HashMap<>();
        }
    }

    /** Beyond the direct frontier the stored entries can be outdated. The read-back of such a range follows. */
    private boolean isStored(Part rows, RowEntries entries, BuildState state) {
        if (!entries.isCovered(rows.number(), state.getDirectFrontier(rows.number()))) {
            return false;
        }
        try (ReadView view = store.openLatestView()) {
            return view.get(keyspaces.getKeyspace(rows), entries.copyKey(rows.number())) != null;
        }
    }

    private static IllegalStateException createError(Part rows, String operation) {
        return new IllegalStateException(
                "verification of the writes to keyspace %s failed: a write %s the entry of another source row"
                        .formatted(rows.keyspaceName(), operation));
    }
}
