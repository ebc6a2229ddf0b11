package io.quorate.cluster.placement;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses the target of a switchover in a group with drained nodes, which its primary does not know about. */
public final class UndrainedSwitchover {
    private UndrainedSwitchover() {}

    /**
     * Passes the undrained replicas of {@code group} to {@code request}, the most current first, until one is not refused.
     * If no replica is drained, it passes null, which leaves the choice to the primary.
     */
    public static NodeApi.PromotionResult switchOver(
            GroupView group, String primary, Function<@Nullable String, NodeApi.PromotionResult> request) {
        List<GroupView.NodeView> replicas = group.listVoters().stream()
                .filter(node -> node.status() != null && !node.id().equals(primary))
                .sorted(Comparator.comparingLong(
                                (GroupView.NodeView node) -> getStatus(node).appliedIndex())
                        .reversed())
                .toList();
        if (replicas.stream().noneMatch(node -> getStatus(node).drained())) {
            return request.apply(null);
        }
        OperationException refusal = OperationException.ofRefusal(
                "cannot switch over: every reachable replica of group %s is drained; run 'quorate undrain'"
                        .formatted(group.name()));
        for (GroupView.NodeView replica : replicas) {
            try {
                if (!getStatus(replica).drained()) {
                    return request.apply(replica.id());
                }
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.REFUSED) {
                    throw e;
                }
                refusal = e;
            }
        }
        throw refusal;
    }

    private static NodeStatus getStatus(GroupView.NodeView node) {
        return Objects.requireNonNull(node.status());
    }
}
