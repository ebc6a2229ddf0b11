package io.quorate.cli.operation;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.placement.UndrainedSwitchover;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate switchover}. */
@Command(name = "switchover", description = "Move the primary role from a working primary to a replica.")
public final class SwitchoverCommand extends PromotionCommand {
    @Option(names = "--from", paramLabel = "NODE", description = "Refuse unless this node is the primary.")
    private @Nullable String source;

    @Option(
            names = "--to",
            paramLabel = "NODE",
            description = "The new primary (default: the most current replica that is not drained).")
    private @Nullable String target;

    @Override
    String validateRequest(GroupView group) {
        if (target != null && group.findNode(target).isEmpty()) {
            throw OperationException.ofInvalidInput(
                    "--to=%s is not a member of group %s".formatted(target, group.name()));
        }
        String primary = group.findPrimary()
                .orElseThrow(() -> OperationException.ofRefusal(
                        "cannot switch over: group %s has no primary; run 'quorate failover %1$s'"
                                .formatted(group.name())))
                .id();
        if (source != null && !source.equals(primary)) {
            throw OperationException.ofRefusal("cannot switch over: --from=%s, but the primary of group %s is %s"
                    .formatted(source, group.name(), primary));
        }
        return "Move the primary role of group %s from %s to %s?"
                .formatted(group.name(), primary, Objects.requireNonNullElse(target, "a replica"));
    }

    @Override
    NodeApi.PromotionResult requestPromotion(GroupView group) {
        GroupMember primary = group.findPrimary().orElseThrow();
        return target == null
                ? UndrainedSwitchover.switchOver(group, primary.id(), replica -> requestSwitchover(primary, replica))
                : requestSwitchover(primary, target);
    }

    private NodeApi.PromotionResult requestSwitchover(GroupMember primary, @Nullable String replica) {
        return getClient()
                .getAdminClient()
                .call(
                        primary.httpAddress(),
                        NodeApi.SWITCHOVER,
                        new NodeApi.SwitchoverRequest(
                                primary.id(), replica, getTimeout().toMillis()),
                        getTimeout().plus(REPLY_MARGIN));
    }
}
