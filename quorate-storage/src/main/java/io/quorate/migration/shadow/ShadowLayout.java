package io.quorate.migration.shadow;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.KeyEffect;
import io.quorate.schema.TableChange;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.store.KeyspaceName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keyspaces that a plan builds or verifies, if any. Every source row that fits has exactly one entry in each. */
record ShadowLayout(ShadowPlan plan, List<Part> parts) {
    enum Kind {
        /** The converted rows by their new primary key. */
        ROWS,
        INDEX,
        /**
         * The new primary key followed by the source primary key. It exists only if new keys can collide, and tells
         * which source rows map to a key of {@link #ROWS}, where they overwrite each other.
         */
        KEY_OWNERS
    }

    /**
     * One keyspace.
     *
     * @param number the position in {@link #parts()}
     * @param indexNumber the position in the target's indexes
     * @param inSourceOrder whether a scan of the source yields the entries in key order
     * @param mayHaveDuplicates whether it is unique and the source's constraints do not imply that
     * @param identicalIndex a source index with the same entries, which is copied instead of sorting them, or kept
     */
    record Part(
            int number,
            Kind kind,
            int indexNumber,
            KeyspaceName keyspaceName,
            boolean inSourceOrder,
            boolean mayHaveDuplicates,
            @Nullable KeyspaceName identicalIndex) {
        boolean needsSort() {
            return !inSourceOrder && identicalIndex == null;
        }

        /** Returns whether both layouts share the keyspace, so that the build only verifies it. */
        boolean isKept() {
            return keyspaceName.equals(identicalIndex);
        }
    }

    static ShadowLayout fromPlan(ShadowPlan plan) {
        TableChange change = new TableChange(plan.source(), plan.target());
        KeyEffect keyEffect = change.getPrimaryKeyEffect();
        List<Long> sourceKeyspaceIds = plan.source().indexes().stream()
                .map(IndexDefinition::keyspaceId)
                .toList();
        List<Part> parts = new ArrayList<>();
        for (int indexNumber = 0; indexNumber < plan.target().indexes().size(); indexNumber++) {
            IndexDefinition index = plan.target().indexes().get(indexNumber);
            if (sourceKeyspaceIds.contains(index.keyspaceId())) {
                continue;
            }
            KeyspaceName name = new KeyspaceName.Index(index.keyspaceId());
            parts.add(
                    index.isPrimary()
                            ? new Part(parts.size(), Kind.ROWS, indexNumber, name, keyEffect.keepsOrder(), false, null)
                            : new Part(
                                    parts.size(),
                                    Kind.INDEX,
                                    indexNumber,
                                    name,
                                    false,
                                    needsUniquenessCheck(change, index),
                                    change.findIdenticalIndex(index)
                                            // A row that does not fit has an entry in the source index.
                                            .filter(_ -> plan.valueCheck() != ValueCheck.LOSSLESS_WITH_DROPPED_COLUMNS)
                                            .map(existing -> new KeyspaceName.Index(existing.keyspaceId()))
                                            .orElse(null)));
        }
        boolean rewritesRows = !parts.isEmpty() && parts.getFirst().kind() == Kind.ROWS;
        if (rewritesRows) {
            addKeptIndexes(change, sourceKeyspaceIds, parts);
        }
        if (rewritesRows && keyEffect == KeyEffect.MAY_COLLIDE) {
            KeyspaceName name = new KeyspaceName.Local(plan.migrationId(), "key-owners");
            parts.add(new Part(parts.size(), Kind.KEY_OWNERS, 0, name, false, true, null));
        }
        return new ShadowLayout(plan, List.copyOf(parts));
    }

    /** They come last, so that the other parts have the same numbers as in release 0.1.0. */
    private static void addKeptIndexes(TableChange change, List<Long> sourceKeyspaceIds, List<Part> parts) {
        List<IndexDefinition> indexes = change.target().indexes();
        for (int indexNumber = 0; indexNumber < indexes.size(); indexNumber++) {
            KeyspaceName.Index name =
                    new KeyspaceName.Index(indexes.get(indexNumber).keyspaceId());
            if (sourceKeyspaceIds.contains(name.keyspaceId())) {
                parts.add(new Part(parts.size(), Kind.INDEX, indexNumber, name, false, false, name));
            }
        }
    }

    private static boolean needsUniquenessCheck(TableChange change, IndexDefinition index) {
        return index.unique()
                && !change.containsRowNumber(index)
                && change.source().indexes().stream()
                        .noneMatch(existing -> existing.unique()
                                && index.containsPartsOf(existing)
                                && change.getKeyEffect(existing) != KeyEffect.MAY_COLLIDE);
    }

    boolean rewritesRows() {
        return parts.stream().anyMatch(part -> part.kind() == Kind.ROWS);
    }

    /** Returns whether the last part is of kind {@link Kind#KEY_OWNERS}. */
    boolean hasKeyOwners() {
        return !parts.isEmpty() && parts.getLast().kind() == Kind.KEY_OWNERS;
    }

    /** Returns whether the first part holds the rows, and a scan of the source yields them in key order. */
    boolean keepsRowOrder() {
        return !parts.isEmpty() && parts.getFirst().inSourceOrder();
    }
}
