package io.quorate.workload.load;

import io.quorate.workload.Timing;
import io.quorate.workload.table.WriteLedger;
import java.util.List;

/**
 * The outcome of a read that is right or wrong depending on the writes and faults so far, which only the process that
 * sends the writes knows.
 *
 * @param endpoint the name of the node or router that was read
 * @param ageNanos the time since the read began
 * @param error empty unless the read failed
 */
public record ReadAnomaly(Kind kind, int row, String endpoint, long ageNanos, String error) {
    public enum Kind {
        ROW_ABSENT,
        INDEX_ENTRY_ABSENT,
        FAILED
    }

    ReadAnomaly addAge(long nanos) {
        return new ReadAnomaly(kind, row, endpoint, ageNanos + nanos, error);
    }

    /** Adds a finding unless a write or an injected fault explains the outcome. */
    void check(WriteLedger ledger, List<NodeObservation> nodes, LoadFindings findings) {
        boolean isExplained = switch (kind) {
            // A replica may not have applied a recent insert yet.
            case ROW_ABSENT -> !ledger.isLoaded(row) || ledger.wasDeleteSent(row);
            case INDEX_ENTRY_ABSENT -> !ledger.hasLoadedIndexEntries(row);
            case FAILED ->
                nodes.stream()
                        .anyMatch(node -> node.getEndpoint().getName().equals(endpoint)
                                && !node.isHealthySince(Timing.getNanos() - ageNanos));
        };
        if (isExplained) {
            return;
        }
        if (kind == Kind.FAILED) {
            findings.failedReads.add("read on %s failed with %s".formatted(endpoint, error));
        } else {
            findings.wrongRows.add("%s read on %s missed row %d"
                    .formatted(kind == Kind.ROW_ABSENT ? "point" : "range", endpoint, row));
        }
    }
}
