package io.quorate.node.check;

import io.quorate.base.Majority;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides for which nodes a repair from a chosen node has ended. */
final class ReferenceProgress {
    private ReferenceProgress() {}

    /**
     * Returns null once every member equals the chosen copy, or no voter is known to hold that copy.
     *
     * @param damageFetcher returns whether each responding member is damaged
     */
    static CheckState.@Nullable Reference computeNextReference(
            CheckState.Reference reference,
            PassProgress progress,
            Set<String> members,
            Set<String> voters,
            Supplier<Map<String, Boolean>> damageFetcher) {
        Set<String> previousNodes = reference.pendingNodes();
        Set<String> pendingNodes = new TreeSet<>(previousNodes == null ? members : previousNodes);
        pendingNodes.retainAll(members);
        pendingNodes.remove(reference.node());
        Set<String> coveredNodes = new TreeSet<>(pendingNodes);
        coveredNodes.removeIf(node -> !progress.hasCovered(node, reference.logIndex()));
        if (previousNodes == null && !members.contains(reference.node())) {
            return null;
        }
        if (previousNodes == null && !progress.hasCovered(reference.node(), reference.logIndex())) {
            return reference;
        }
        Map<String, Boolean> damage = previousNodes == null && coveredNodes.isEmpty() ? Map.of() : damageFetcher.get();
        if (previousNodes == null && coveredNodes.stream().anyMatch(node -> damage.getOrDefault(node, false))) {
            return reference;
        }
        pendingNodes.removeIf(node -> coveredNodes.contains(node) && !damage.getOrDefault(node, true));
        if (previousNodes == null
                && Majority.isBlockedBy(
                        voters.stream().filter(pendingNodes::contains).count(), voters.size())) {
            // The failure of a minority could leave only nodes that must not be promoted.
            return reference;
        }
        // Every other member holds the chosen copy, so the repairs need not wait for an absent or damaged source.
        String source = Stream.concat(Stream.of(reference.node()), members.stream())
                .filter(node -> members.contains(node) && !pendingNodes.contains(node))
                .min(Comparator.comparing(node -> damage.getOrDefault(node, true)))
                .orElse(null);
        return source == null || pendingNodes.isEmpty() || pendingNodes.containsAll(voters)
                ? null
                : new CheckState.Reference(source, reference.logIndex(), pendingNodes);
    }
}
