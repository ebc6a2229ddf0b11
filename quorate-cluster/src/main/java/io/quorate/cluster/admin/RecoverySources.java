package io.quorate.cluster.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the nodes of one generation by the acknowledged writes that a recovery from each would keep. */
public final class RecoverySources {
    private RecoverySources() {}

    /**
     * Returns the first node that holds every committed entry that any complete copy among {@code statuses} holds. Trust
     * does not matter: a stale node has lost entries, but may still have the most.
     */
    public static Optional<NodeStatus> findBestSource(List<NodeStatus> statuses) {
        List<NodeStatus> copies =
                statuses.stream().filter(RecoverySources::hasCompleteCopy).toList();
        long committedIndex = copies.stream()
                .mapToLong(RecoverySources::getCommittedIndex)
                .max()
                .orElse(0);
        List<NodeStatus> candidates = copies.stream()
                .filter(status -> getLastIndex(status) >= committedIndex)
                .toList();
        return candidates.stream()
                .filter(status -> candidates.stream().noneMatch(other -> hasLaterEpoch(other, status)))
                .max(Comparator.comparingLong(RecoverySources::getLastIndex));
    }

    /** Describes why {@link #findBestSource} is only an estimate for {@code statuses}, if it is. */
    public static Optional<String> describeInexactComparison(List<NodeStatus> statuses) {
        List<NodeStatus> copies =
                statuses.stream().filter(RecoverySources::hasCompleteCopy).toList();
        List<String> ids = copies.stream()
                .filter(status -> status.dataState() == null)
                .map(NodeStatus::id)
                .toList();
        return copies.size() < 2 || ids.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "nodes=%s run an earlier release, so the node with the most data is an estimate until you start this release on them"
                                .formatted(ids));
    }

    /** Returns a node of {@code statuses} that has the generation of {@code source}, and entries that it lacks. */
    public static Optional<NodeStatus> findBetterSource(NodeStatus source, List<NodeStatus> statuses) {
        return findBestSource(Stream.concat(Stream.of(source), statuses.stream())
                        .filter(status -> Objects.equals(status.groupId(), source.groupId()))
                        .toList())
                .filter(best -> !best.id().equals(source.id()));
    }

    /** Returns the node with the newest tables, if it has applied entries that the logs of a majority do not hold. */
    public static Optional<NodeStatus> findTablesAheadOfLogs(GroupView view) {
        List<NodeStatus> voters = view.listIntactVoters();
        return view.listStatuses().stream()
                .filter(status -> voters.size() >= view.getMajoritySize()
                        && voters.stream()
                                .allMatch(voter -> voter.logIndex() < status.appliedIndex()
                                        || voter.getLogEpoch() < getAppliedEpoch(status)))
                .max(Comparator.comparingLong(NodeStatus::appliedIndex));
    }

    /** Returns whether the node's tables and log together hold every entry up to its last one. */
    public static boolean hasCompleteCopy(NodeStatus status) {
        NodeStatus.DataState data = status.dataState();
        return status.groupId() != null
                && getLastIndex(status) > 0
                && !(data == null ? hasLostTables(status) : data.awaitingSnapshot());
    }

    public static boolean hasLostTables(NodeStatus status) {
        return status.appliedIndex() == 0 && status.commitIndex() > 0;
    }

    /**
     * Returns whether {@code node} holds entries of a later primary than {@code source} does. A node of release 0.3.0 may
     * have no entry of the epoch that it reports, so that epoch counts only with a higher commit index.
     */
    public static boolean hasLaterEpoch(NodeStatus node, NodeStatus source) {
        return getLastEpoch(node) > getLastEpoch(source)
                && (node.dataState() != null || getCommittedIndex(node) > getCommittedIndex(source));
    }

    private static long getLastEpoch(NodeStatus status) {
        return Math.max(status.getLogEpoch(), getAppliedEpoch(status));
    }

    private static long getAppliedEpoch(NodeStatus status) {
        NodeStatus.DataState data = status.dataState();
        return data == null ? 0 : data.appliedEpoch();
    }

    private static long getCommittedIndex(NodeStatus status) {
        return Math.max(status.commitIndex(), status.appliedIndex());
    }

    /** A recovery discards a log that is older than the tables. */
    private static long getLastIndex(NodeStatus status) {
        return getAppliedEpoch(status) > 0 ? status.appliedIndex() : Math.max(status.logIndex(), status.appliedIndex());
    }
}
