package io.quorate.cli.recovery;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.Confirmation;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.check.CheckApi;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate group repair}. */
@Command(
        name = "repair",
        description =
                "Choose the node whose data is right. The group then replaces the tables of the nodes that differ from it.")
public final class RepairGroupCommand extends ClusterCommand {
    private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    record Result(String group, String source) {}

    @Parameters(paramLabel = "GROUP", description = "The group whose nodes differ.")
    private String groupName = "";

    @Option(
            names = "--from",
            paramLabel = "NODE",
            required = true,
            description = "The member whose data is kept. It may be quarantined.")
    private String sourceId = "";

    @Mixin
    private final Confirmation confirmation = new Confirmation();

    private String promotionFailure = "the group has no primary";

    @Override
    protected void runCommand() {
        GroupView view = getClient().readGroup(getCluster().getGroup(groupName));
        GroupView.NodeView source = RecoverGroupCommand.getSourceNode(view, sourceId);
        // Without a primary, the source promotes itself.
        Address primary = view.findPrimary()
                .or(() -> Optional.of(source.member()).filter(_ -> view.hasReachableMajority()))
                .orElseThrow(() -> OperationException.ofRefusal(
                        "cannot repair group %s, which has no primary: %s".formatted(groupName, view.describeNodes())))
                .httpAddress();
        confirmation.requireConfirmation(
                "Replace the data of every node of group %s that differs from %s?".formatted(groupName, sourceId),
                getErr());
        verifyFiles(source.member());
        if (view.findPrimary().isPresent()
                && view.listStatuses().stream()
                        .anyMatch(status -> status.id().equals(sourceId) && status.isServing())) {
            // The choice suspends every other node, so it must not be committed if the promotion fails.
            if (!promoteSource()) {
                throw OperationException.ofRefusal(
                        "cannot repair group %s from node=%s: %s".formatted(groupName, sourceId, promotionFailure));
            }
            primary = source.member().httpAddress();
        }
        callProcess(primary, CheckApi.REPAIR, new CheckApi.RepairRequest(sourceId));
        // A primary of an earlier release only commits the choice.
        if (!primary.equals(source.member().httpAddress()) && !promoteSource()) {
            throw new OperationException(
                    OperationException.Kind.OUTCOME_UNKNOWN,
                    "the repair of group %s has started, but node=%s is not the primary yet: %s"
                            .formatted(groupName, sourceId, promotionFailure));
        }
        printResult(
                new Result(groupName, sourceId),
                "group=%s source=%s\nThe repair has started. 'quorate status --problems' lists it until it ends."
                        .formatted(groupName, sourceId));
    }

    /** Makes {@code source} detect corrupt files before the choice, because they can stop its apply afterwards. */
    private void verifyFiles(GroupMember source) {
        try {
            callProcess(source.httpAddress(), CheckApi.VERIFY_SOURCE, Empty.INSTANCE);
        } catch (OperationException e) {
            if (e.getKind() == OperationException.Kind.REFUSED) {
                throw e;
            }
            // Large tables outlast the timeout, and earlier releases lack the endpoint. The pass reads them anyway.
            getErr().println("warning: the files of node=%s are not verified: %s".formatted(sourceId, e.getMessage()));
        }
    }

    private boolean promoteSource() {
        return Deadline.after(PROMOTION_TIMEOUT).waitUntil(this::trySwitchover, RETRY_INTERVAL);
    }

    private boolean trySwitchover() {
        GroupView view = getClient().readGroup(getCluster().getGroup(groupName));
        if (view.findPrimaryStatus()
                .filter(status -> status.id().equals(sourceId) && status.isWritable())
                .isPresent()) {
            return true;
        }
        view.findPrimary().filter(primary -> !primary.id().equals(sourceId)).ifPresent(this::requestSwitchover);
        return false;
    }

    private void requestSwitchover(GroupMember primary) {
        try {
            callProcess(
                    primary.httpAddress(),
                    NodeApi.SWITCHOVER,
                    new NodeApi.SwitchoverRequest(primary.id(), sourceId, PROMOTION_TIMEOUT.toMillis()));
        } catch (OperationException e) {
            promotionFailure = OperationException.describeCause(e);
        }
    }
}
