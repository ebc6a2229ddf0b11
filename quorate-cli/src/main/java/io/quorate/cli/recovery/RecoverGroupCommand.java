package io.quorate.cli.recovery;

import static java.util.Objects.requireNonNull;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import java.util.List;
import java.util.Objects;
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
        Address address = findSourceAddress(group, view);
        if (!dataLossAccepted) {
            throw OperationException.ofRefusal(
                    "recovery loses every acknowledged write that %s has not received; pass --accept-data-loss if the other nodes cannot be started"
                            .formatted(sourceId));
        }
        NodeStatus source = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        requireReplaceableGeneration(view, source);
        List<GroupMember> otherMembers = successor.listOtherMembers(group, sourceId);
        if (!otherMembers.isEmpty() && source.pendingMembers() == null) {
            throw OperationException.ofRefusal(
                    "node %s runs an earlier release, which would accept writes on one copy; start this release on it, or pass --single-copy"
                            .formatted(sourceId));
        }
        callProcess(address, RecoveryApi.RECOVER_GROUP, new RecoveryApi.RecoverRequest(otherMembers));
        NodeStatus status = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        // Release 0.2.0 neither starts with the key nor reports a generation to routers, and the first one needs none.
        String fileStep =
                source.pendingMembers() == null && view.namedGenerations().isEmpty()
                        ? ""
                        : GenerationRecorder.recordGeneration(
                                getCluster().file(),
                                group,
                                getClient().readGroup(group),
                                requireNonNull(status.groupId()),
                                this::printDiagnostic);
        printResult(
                new Result(groupName, sourceId, status.epoch(), status.logIndex()),
                "group=%s primary=%s epoch=%d log_index=%d%s\n%s"
                        .formatted(
                                groupName,
                                sourceId,
                                status.epoch(),
                                status.logIndex(),
                                fileStep,
                                successor.describeNextSteps(group, sourceId)));
    }

    /** A node of another generation is no member of the current one. */
    private Address findSourceAddress(GroupConfig group, GroupView view) {
        return group.nodes().stream()
                .filter(node ->
                        node.id().equals(sourceId) && view.findNode(sourceId).isEmpty())
                .map(NodeConfig::httpAddress)
                .findAny()
                .orElseGet(() -> getSourceNode(view, sourceId).member().httpAddress());
    }

    /** A node that is out of service exchanges no messages, so it cannot check this itself. */
    private void requireReplaceableGeneration(GroupView view, NodeStatus source) {
        if (!source.id().equals(sourceId) || !source.group().equals(groupName)) {
            throw OperationException.ofRefusal(
                    "--from=%s: its address has node %s with the data of group %s, expected group %s"
                            .formatted(sourceId, source.id(), source.group(), groupName));
        }
        view.findPrimaryStatus()
                .filter(primary -> !Objects.equals(primary.groupId(), source.groupId())
                        || !primary.id().equals(source.primary()))
                .ifPresent(primary -> {
                    throw OperationException.ofRefusal(
                            "group %s has the primary %s, which %s does not follow; to replace that data, stop its nodes first"
                                    .formatted(groupName, primary.id(), sourceId));
                });
    }

    static GroupView.NodeView getSourceNode(GroupView view, String sourceId) {
        return view.findNode(sourceId)
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "--from=%s is not a member of group %s".formatted(sourceId, view.name())));
    }
}
