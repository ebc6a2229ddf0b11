package io.quorate.cluster.status;

import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A zone or host that has nodes of several groups, none of which is reachable. */
record Outage(String subject, List<GroupView> groups, List<NodeView> nodes) {
    /** Returns the unreachable zones, then the unreachable hosts of other zones. */
    static List<Outage> findOutages(List<GroupView> groups) {
        List<Outage> zones = findOutagesBy(groups, member -> "zone " + member.zone());
        List<Outage> outages = new ArrayList<>(zones);
        findOutagesBy(groups, member -> "host " + member.httpAddress().host()).stream()
                .filter(host -> zones.stream().noneMatch(zone -> zone.nodes().containsAll(host.nodes())))
                .forEach(outages::add);
        return outages;
    }

    private static List<Outage> findOutagesBy(List<GroupView> groups, Function<GroupMember, String> getSubject) {
        return groups.stream()
                .flatMap(group -> group.nodes().stream())
                .collect(Collectors.groupingBy(
                        node -> getSubject.apply(node.member()), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue().stream().allMatch(node -> node.status() == null))
                .map(entry -> new Outage(entry.getKey(), selectGroups(groups, entry.getValue()), entry.getValue()))
                .filter(outage -> outage.groups().size() > 1)
                .toList();
    }

    private static List<GroupView> selectGroups(List<GroupView> groups, List<NodeView> nodes) {
        Set<String> ids = nodes.stream().map(NodeView::id).collect(Collectors.toSet());
        return groups.stream()
                .filter(group -> group.nodes().stream().anyMatch(node -> ids.contains(node.id())))
                .toList();
    }

    /**
     * Returns whether {@link #toProblem} already reports {@code problem}. It never covers a group that refuses writes.
     */
    boolean covers(Problem problem) {
        return problem.node() != null
                ? nodes.stream().anyMatch(node -> node.id().equals(problem.node()))
                : problem.severity() == Problem.Severity.CRITICAL
                        && groups.stream()
                                .anyMatch(group -> group.name().equals(problem.group())
                                        && group.findPrimary().isPresent());
    }

    Problem toProblem() {
        long criticalCount = groups.stream()
                .filter(group -> group.countFailuresTolerated() == 0)
                .count();
        return new Problem(
                criticalCount > 0 ? Problem.Severity.CRITICAL : Problem.Severity.WARNING,
                subject,
                null,
                null,
                "all %d nodes are unreachable (%s); %d of their %d groups tolerate no further failure"
                        .formatted(nodes.size(), nodes.getFirst().error(), criticalCount, groups.size()),
                null);
    }
}
