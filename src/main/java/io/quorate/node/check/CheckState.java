package io.quorate.node.check;

import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.store.Store;
import io.quorate.store.check.TableIndex;
import io.quorate.store.payload.CheckEntry;
import java.util.List;
import java.util.Set;

/** The replicated state of the background check, from which the next primary continues. */
record CheckState(long completedPassCount, CheckPass pass, OpenFindings openFindings) {
    /** Omits the findings of dropped keyspaces. */
    static CheckState readState(Store store) {
        byte[] record = store.readMetadata(CheckEntry.STATE_KEY);
        if (record == null) {
            return new CheckState(0, new CheckPass(List.of()), new OpenFindings(List.of()));
        }
        CheckState state = CheckCodec.decodeValue(record, CheckState.class);
        if (state.openFindings.findings().isEmpty()) {
            return state;
        }
        Set<Long> keyspaceIds = TableIndex.listIndexes(store.getCatalog()).keySet();
        return new CheckState(
                state.completedPassCount,
                state.pass,
                state.openFindings.removeFindings(finding -> !keyspaceIds.contains(finding.keyspaceId())));
    }
}
