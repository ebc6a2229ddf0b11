package io.quorate.node.check;

import io.quorate.cluster.admin.check.Finding;
import io.quorate.store.check.RangeDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the nodes' digests of one range at one log index mean. Free of I/O.
 *
 * @param confirmedNodes the nodes whose entries equal those of a majority of the voters
 * @param inconsistentNodes the nodes that each kind of finding names
 */
record RangeVerdict(Set<String> confirmedNodes, Map<Finding.Kind, List<String>> inconsistentNodes) {
    /**
     * Compares {@code digests}, which are sorted by node and must be exhaustive and detailed unless all are equal.
     *
     * @param voters every voter of the group, with or without a digest
     * @param reference the node whose digest takes the place of the majority's, or null
     * @param pendingNodes the nodes whose digests an operator's choice has overruled
     */
    static RangeVerdict compareDigests(
            Map<String, RangeDigest> digests,
            Set<String> voters,
            @Nullable String reference,
            Set<String> pendingNodes,
            boolean isPrimaryKey) {
        Set<String> decidingNodes = new TreeSet<>(reference == null ? voters : Set.of(reference));
        decidingNodes.removeAll(pendingNodes);
        RangeDigest majority = digests.values().stream()
                .filter(candidate -> hasMajority(
                        digests, decidingNodes, digest -> digest.entries().equals(candidate.entries())))
                .findFirst()
                .orElse(null);
        if (majority == null) {
            List<String> nodes = listNodesExcept(digests, pendingNodes);
            boolean differ = reference == null
                    && nodes.stream()
                                    .map(digests::get)
                                    .map(RangeDigest::entries)
                                    .distinct()
                                    .count()
                            > 1;
            return new RangeVerdict(Set.of(), differ ? Map.of(Finding.Kind.NO_MAJORITY, nodes) : Map.of());
        }
        boolean isMajorityIntact = hasMajority(
                digests,
                decidingNodes,
                digest -> digest.entries().equals(majority.entries()) && digest.mismatchCount() == 0);
        Set<Long> majorityKeys = Set.copyOf(majority.keyHashes());
        RangeVerdict verdict = new RangeVerdict(new TreeSet<>(), new EnumMap<>(Finding.Kind.class));
        digests.forEach((node, digest) -> {
            if (digest.entries().equals(majority.entries())) {
                verdict.confirmedNodes.add(node);
                if (digest.mismatchCount() > 0) {
                    verdict.addNode(isMajorityIntact ? Finding.Kind.DIFFERS : Finding.Kind.INDEX_MISMATCH, node);
                }
            } else if (reference != null
                    || pendingNodes.contains(node)
                    || majorityKeys.containsAll(digest.keyHashes())) {
                verdict.addNode(Finding.Kind.DIFFERS, node);
            } else if (isPrimaryKey) {
                // Extra index entries that match the node's rows are decided by the comparison of those rows.
                verdict.addNode(Finding.Kind.EXTRA_ROWS, node);
            }
        });
        return verdict;
    }

    /**
     * Like the other overload, where another program has opened {@code openedNodes}. If the unopened voters and the
     * majority of all voters disagree, either side may be wrong, so an operator must decide.
     */
    static RangeVerdict compareDigests(
            Map<String, RangeDigest> digests,
            Set<String> voters,
            Set<String> openedNodes,
            @Nullable String reference,
            Set<String> pendingNodes,
            boolean isPrimaryKey) {
        Set<String> decidingVoters = selectDecidingVoters(voters, openedNodes);
        RangeVerdict verdict = compareDigests(digests, decidingVoters, reference, pendingNodes, isPrimaryKey);
        if (verdict.confirmedNodes.isEmpty() || openedNodes.isEmpty()) {
            return verdict;
        }
        if (!Collections.disjoint(decidingVoters, openedNodes)) {
            return verdict.requireConfirmation(
                    node -> voters.contains(node) && !openedNodes.contains(node), digests, pendingNodes);
        }
        // The unopened voters may hold snapshots of one damaged copy.
        RangeVerdict allVotersVerdict = compareDigests(digests, voters, reference, pendingNodes, isPrimaryKey);
        return allVotersVerdict.confirmedNodes.isEmpty()
                ? allVotersVerdict
                : verdict.requireConfirmation(allVotersVerdict.confirmedNodes::contains, digests, pendingNodes);
    }

    /** Returns {@code NO_MAJORITY} if this verdict overrules a required node outside {@code pendingNodes}, else this. */
    RangeVerdict requireConfirmation(
            Predicate<String> isRequired, Map<String, RangeDigest> digests, Set<String> pendingNodes) {
        List<String> nodes = listNodesExcept(digests, pendingNodes);
        return confirmedNodes.isEmpty() || nodes.stream().filter(isRequired).allMatch(confirmedNodes::contains)
                ? this
                : new RangeVerdict(Set.of(), Map.of(Finding.Kind.NO_MAJORITY, nodes));
    }

    /**
     * Returns {@code NO_MAJORITY} if one voter and {@code copies} of it would overrule another voter, else this. A snapshot
     * that no third node has confirmed is no evidence for its source.
     *
     * @param damagedNodes the nodes that are already known to be damaged
     */
    RangeVerdict requireIndependentMajority(
            Set<String> voters,
            Set<String> copies,
            Set<String> damagedNodes,
            Map<String, RangeDigest> digests,
            Set<String> pendingNodes) {
        Set<String> originals = new TreeSet<>(voters);
        originals.removeAll(copies);
        boolean dependsOnCopies = !Collections.disjoint(confirmedNodes, copies)
                && originals.size() > 1
                && originals.stream().filter(confirmedNodes::contains).count() <= 1;
        return requireConfirmation(
                node -> dependsOnCopies && originals.contains(node) && !damagedNodes.contains(node),
                digests,
                pendingNodes);
    }

    private static List<String> listNodesExcept(Map<String, RangeDigest> digests, Set<String> excludedNodes) {
        return digests.keySet().stream()
                .filter(node -> !excludedNodes.contains(node))
                .toList();
    }

    /** Returns the voters outside {@code openedNodes}, or all if fewer than two remain: a single one may be damaged. */
    private static Set<String> selectDecidingVoters(Set<String> voters, Set<String> openedNodes) {
        Set<String> unopenedVoters = new TreeSet<>(voters);
        unopenedVoters.removeAll(openedNodes);
        return unopenedVoters.size() < 2 ? voters : unopenedVoters;
    }

    /** Returns {@code reference}, or null if that node cannot read the range and only one other copy exists. */
    static @Nullable String selectReference(
            Map<String, RangeDigest> digests, @Nullable String reference, List<String> corruptNodes) {
        return reference != null && isUnanimous(digests) && corruptNodes.contains(reference) ? null : reference;
    }

    static boolean isUnanimous(Map<String, RangeDigest> digests) {
        return digests.values().stream().map(RangeDigest::entries).distinct().count() <= 1;
    }

    private void addNode(Finding.Kind kind, String node) {
        inconsistentNodes.computeIfAbsent(kind, _ -> new ArrayList<>()).add(node);
    }

    private static boolean hasMajority(
            Map<String, RangeDigest> digests, Set<String> voters, Predicate<RangeDigest> condition) {
        return 2
                        * voters.stream()
                                .map(digests::get)
                                .filter(Objects::nonNull)
                                .filter(condition)
                                .count()
                > voters.size();
    }
}
