package io.quorate.node.identity;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import io.quorate.base.Majority;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GenerationChoice;
import io.quorate.cluster.admin.GenerationReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a node may serve its data, from its cluster file and the other nodes' statuses. No I/O; not thread-safe. */
final class ServingPolicy {
    /** @param refusal null if the node may serve */
    record Decision(
            @Nullable GenerationId namedGeneration,
            @Nullable String refusal) {}

    /** Several seconds, so that one status request that times out does not end a refusal. */
    private static final int MAX_MISSED_POLL_COUNT = 10;

    /**
     * A node's last report outlives the node, so that an outage of another generation never ends a refusal. See {@link
     * #isExpired} for the exception.
     */
    private final Map<String, GenerationReport> reports = new HashMap<>();

    /** The number of the last poll that each other node answered. */
    private final Map<String, Long> lastAnsweredPolls = new HashMap<>();

    /** Every group id whose data another node has reported. */
    private final Set<String> reportedGroupIds = new HashSet<>();

    private long pollCount;

    /** The last known primary of each generation of another node. */
    private final Map<GenerationId, String> primaryIds = new HashMap<>();

    private boolean awaitingMajority;

    /** @param isRestartedSoleMember whether the node would take writes without a message from any other node */
    ServingPolicy(boolean isRestartedSoleMember) {
        awaitingMajority = isRestartedSoleMember;
    }

    /** Returns whether the peer messages of {@code own} might not reveal another generation. */
    boolean needsStatuses(GroupConfig group, GenerationReport own) {
        int memberCount = own.memberIds().size();
        int nodeCount = group.nodes().size();
        return awaitingMajority
                || group.generation() != null
                || computeEpochRange(own.epoch()) > 0
                || (memberCount > 0 && Majority.isReached(nodeCount - memberCount, nodeCount));
    }

    void recordPrimary(GenerationReport primary) {
        GenerationId named = primary.namedGeneration();
        if (named != null && named.groupId().equals(primary.groupId())) {
            primaryIds.put(named, primary.nodeId());
        }
    }

    /** @param answers of the other nodes of the group that have just answered */
    void recordAnswers(GroupConfig group, List<GenerationReport> answers) {
        pollCount++;
        for (GenerationReport answer : answers) {
            reports.put(answer.nodeId(), answer);
            lastAnsweredPolls.put(answer.nodeId(), pollCount);
            if (answer.groupId() != null) {
                reportedGroupIds.add(answer.groupId());
            }
        }
        long answerCount = group.nodes().stream()
                .filter(node ->
                        answers.stream().anyMatch(answer -> answer.nodeId().equals(node.id())))
                .count();
        if (Majority.isReached(answerCount + 1, group.nodes().size())) {
            awaitingMajority = false;
        }
    }

    Decision decide(LocalIdentity.Snapshot identity, GenerationReport own) {
        GroupConfig group = identity.group();
        GenerationReport previous = reports.put(own.nodeId(), own);
        if (previous != null && !Objects.equals(previous.groupId(), own.groupId())) {
            // The operator has recovered the group from this node.
            awaitingMajority = false;
        }
        reports.values().removeIf(report -> isExpired(report, own));
        GenerationChoice choice = GenerationChoice.select(group, reports.values());
        String refusal = identity.hasMoved() ? describeMove(identity, own) : findRefusal(group, own, choice);
        return new Decision(choice.namedGeneration(), refusal);
    }

    /**
     * Returns whether {@code report} is of an unreachable node with the data of {@code own}, whose cluster file names a
     * generation that no node was seen to hold. Such a file may be wrong, and is no evidence of a recovery.
     */
    private boolean isExpired(GenerationReport report, GenerationReport own) {
        GenerationId named = report.namedGeneration();
        return named != null
                && own.groupId() != null
                && own.groupId().equals(report.groupId())
                && !reportedGroupIds.contains(named.groupId())
                && pollCount - lastAnsweredPolls.getOrDefault(report.nodeId(), pollCount) > MAX_MISSED_POLL_COUNT;
    }

    private @Nullable String findRefusal(GroupConfig group, GenerationReport own, GenerationChoice choice) {
        if (own.groupId() == null) {
            return null;
        }
        if (choice.excludesGroupId(own.groupId())) {
            return choice.groupId() == null
                    ? choice.problem()
                    : describeReplacement(own, choice) + describeOrigin(group, choice);
        }
        GenerationId named = choice.namedGeneration();
        if (named != null) {
            // Two copies of the file were edited independently. Each node trusts its own until the other one is in use.
            for (Map.Entry<GenerationId, String> rival : primaryIds.entrySet()) {
                if (rival.getKey().number() == named.number() && !rival.getKey().equals(named)) {
                    String generations = "generation=%s in the file of node %s, generation=%s in that of node %s"
                            .formatted(named, own.nodeId(), rival.getKey(), rival.getValue());
                    return GenerationChoice.describeConflict(group, generations, named.number());
                }
            }
        }
        return awaitingMajority ? describeSoleMember(group, own) : null;
    }

    private static String describeMove(LocalIdentity.Snapshot identity, GenerationReport own) {
        return ("node %s holds the data of group %s, but the cluster file lists it under group %s; correct the file, or stop "
                        + "the node, move its data directory away and start it; to rename the group, set 'generation: 1-%s' under it")
                .formatted(own.nodeId(), identity.name(), identity.group().name(), own.groupId());
    }

    private static String describeReplacement(GenerationReport own, GenerationChoice choice) {
        return ("the group was recovered or restored without node %s: it holds group_id=%s, expected group_id=%s; copy the "
                        + "current cluster file to its host, and if that generation has a primary, stop the node, move its data directory away and start it")
                .formatted(own.nodeId(), own.groupId(), choice.groupId());
    }

    /** Names the nodes whose reports have decided {@code choice}, unless this node's own file has. */
    private String describeOrigin(GroupConfig group, GenerationChoice choice) {
        GenerationId named = choice.namedGeneration();
        return named == null || named.equals(group.generation())
                ? ""
                : "; if generation=%s in the cluster file of nodes=%s is wrong, correct it and run those nodes"
                        .formatted(named, GenerationChoice.listNodesNamingGeneration(named, reports.values()));
    }

    private static String describeSoleMember(GroupConfig group, GenerationReport own) {
        return ("node %s has restarted as the only member of group %s, which may have been recovered again elsewhere; start a "
                        + "majority of the cluster file's nodes, or if no other node holds later data, list only this node in the file or run "
                        + "'quorate group recover %2$s --from %1$s --accept-data-loss'")
                .formatted(own.nodeId(), group.name());
    }
}
