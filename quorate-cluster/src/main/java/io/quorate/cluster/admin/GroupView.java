package io.quorate.cluster.admin;

import io.quorate.base.Majority;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.Names;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group and what each reported at about the same time.
 *
 * @param missingMembers the nodes of the cluster file that are not members, if the group is smaller than the file says
 * @param foreignNodeIds the nodes that serve another generation, or hold another recovery or restore
 * @param generationProblem see {@link GenerationChoice#problem}
 * @param namedGenerations the generations that the caller's cluster file and those of the nodes name
 */
public record GroupView(
        String name,
        List<NodeView> nodes,
        List<String> missingMembers,
        List<String> foreignNodeIds,
        @Nullable String generationProblem,
        List<GenerationId> namedGenerations) {
    public GroupView(String name, List<NodeView> nodes) {
        this(name, nodes, List.of(), List.of(), null, List.of());
    }

    /** A member with either its {@code status} or the {@code error} that prevented reading or using it.
     * @param holdsOtherGeneration whether the node has answered with data that is not the current generation
     */
    public record NodeView(
            GroupMember member,
            @Nullable NodeStatus status,
            @Nullable String error,
            boolean holdsOtherGeneration) {
        public NodeView(GroupMember member, @Nullable NodeStatus status, @Nullable String error) {
            this(member, status, error, false);
        }

        public String id() {
            return member.id();
        }

        public String describeState() {
            if (holdsOtherGeneration) {
                return "other_generation";
            }
            return status == null ? "unreachable" : Names.formatConstant(status.state());
        }

        /** Returns whether the group can rely on this node: it is verified, serves, has no stalled disk and is not drained. */
        public boolean isAvailable() {
            return status != null
                    && status.isServing()
                    && status.trust() == NodeStatus.Trust.VERIFIED
                    && !status.hasStalledLog()
                    && !status.hasStalledTables()
                    && !status.drained();
        }

        public boolean hasState(NodeStatus.State state) {
            return status != null && status.state() == state;
        }
    }

    /** Returns the reports of the reachable nodes. */
    public List<NodeStatus> listStatuses() {
        return nodes.stream().map(NodeView::status).filter(Objects::nonNull).toList();
    }

    /** Returns the highest reported epoch. */
    public Optional<Long> findEpoch() {
        return listStatuses().stream().map(NodeStatus::epoch).max(Long::compare);
    }

    /** Returns the node that accepts writes. A deposed primary that is unaware of a reported successor is ignored. */
    public Optional<GroupMember> findPrimary() {
        long newestEpoch = listStatuses().stream()
                .filter(status -> status.primary() != null)
                .mapToLong(NodeStatus::epoch)
                .max()
                .orElse(0);
        return nodes.stream()
                .filter(node -> node.status() != null
                        && node.status().isWritable()
                        && node.status().epoch() >= newestEpoch)
                .map(NodeView::member)
                .findFirst();
    }

    public Optional<NodeStatus> findPrimaryStatus() {
        return findPrimary().flatMap(primary -> findNode(primary.id())).map(NodeView::status);
    }

    public boolean isPrimaryDrained() {
        return findPrimaryStatus().filter(NodeStatus::drained).isPresent();
    }

    public Optional<NodeView> findNode(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    public List<NodeView> listVoters() {
        return nodes.stream().filter(node -> node.member().voter()).toList();
    }

    public int getMajoritySize() {
        return Majority.computeSize(listVoters().size());
    }

    /** Describes a zone whose loss would leave no majority. A group in one zone makes no claim about zone loss. */
    public Optional<String> describeZoneImbalance() {
        Map<String, Long> voterCounts = listVoters().stream()
                .collect(Collectors.groupingBy(node -> node.member().zone(), TreeMap::new, Collectors.counting()));
        return voterCounts.entrySet().stream()
                .filter(zone -> voterCounts.size() > 1
                        && Majority.isBlockedBy(zone.getValue(), listVoters().size()))
                .findFirst()
                .map(zone -> "zone %s holds %d of %d nodes, so its loss would leave no majority"
                        .formatted(zone.getKey(), zone.getValue(), listVoters().size()));
    }

    public int countReachableVoters() {
        return (int) listVoters().stream().filter(node -> node.status() != null).count();
    }

    public boolean hasReachableMajority() {
        return countReachableVoters() >= getMajoritySize();
    }

    public List<NodeStatus> listVoterStatuses(NodeStatus.Trust trust) {
        return listVoters().stream()
                .map(NodeView::status)
                .filter(Objects::nonNull)
                .filter(status -> status.trust() == trust)
                .toList();
    }

    /** Returns the reports of the reachable voters that are not stale. */
    public List<NodeStatus> listIntactVoters() {
        return Stream.of(NodeStatus.Trust.VERIFIED, NodeStatus.Trust.UNVERIFIED)
                .flatMap(trust -> listVoterStatuses(trust).stream())
                .toList();
    }

    /** Returns how many more voters can fail with a verified majority still connected to the primary. */
    public int countFailuresTolerated() {
        long connectedCount = listVoterStatuses(NodeStatus.Trust.VERIFIED).stream()
                .filter(status -> status.primary() != null && !status.hasStalledLog())
                .count();
        return Math.max(0, (int) connectedCount - getMajoritySize());
    }

    /** Returns whether there is a primary, and every member is verified and serves. */
    public boolean isHealthy() {
        return findPrimary().isPresent()
                && listVoterStatuses(NodeStatus.Trust.VERIFIED).stream()
                                .filter(NodeStatus::isServing)
                                .count()
                        == nodes.size();
    }

    /** Returns the reachable count and the state of each node, for error messages. */
    public String describeNodes() {
        String states = nodes.stream()
                .map(node -> node.id() + "=" + node.describeState())
                .collect(Collectors.joining(", "));
        return "reachable=%d/%d, majority=%d (%s)%s"
                .formatted(
                        countReachableVoters(),
                        listVoters().size(),
                        getMajoritySize(),
                        states,
                        generationProblem == null ? "" : "; " + generationProblem);
    }
}
