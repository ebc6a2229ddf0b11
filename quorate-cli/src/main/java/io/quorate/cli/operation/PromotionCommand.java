package io.quorate.cli.operation;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.Confirmation;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.status.GroupReport;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that changes a group's primary, and prints the group before and after. */
abstract class PromotionCommand extends ClusterCommand {
    /** Lets the node's own timeout, whose error explains the cause, expire before the request's. */
    static final Duration REPLY_MARGIN = Duration.ofSeconds(1);

    private static final Duration START_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    record Result(String group, String primary, long epoch, GroupReport before, GroupReport after) {}

    @Parameters(paramLabel = "GROUP", description = "The group whose primary changes.")
    private String groupName = "";

    @Mixin
    private Confirmation confirmation = new Confirmation();

    /** Refuses the operation if {@code group} rules it out, and otherwise returns the confirmation question. */
    abstract String validateRequest(GroupView group);

    abstract NodeApi.PromotionResult requestPromotion(GroupView group);

    @Override
    protected final void runCommand() {
        GroupConfig group = getCluster().getGroup(groupName);
        GroupView view = getClient().readGroup(group);
        GroupReport before = GroupReport.fromView(view);
        if (!isJsonFormat()) {
            getOut().println(GroupTable.formatGroup(before));
        }
        if (!view.hasReachableMajority()) {
            throw OperationException.ofRefusal(
                    "cannot promote a node in group %s: no majority, %s; start the unreachable nodes"
                            .formatted(groupName, view.describeNodes()));
        }
        confirmation.requireConfirmation(validateRequest(view), getErr());
        NodeApi.PromotionResult result = requestPromotion(view);
        // The replying node knows the new primary before that one accepts writes.
        Deadline.after(START_TIMEOUT)
                .waitUntil(() -> getClient().readGroup(group).findPrimary().isPresent(), POLL_INTERVAL);
        GroupReport after = GroupReport.fromView(getClient().readGroup(group));
        String verb = result.primary().equals(before.primary()) ? "remains" : "is now";
        printResult(
                new Result(groupName, result.primary(), result.epoch(), before, after),
                "%s %s the primary: epoch=%d\n\n%s"
                        .formatted(result.primary(), verb, result.epoch(), GroupTable.formatGroup(after)));
    }
}
