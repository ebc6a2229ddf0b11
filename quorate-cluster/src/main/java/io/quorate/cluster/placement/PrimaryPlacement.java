package io.quorate.cluster.placement;

import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Plans switchovers from one view of the groups. */
public final class PrimaryPlacement {
    private final List<GroupView> groups;
    /** The primary of each group after the moves planned so far. */
    private final Map<String, GroupMember> primaries = new HashMap<>();

    private PrimaryPlacement(List<GroupView> groups) {
        // A new primary starts with cold caches, so the groups with the fewest writes move first.
        this.groups = groups.stream()
                .sorted(Comparator.comparingDouble(PrimaryPlacement::sumWriteRates))
                .toList();
        groups.forEach(group -> group.findPrimary().ifPresent(primary -> primaries.put(group.name(), primary)));
    }

    /**
     * Returns moves that take the primary role off drained nodes, then moves of {@code rebalanceable} groups that each
     * reduce the difference between the primary counts of two zones, or of two hosts without increasing that of their
     * zones.
     */
    public static List<PrimaryMove> planMoves(List<GroupView> groups, Predicate<GroupView> rebalanceable) {
        PrimaryPlacement placement = new PrimaryPlacement(groups);
        List<PrimaryMove> moves = placement.planGroups(GroupView::isPrimaryDrained);
        moves.addAll(placement.planGroups(group -> !group.isPrimaryDrained() && rebalanceable.test(group)));
        return moves;
    }

    private List<PrimaryMove> planGroups(Predicate<GroupView> selection) {
        List<PrimaryMove> moves = new ArrayList<>();
        for (GroupView group : groups) {
            GroupMember source = primaries.get(group.name());
            if (source != null && selection.test(group)) {
                List<GroupMember> targets = listTargets(group, source);
                if (!targets.isEmpty()) {
                    primaries.put(group.name(), targets.getFirst());
                    // Only the primary knows which targets it refuses, such as one that is low on disk space.
                    List<GroupMember> alternatives = targets.subList(1, group.isPrimaryDrained() ? targets.size() : 1);
                    moves.add(new PrimaryMove(group.name(), source, targets.getFirst(), alternatives));
                }
            }
        }
        return moves;
    }

    /** Returns the best target first. */
    private List<GroupMember> listTargets(GroupView group, GroupMember source) {
        return group.listVoters().stream()
                .filter(node -> node.isAvailable() && node.hasState(NodeStatus.State.STREAMING))
                .filter(node ->
                        group.isPrimaryDrained() || (!wasRecentlySlow(node) && improvesBalance(source, node.member())))
                .sorted(Comparator.comparing(PrimaryPlacement::wasRecentlySlow)
                        .thenComparingLong(node -> countInZone(node.member()))
                        .thenComparingLong(node -> countOnHost(node.member())))
                .map(NodeView::member)
                .toList();
    }

    private static boolean wasRecentlySlow(NodeView node) {
        return node.status() != null && node.status().wasRecentlySlow();
    }

    private boolean improvesBalance(GroupMember source, GroupMember target) {
        long zoneDifference = countInZone(source) - countInZone(target);
        boolean keepsZoneBalance = zoneDifference == 1 || source.zone().equals(target.zone());
        return zoneDifference >= 2 || (keepsZoneBalance && countOnHost(source) - countOnHost(target) >= 2);
    }

    private static double sumWriteRates(GroupView group) {
        return group.listStatuses().stream()
                .mapToDouble(status -> status.traffic().writesPerSecond())
                .sum();
    }

    private long countInZone(GroupMember member) {
        return primaries.values().stream()
                .filter(primary -> primary.zone().equals(member.zone()))
                .count();
    }

    private long countOnHost(GroupMember member) {
        return primaries.values().stream()
                .filter(primary ->
                        primary.peerAddress().host().equals(member.peerAddress().host()))
                .count();
    }
}
