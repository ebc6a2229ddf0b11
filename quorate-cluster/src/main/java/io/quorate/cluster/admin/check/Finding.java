package io.quorate.cluster.admin.check;

import java.util.List;

/**
 * An inconsistency in one index of {@code table} at {@code logIndex}.
 *
 * @param tableId is 0 in a finding that an earlier release recorded
 */
public record Finding(
        Kind kind, List<String> nodes, long keyspaceId, long tableId, String table, String index, long logIndex) {
    public enum Kind {
        /** The nodes lack or have changed entries on which a majority agrees. They are quarantined and repaired. */
        DIFFERS,
        /** The nodes cannot read a table file. They quarantine themselves. */
        CORRUPT,
        /** The nodes hold rows that the majority lacks, so the majority may be the damaged part. They are quarantined, and not repaired. */
        EXTRA_ROWS,
        NO_MAJORITY,
        /** An index disagrees with its rows, and no majority is free of that. */
        INDEX_MISMATCH
    }

    /** Returns whether the group repairs nothing by itself. */
    public boolean needsOperator() {
        return kind != Kind.DIFFERS && kind != Kind.CORRUPT;
    }

    public Finding withKeyspaceId(long newKeyspaceId) {
        return new Finding(kind, nodes, newKeyspaceId, tableId, table, index, logIndex);
    }

    public boolean isSameCondition(Finding other) {
        return kind == other.kind && keyspaceId == other.keyspaceId && nodes.equals(other.nodes);
    }

    public String formatDescription() {
        String condition = switch (kind) {
            case DIFFERS -> "data differs from the majority";
            case CORRUPT -> "a table file is corrupt";
            case EXTRA_ROWS -> "a minority holds rows that the majority lacks";
            case NO_MAJORITY -> "the nodes differ and no majority agrees";
            case INDEX_MISMATCH -> "rows and index entries disagree";
        };
        return "%s: nodes=%s table=%s index=%s log_index=%d"
                .formatted(condition, String.join(",", nodes), table, index, logIndex);
    }
}
