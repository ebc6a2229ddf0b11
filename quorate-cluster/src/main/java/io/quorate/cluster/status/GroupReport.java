package io.quorate.cluster.status;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One group in {@code quorate status --format json}. Unknown values are null.
 *
 * @param pendingMembers the members that a recovered or restored group awaits before it accepts writes
 * @param failuresTolerated how many more nodes can fail with the group still writable
 */
public record GroupReport(
        String name,
        @Nullable Long epoch,
        @Nullable String primary,
        @Nullable List<String> pendingMembers,
        @Nullable Long commitIndex,
        int reachableCount,
        int failuresTolerated,
        List<NodeReport> nodes,
        List<Problem> problems) {

    /** {@code state} is a {@link NodeStatus.State} or {@code unreachable}. */
    public record NodeReport(
            String id,
            String zone,
            NodeStatus.Role role,
            String state,
            Address sqlAddress,
            Address httpAddress,
            @Nullable Long logIndex,
            @Nullable Long appliedIndex,
            @Nullable Long schemaVersion,
            @Nullable Double lagSeconds,
            NodeStatus.@Nullable Trust trust,
            boolean voter,
            @Nullable Boolean drained) {}

    public static GroupReport fromView(GroupView view) {
        String primary = view.findPrimary().map(GroupMember::id).orElse(null);
        return new GroupReport(
                view.name(),
                view.findEpoch().orElse(null),
                primary,
                view.findPrimaryStatus().map(NodeStatus::listPendingMembers).orElse(null),
                view.listStatuses().stream()
                        .map(NodeStatus::commitIndex)
                        .max(Long::compare)
                        .orElse(null),
                view.listStatuses().size(),
                view.countFailuresTolerated(),
                view.nodes().stream().map(node -> describeNode(node, primary)).toList(),
                ProblemFinder.findProblems(view));
    }

    public boolean acceptsWrites() {
        return primary != null && (pendingMembers == null || pendingMembers.isEmpty());
    }

    private static NodeReport describeNode(NodeView node, @Nullable String primary) {
        GroupMember member = node.member();
        Optional<NodeStatus> status = Optional.ofNullable(node.status());
        return new NodeReport(
                member.id(),
                member.zone(),
                member.id().equals(primary) ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA,
                node.describeState(),
                member.sqlAddress(),
                member.httpAddress(),
                status.map(NodeStatus::logIndex).orElse(null),
                status.map(NodeStatus::appliedIndex).orElse(null),
                status.map(NodeStatus::schemaVersion).orElse(null),
                status.filter(NodeStatus::isServing)
                        .map(NodeStatus::applyLagSeconds)
                        .orElse(null),
                status.map(NodeStatus::trust).orElse(null),
                member.voter(),
                status.map(NodeStatus::drained).orElse(null));
    }
}
