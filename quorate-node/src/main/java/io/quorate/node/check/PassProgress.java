package io.quorate.node.check;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.cluster.admin.check.Finding;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The current background pass, and what the completed ones have covered. Immutable and free of I/O.
 *
 * @param startIndex a log index that precedes every comparison of {@code pass}
 * @param coveredNodes the nodes that {@code pass} has compared in every range so far, without a finding that protects them
 * @param coveredIndexes for each node, the start index of the last pass that compared all of its data
 */
record PassProgress(
        long completedPassCount,
        CheckPass pass,
        long startIndex,
        Set<String> coveredNodes,
        Map<String, Long> coveredIndexes) {
    static final PassProgress INITIAL = new PassProgress(0, new CheckPass(List.of()), 0, Set.of(), Map.of());

    PassProgress startPass(CheckApi.Plan plan, long logIndex, Set<String> members) {
        return new PassProgress(completedPassCount, new CheckPass(plan.positions()), logIndex, members, coveredIndexes);
    }

    /** Returns this progress with a current pass that covers no node. */
    PassProgress discardCoverage() {
        return new PassProgress(completedPassCount, pass, startIndex, Set.of(), coveredIndexes);
    }

    /**
     * Returns this progress without the nodes that {@code step} has found to differ, but that may have missed their
     * quarantine. They would count as equal to the chosen copy.
     *
     * @param damageFetcher returns whether each responding member is damaged
     */
    PassProgress excludeUnquarantined(CheckApi.StepResult step, Supplier<Map<String, Boolean>> damageFetcher) {
        List<String> differingNodes = step.ranges().stream()
                .flatMap(range -> range.findings().stream())
                .filter(finding -> finding.kind() == Finding.Kind.DIFFERS)
                .flatMap(finding -> finding.nodes().stream())
                .toList();
        if (differingNodes.isEmpty()) {
            return this;
        }
        Map<String, Boolean> damage = damageFetcher.get();
        Set<String> nodes = new TreeSet<>(coveredNodes);
        nodes.removeIf(node -> differingNodes.contains(node) && !damage.getOrDefault(node, false));
        return new PassProgress(completedPassCount, pass, startIndex, nodes, coveredIndexes);
    }

    PassProgress recordStep(CheckApi.StepResult step) {
        CheckPass next = pass.advancePositions(step.remaining());
        Set<String> nodes = new TreeSet<>(coveredNodes);
        step.ranges()
                .forEach(range -> nodes.removeIf(
                        node -> !range.hasVerdictFor(node) || new OpenFindings(range.findings()).isProtected(node)));
        if (!next.isFinished()) {
            return new PassProgress(completedPassCount, next, startIndex, nodes, coveredIndexes);
        }
        Map<String, Long> indexes = new TreeMap<>(coveredIndexes);
        nodes.forEach(node -> indexes.put(node, startIndex));
        return new PassProgress(completedPassCount + 1, next, startIndex, nodes, indexes);
    }

    /** Returns whether a pass that started at {@code logIndex} or later has compared all data of {@code node}. */
    boolean hasCovered(String node, long logIndex) {
        return coveredIndexes.getOrDefault(node, -1L) >= logIndex;
    }

    /** Returns whether the end of the current pass can make {@link #hasCovered} true. */
    boolean canCover(String node, long logIndex) {
        return startIndex >= logIndex && coveredNodes.contains(node);
    }
}
