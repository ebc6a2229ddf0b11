package io.quorate.cli.recovery;

import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.Address;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate group recover}. */
@Command(
        name = "recover",
        description = "After a majority is lost permanently, make one running node the only member of the group.")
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

    @Override
    protected void runCommand() {
        GroupView view = getClient().readGroup(getCluster().getGroup(groupName));
        GroupView.NodeView source = getSourceNode(view, sourceId);
        if (!dataLossAccepted) {
            throw OperationException.ofRefusal(
                    "recovery loses every acknowledged write that %s has not received; pass --accept-data-loss if the other nodes cannot be started"
                            .formatted(sourceId));
        }
        Address address = source.member().httpAddress();
        callProcess(address, RecoveryApi.RECOVER_GROUP, Empty.INSTANCE);
        NodeStatus status = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        printResult(new Result(groupName, sourceId, status.epoch(), status.logIndex()), """
                group=%s primary=%s epoch=%d log_index=%d
                The group has one member and tolerates no failure. Start the other nodes with empty data directories, \
                run 'quorate node add NODE...', and restart the routers.""".formatted(
                        groupName, sourceId, status.epoch(), status.logIndex()));
    }

    static GroupView.NodeView getSourceNode(GroupView view, String sourceId) {
        return view.findNode(sourceId)
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "--from=%s is not a member of group %s".formatted(sourceId, view.name())));
    }
}
