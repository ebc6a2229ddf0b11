package io.quorate.cli.recovery;

import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate group recover}. */
@Command(
        name = "recover",
        description = "After a majority is lost permanently, rebuild the group from one running node's data.")
public final class RecoverGroupCommand extends ClusterCommand {
    record Result(String group, String primary, long epoch, long logIndex) {}

    @Parameters(paramLabel = "GROUP", description = "The group that has lost its majority.")
    private String groupName = "";

    @Option(names = "--from", paramLabel = "NODE", required = true, description = "The member whose data is kept.")
    private String sourceId = "";

    @Option(
            names = "--accept-data-loss",
            description = "Required: acknowledged writes that NODE has not received are lost.")
    private boolean dataLossAccepted;

    @Mixin
    private SuccessorOptions successor = new SuccessorOptions();

    @Override
    protected void runCommand() {
        GroupConfig group = getCluster().getGroup(groupName);
        GroupView view = getClient().readGroup(group);
        GroupView.NodeView source = getSourceNode(view, sourceId);
        if (!dataLossAccepted) {
            throw OperationException.ofRefusal(
                    "recovery loses every acknowledged write that %s has not received; pass --accept-data-loss if the other nodes cannot be started"
                            .formatted(sourceId));
        }
        Address address = source.member().httpAddress();
        List<GroupMember> otherMembers = successor.listOtherMembers(group, sourceId);
        if (!otherMembers.isEmpty()
                && callProcess(address, NodeApi.STATUS, Empty.INSTANCE).pendingMembers() == null) {
            throw OperationException.ofRefusal(
                    "node %s runs an earlier release, which would accept writes on one copy; start this release on it, or pass --single-copy"
                            .formatted(sourceId));
        }
        callProcess(address, RecoveryApi.RECOVER_GROUP, new RecoveryApi.RecoverRequest(otherMembers));
        NodeStatus status = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        printResult(
                new Result(groupName, sourceId, status.epoch(), status.logIndex()),
                "group=%s primary=%s epoch=%d log_index=%d\n%s"
                        .formatted(
                                groupName,
                                sourceId,
                                status.epoch(),
                                status.logIndex(),
                                successor.describeNextSteps(group, sourceId)));
    }

    static GroupView.NodeView getSourceNode(GroupView view, String sourceId) {
        return view.findNode(sourceId)
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "--from=%s is not a member of group %s".formatted(sourceId, view.name())));
    }
}
