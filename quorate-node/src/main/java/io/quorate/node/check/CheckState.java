package io.quorate.node.check;

import io.quorate.store.Store;
import io.quorate.store.payload.CheckEntry;
import io.quorate.store.payload.StoreException;
import java.util.List;
import java.util.Optional;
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
    /**
     * From {@code logIndex} on, the data of {@code node} takes the place of the majority's.
     *
     * @param pendingNodes null until the nodes that were present, and a majority of the voters, equal {@code node}.
     *     Afterwards it lists the other nodes, which do not serve, and whose data the majority of the remaining
     *     voters overrules.
     */
    record Reference(String node, long logIndex, @Nullable Set<String> pendingNodes) {}

    /** Returns the findings for the current keyspaces. */
    static CheckState readState(Store store) {
        byte[] record = store.readMetadata(CheckEntry.STATE_KEY);
        if (record == null) {
            return new CheckState(PassProgress.INITIAL, new OpenFindings(List.of()), null);
        }
        CheckState state = CheckCodec.decodeValue(record, CheckState.class);
        if (state.openFindings.findings().isEmpty()) {
            return state;
        }
        return state.withFindings(state.openFindings.mapToIndexes(CheckedIndex.listIndexes(store.getCatalog())));
    }

    /** Returns an empty result if the tables are too damaged to read the state. */
    static Optional<CheckState> findState(Store store) {
        try {
            return Optional.of(readState(store));
        } catch (StoreException e) {
            return Optional.empty();
        }
    }

    /** Returns the node that alone decides every comparison, or null if a majority does. */
    @Nullable
    String getReferenceNode() {
        return reference == null || reference.pendingNodes != null ? null : reference.node;
    }

    Set<String> getPendingNodes() {
        return reference == null || reference.pendingNodes == null ? Set.of() : reference.pendingNodes;
    }

    /** Returns whether a running repair has yet to show that {@code node} holds the chosen copy, or quarantine it. */
    boolean isUncompared(String node) {
        if (reference == null) {
            return false;
        }
        return reference.pendingNodes == null
                ? !node.equals(reference.node) && !progress.hasCovered(node, reference.logIndex)
                : reference.pendingNodes.contains(node);
    }

    /** Returns whether a repair has completed a pass without {@code node}. */
    boolean isAwaited(String node) {
        return reference != null
                && isUncompared(node)
                && (reference.pendingNodes != null || progress.hasCovered(reference.node, reference.logIndex));
    }

    /** Returns whether {@code node} must not serve until a pass has compared it. {@code voters} is empty if unknown. */
    boolean isSuspended(String node, Set<String> voters) {
        // Without a voter to compare with, as after a recovery, the suspension would never end.
        return isUncompared(node) && (voters.isEmpty() || !voters.stream().allMatch(this::isUncompared));
    }

    /** Returns the node whose data an operator has preferred to that of {@code node}, or null. */
    @Nullable
    String getRepairSource(String node) {
        return reference != null && getPendingNodes().contains(node) ? reference.node : getReferenceNode();
    }

    /** Returns whether {@code node} may hold the only copy of some rows. */
    boolean isProtected(String node) {
        return openFindings.isProtected(node) || node.equals(getReferenceNode());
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
