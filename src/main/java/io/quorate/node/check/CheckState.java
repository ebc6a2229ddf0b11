package io.quorate.node.check;

import io.quorate.store.Store;
import io.quorate.store.check.TableIndex;
import io.quorate.store.payload.CheckEntry;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the background check, from which the next primary continues.
 *
 * @param reference null unless an operator has chosen the right copy, and nodes may still differ from it
 */
record CheckState(
        PassProgress progress,
        OpenFindings openFindings,
        @Nullable Reference reference) {
    /** From {@code logIndex} on, the data of {@code node} takes the place of the majority's. */
    record Reference(String node, long logIndex) {}

    /** Omits the findings of dropped keyspaces. */
    static CheckState readState(Store store) {
        byte[] record = store.readMetadata(CheckEntry.STATE_KEY);
        if (record == null) {
            return new CheckState(PassProgress.INITIAL, new OpenFindings(List.of()), null);
        }
        CheckState state = CheckCodec.decodeValue(record, CheckState.class);
        if (state.openFindings.findings().isEmpty()) {
            return state;
        }
        Set<Long> keyspaceIds = TableIndex.listIndexes(store.getCatalog()).keySet();
        return state.withFindings(
                state.openFindings.removeFindings(finding -> !keyspaceIds.contains(finding.keyspaceId())));
    }

    @Nullable
    String getReferenceNode() {
        return reference == null ? null : reference.node();
    }

    CheckState withProgress(PassProgress newProgress) {
        return new CheckState(newProgress, openFindings, reference);
    }

    CheckState withFindings(OpenFindings findings) {
        return new CheckState(progress, findings, reference);
    }

    CheckState withReference(@Nullable Reference newReference) {
        return new CheckState(progress, openFindings, newReference);
    }
}
