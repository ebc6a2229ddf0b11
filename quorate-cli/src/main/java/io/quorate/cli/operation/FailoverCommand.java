package io.quorate.cli.operation;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import java.util.Comparator;
import picocli.CommandLine.Command;

/** {@code quorate failover}. */
@Command(
        name = "failover",
        description =
                "Replace an unavailable primary with the replica that has received the most log. A working primary is kept.")
public final class FailoverCommand extends PromotionCommand {
    @Override
    String validateRequest(GroupView group) {
        return "Promote a replica of group " + group.name() + " if it has no working primary?";
    }

    @Override
    NodeApi.PromotionResult requestPromotion(GroupView group) {
        String recipient = group.listStatuses().stream()
                .max(Comparator.comparingLong(NodeStatus::epoch).thenComparingLong(NodeStatus::logIndex))
                .orElseThrow()
                .id();
        return getClient()
                .getAdminClient()
                .call(
                        group.findNode(recipient).orElseThrow().member().httpAddress(),
                        NodeApi.FAILOVER,
                        new NodeApi.FailoverRequest(getTimeout().toMillis()),
                        getTimeout().plus(REPLY_MARGIN));
    }
}
