package io.quorate.cli.recovery;

import static java.util.Objects.requireNonNull;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.Address;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.cluster.admin.RecoverySources;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
        GroupMember sourceMember = findSourceMember(group, view);
        Address address = sourceMember.httpAddress();
        if (!dataLossAccepted) {
            throw OperationException.ofRefusal(
                    "recovery loses every acknowledged write that %s has not received; pass --accept-data-loss if the other nodes cannot be started, and 'quorate status %s' advises no other node"
                            .formatted(sourceId, groupName));
        }
        NodeStatus source = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        requireReplaceableGeneration(view, source);
        if (isRecoveryUnrecorded(group, view, source)) {
            NodeStatus primary = view.findPrimaryStatus().orElseThrow();
            printDiagnostic("group %s has already been recovered".formatted(groupName));
            // Other nodes may have joined and acknowledged writes, so they must not be emptied again.
            printOutcome(
                    primary,
                    recordGeneration(group, primary),
                    "'quorate status %s' lists any remaining steps.".formatted(groupName));
            return;
        }
        requireLostMajority(view, source);
        List<GroupMember> otherMembers = successor.listOtherMembers(group, sourceId);
        if (!otherMembers.isEmpty() && source.pendingMembers() == null) {
            throw OperationException.ofRefusal(
                    "node %s runs an earlier release, which would accept writes on one copy; start this release on it, or pass --single-copy"
                            .formatted(sourceId));
        }
        Optional<NodeStatus> betterSource = RecoverySources.findBetterSource(source, view.listStatuses());
        RecoverySources.describeInexactComparison(view.listStatuses())
                .ifPresent(description -> printDiagnostic("warning: " + description));
        if (betterSource
                .filter(better -> RecoverySources.hasLaterEpoch(better, source))
                .isPresent()) {
            throw OperationException.ofRefusal(
                    "node %s has the writes of a later primary, which %s lacks whatever its log_index; recover from %1$s, or stop it to give them up"
                            .formatted(betterSource.orElseThrow().id(), sourceId));
        }
        callProcess(
                address,
                RecoveryApi.RECOVER_GROUP,
                new RecoveryApi.RecoverRequest(Stream.concat(Stream.of(sourceMember), otherMembers.stream())
                        .toList()));
        NodeStatus status = callProcess(address, NodeApi.STATUS, Empty.INSTANCE);
        // Release 0.2.0 neither starts with the key nor reports a generation to routers, and the first one needs none.
        boolean omitsGeneration =
                source.pendingMembers() == null && view.namedGenerations().isEmpty();
        printOutcome(
                status,
                omitsGeneration ? "" : recordGeneration(group, status),
                successor.describeNextSteps(group, sourceId));
        betterSource.ifPresent(better -> printDiagnostic(
                "warning: node %s has entries that %s lacks; to keep them, leave its data directory in place, stop %2$s and recover from %1$s"
                        .formatted(better.id(), sourceId)));
    }

    private String recordGeneration(GroupConfig group, NodeStatus status) {
        return GenerationRecorder.recordGeneration(
                getCluster().file(),
                group,
                getClient().readGroup(group),
                requireNonNull(status.groupId()),
                this::printDiagnostic);
    }

    private void printOutcome(NodeStatus status, String fileStep, String nextSteps) {
        printResult(
                new Result(groupName, status.id(), status.epoch(), status.logIndex()),
                "group=%s primary=%s epoch=%d log_index=%d%s\n%s"
                        .formatted(groupName, status.id(), status.epoch(), status.logIndex(), fileStep, nextSteps));
    }

    /** A node of another generation is no member of the current one. */
    private GroupMember findSourceMember(GroupConfig group, GroupView view) {
        return group.nodes().stream()
                .filter(node ->
                        node.id().equals(sourceId) && view.findNode(sourceId).isEmpty())
                .map(GroupMember::fromConfig)
                .findAny()
                .orElseGet(() -> getSourceNode(view, sourceId).member());
    }

    /** Returns whether the primary and {@code source} hold a recovery whose command ended before it wrote the cluster file. */
    private static boolean isRecoveryUnrecorded(GroupConfig group, GroupView view, NodeStatus source) {
        GenerationId listed = group.generation();
        return view.findPrimary().isPresent()
                && source.getRestoreId() != null
                && (listed == null || !listed.groupId().equals(source.groupId()))
                && view.namedGenerations().stream()
                        .anyMatch(named -> named.groupId().equals(source.groupId()));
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

    /** The node itself cannot see a majority of another generation, of a later membership, or beyond a partition. */
    private void requireLostMajority(GroupView view, NodeStatus source) {
        List<String> currentIds = view.listStatuses().stream()
                .filter(status ->
                        RecoverySources.hasCompleteCopy(status) && !Objects.equals(status.groupId(), source.groupId()))
                .map(NodeStatus::id)
                .toList();
        if (!currentIds.isEmpty()) {
            throw OperationException.ofRefusal(
                    "nodes=%s hold the current generation of group %s, and %s does not; 'quorate status' says what they need. To give up their data, stop them first"
                            .formatted(currentIds, groupName, sourceId));
        }
        List<String> intactIds = view.listIntactVoters().stream()
                .filter(RecoverySources::hasCompleteCopy)
                .map(NodeStatus::id)
                .toList();
        if (intactIds.size() >= view.getMajoritySize()
                && !intactIds.equals(List.of(sourceId))
                && RecoverySources.findTablesAheadOfLogs(view).isEmpty()) {
            throw OperationException.ofRefusal(
                    "nodes=%s are a majority of group %s that is reachable and not stale; 'quorate status' says what that majority needs. If it can never have a primary, stop all nodes but %s, and recover from that one"
                            .formatted(
                                    intactIds,
                                    groupName,
                                    RecoverySources.findBestSource(view.listStatuses())
                                            .orElse(source)
                                            .id()));
        }
    }

    static GroupView.NodeView getSourceNode(GroupView view, String sourceId) {
        return view.findNode(sourceId)
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "--from=%s is not a member of group %s".formatted(sourceId, view.name())));
    }
}
