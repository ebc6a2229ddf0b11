package io.quorate.router;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GenerationChoice;
import io.quorate.cluster.admin.GenerationReport;
import io.quorate.mysql.relay.RelayMessage.NodeIdentity;
import io.quorate.mysql.relay.RelayMessage.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides which nodes hold the current generation of one group. A node's last report outlives its connection, so that
 * an outage of the current generation does not make an earlier one current again. Not thread-safe.
 */
final class GenerationTracker {
    private final Map<String, GenerationReport> reports = new HashMap<>();

    /** The members that each current node of release 0.2.0 has last reported. Those in {@code reports} can be older. */
    private final Map<String, Set<String>> memberIdsWithoutIdentity = new HashMap<>();

    private GroupConfig group;
    private GenerationChoice choice;

    GenerationTracker(GroupConfig group) {
        this.group = group;
        choice = GenerationChoice.select(group, List.of());
    }

    GroupConfig getGroup() {
        return group;
    }

    GenerationChoice getChoice() {
        return choice;
    }

    /** Follows an edit of the cluster file, and returns whether the current generation has changed. */
    boolean updateGroup(GroupConfig newGroup) {
        if (group.generation() != null && newGroup.generation() == null) {
            // The operator has given up that data, so that the group can be created again.
            reports.clear();
        }
        group = newGroup;
        return updateChoice();
    }

    /** Returns whether the current generation has changed. */
    boolean recordState(String nodeId, NodeState state) {
        NodeIdentity identity = state.identity();
        memberIdsWithoutIdentity.remove(nodeId);
        if (identity == null || !identity.group().name().equals(group.name())) {
            boolean hasChanged = reports.remove(nodeId) != null && updateChoice();
            if (identity == null && choice.groupId() != null && isCurrentWithoutIdentity(nodeId, state)) {
                memberIdsWithoutIdentity.put(nodeId, state.members().keySet());
            }
            return hasChanged;
        }
        GenerationReport report = new GenerationReport(
                nodeId,
                identity.group().id(),
                identity.epoch(),
                Set.copyOf(state.members().keySet()),
                identity.namedGeneration() == null ? null : GenerationId.parse(identity.namedGeneration()));
        return !report.equals(reports.put(nodeId, report)) && updateChoice();
    }

    /** Returns whether {@code state}, which has been recorded, describes the current generation or an empty node. */
    boolean isCurrent(String nodeId, NodeState state) {
        NodeIdentity identity = state.identity();
        return identity == null
                ? isCurrentWithoutIdentity(nodeId, state)
                : identity.group().name().equals(group.name())
                        && !choice.excludesGroupId(identity.group().id());
    }

    /** A node of release 0.2.0 names no generation. It retires once it reaches a later one of which it is a member. */
    private boolean isCurrentWithoutIdentity(String nodeId, NodeState state) {
        List<GenerationReport> current = reports.values().stream()
                .filter(report -> report.groupId() != null && report.groupId().equals(choice.groupId()))
                .toList();
        if (current.isEmpty()) {
            return choice.groupId() == null && choice.problem() == null;
        }
        long epochRange = computeEpochRange(
                current.stream().mapToLong(GenerationReport::epoch).max().orElseThrow());
        boolean isMember =
                current.stream().anyMatch(report -> report.memberIds().contains(nodeId))
                        || memberIdsWithoutIdentity.values().stream().anyMatch(ids -> ids.contains(nodeId));
        if (state.writableEpoch() == 0) {
            return isMember && (epochRange == 0 || state.servingReads());
        }
        long primaryRange = computeEpochRange(state.writableEpoch());
        return primaryRange == epochRange ? isMember : primaryRange > epochRange && choice.namedGeneration() == null;
    }

    private boolean updateChoice() {
        GenerationChoice previous = choice;
        choice = GenerationChoice.select(group, reports.values());
        if (!Objects.equals(previous.groupId(), choice.groupId())) {
            memberIdsWithoutIdentity.clear();
        }
        boolean wasUnknown = previous.groupId() == null && previous.problem() == null;
        // An upgraded node names the generation that the router already uses.
        boolean isFirstName = wasUnknown && choice.namedGeneration() == null && choice.problem() == null;
        return !isFirstName && (wasUnknown || !Objects.equals(previous.groupId(), choice.groupId()));
    }
}
