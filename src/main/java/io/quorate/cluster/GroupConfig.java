package io.quorate.cluster;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A group in the cluster file. Once the group exists, its replicated membership overrides {@code nodes}. */
public record GroupConfig(String name, List<NodeConfig> nodes) {
    public GroupConfig {
        nodes = List.copyOf(nodes);
    }

    /**
     * Returns the name of the other one of {@code groups} that lists a majority of {@code reportedIds}, the members that
     * a node reports. That node has moved to the other group, or holds its data.
     *
     * @param knownIds the last known members of group {@code name}, which count for no other group
     */
    public static Optional<String> findOtherGroup(
            String name,
            Collection<String> reportedIds,
            Collection<String> knownIds,
            Supplier<List<GroupConfig>> groups) {
        List<String> unknownIds =
                reportedIds.stream().filter(id -> !knownIds.contains(id)).toList();
        if (unknownIds.isEmpty()) {
            return Optional.empty();
        }
        return groups.get().stream()
                .filter(group ->
                        !group.name.equals(name) && 2 * group.countListedNodes(unknownIds) > reportedIds.size())
                .map(GroupConfig::name)
                .findAny();
    }

    private long countListedNodes(List<String> ids) {
        return nodes.stream().map(NodeConfig::id).filter(ids::contains).count();
    }
}
