package io.quorate.cli.recovery;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.Names;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.cluster.admin.RecoveryApi.MembershipAction;
import io.quorate.cluster.placement.UndrainedSwitchover;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** A command that changes a group's members. Each step can be repeated, so running it again resumes it. */
abstract class MembershipCommand extends ClusterCommand {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** Covers a failover, and a primary that has not yet heard what this command has. */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

    record Result(String group, List<GroupMember> members) {}

    /** Makes the changes and returns the group. */
    abstract GroupConfig changeMembers(Deadline deadline);

    @Override
    protected final void runCommand() {
        GroupConfig group = changeMembers(startOptionalDeadline());
        List<GroupMember> members = getClient().readGroup(group).nodes().stream()
                .map(NodeView::member)
                .toList();
        printResult(
                new Result(group.name(), members),
                "group=%s members=%s"
                        .formatted(
                                group.name(),
                                members.stream().map(GroupMember::id).collect(Collectors.joining(","))));
    }

    /** Also finds a member that has been deleted from the cluster file. */
    final GroupConfig findGroupOf(String nodeId) {
        String name = getCluster().listNodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .map(NodeConfig::group)
                .findAny()
                .or(() -> getClient().readGroups(getCluster().groups()).stream()
                        .filter(view -> view.findNode(nodeId).isPresent())
                        .map(GroupView::name)
                        .findAny())
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "node '" + nodeId + "' is neither in the cluster file nor a member of a reachable group"));
        return getCluster().getGroup(name);
    }

    /** Refuses unless {@code node} runs, and is empty or already belongs to {@code group}. */
    final void requireJoinable(GroupConfig group, GroupMember node, Deadline deadline) {
        NodeStatus primary =
                readStatus(getClient().waitForPrimary(group, Deadline.after(deadline.limitTimeout(STEP_TIMEOUT))));
        NodeStatus status = getClient()
                .getAdminClient()
                .findStatus(node.httpAddress(), REFUSAL_TIMEOUT)
                .filter(found -> found.id().equals(node.id()))
                .orElseThrow(() -> OperationException.ofRefusal(
                        "node %s does not answer at %s; start it with 'quorate node run %1$s'"
                                .formatted(node.id(), node.httpAddress())));
        if (status.groupId() != null && !status.groupId().equals(primary.groupId())) {
            throw OperationException.ofRefusal(
                    "node %s holds the data of another group identity; %sstop it, move its data directory away and start it"
                            .formatted(
                                    node.id(),
                                    status.isServing()
                                            ? "it serves that data, so compare it with that of " + primary.id()
                                                    + "; if it is outdated, "
                                            : ""));
        }
    }

    private NodeStatus readStatus(GroupMember member) {
        return getClient().getAdminClient().call(member.httpAddress(), NodeApi.STATUS, Empty.INSTANCE, STEP_TIMEOUT);
    }

    final void addVoter(GroupConfig group, GroupMember node, Deadline deadline) {
        commitChange(group, MembershipAction.ADD_NON_VOTER, node, deadline);
        continueAfterChange(() -> {
            waitForCatchUp(group, node, deadline);
            commitChange(group, MembershipAction.GRANT_VOTE, node, deadline);
        });
        printDiagnostic(node.id() + " has caught up and has a vote");
    }

    /** Reports a failure of {@code steps} as an unknown outcome, because a refusal would state that nothing changed. */
    static void continueAfterChange(Runnable steps) {
        try {
            steps.run();
        } catch (OperationException e) {
            throw e.getKind() == Kind.OUTCOME_UNKNOWN
                    ? e
                    : new OperationException(
                            Kind.OUTCOME_UNKNOWN,
                            e.getMessage() + "; the change is unfinished, and the same command resumes it",
                            e);
        }
    }

    private void waitForCatchUp(GroupConfig group, GroupMember node, Deadline deadline) {
        Deadline nextProgress = Deadline.after(PROGRESS_INTERVAL);
        while (true) {
            NodeStatus status = readStatus(node);
            if (status.hasCaughtUp()) {
                return;
            }
            String progress = "%s is catching up with group %s: state=%s applied_index=%d commit_index=%d"
                    .formatted(
                            node.id(),
                            group.name(),
                            Names.formatConstant(status.state()),
                            status.appliedIndex(),
                            status.commitIndex());
            if (deadline.isExpired()) {
                throw OperationException.ofFailure("timed out: " + progress);
            }
            if (nextProgress.isExpired()) {
                printDiagnostic(progress);
                nextProgress = Deadline.after(PROGRESS_INTERVAL);
            }
            deadline.sleepAtMost(choosePollInterval());
        }
    }

    final void removeMember(GroupConfig group, GroupMember member, Deadline deadline) {
        commitChange(group, MembershipAction.REMOVE, member, deadline);
        printDiagnostic(
                "%s at %s is no longer a member; stop its process".formatted(member.id(), member.peerAddress()));
        try {
            getClient()
                    .getAdminClient()
                    .call(member.httpAddress(), RecoveryApi.RECORD_REMOVAL, Empty.INSTANCE, REFUSAL_TIMEOUT);
        } catch (OperationException e) {
            printDiagnostic("cannot tell %s to refuse reads: %s".formatted(member.id(), e.getMessage()));
        }
    }

    final void commitChange(GroupConfig group, MembershipAction action, GroupMember member, Deadline commandDeadline) {
        Deadline deadline = Deadline.after(commandDeadline.limitTimeout(STEP_TIMEOUT));
        Deadline refusalDeadline = Deadline.after(REFUSAL_TIMEOUT);
        boolean submitted = false;
        while (true) {
            try {
                if (action == MembershipAction.REMOVE) {
                    switchOverIfPrimary(group, member, deadline);
                }
                getClient()
                        .callPrimary(
                                group,
                                RecoveryApi.CHANGE_MEMBERSHIP,
                                new RecoveryApi.MembershipRequest(action, member),
                                deadline.getRemaining());
                return;
            } catch (OperationException e) {
                submitted |= e.getKind() == Kind.OUTCOME_UNKNOWN;
                if (submitted && deadline.isExpired()) {
                    throw new OperationException(Kind.OUTCOME_UNKNOWN, e.getMessage(), e);
                }
                if (!submitted && (deadline.isExpired() || refusalDeadline.isExpired())) {
                    throw e;
                }
                deadline.sleepAtMost(choosePollInterval());
            }
        }
    }

    private void switchOverIfPrimary(GroupConfig group, GroupMember member, Deadline deadline) {
        if (getClient().waitForPrimary(group, deadline).id().equals(member.id())) {
            UndrainedSwitchover.switchOver(
                    getClient().readGroup(group),
                    member.id(),
                    target -> getClient()
                            .getAdminClient()
                            .call(
                                    member.httpAddress(),
                                    NodeApi.SWITCHOVER,
                                    new NodeApi.SwitchoverRequest(
                                            member.id(),
                                            target,
                                            deadline.getRemaining().toMillis()),
                                    deadline.getRemaining()));
        }
    }

    /** The interval varies, so that retries cannot stay in step with a periodic event that makes them fail. */
    private static Duration choosePollInterval() {
        return POLL_INTERVAL
                .multipliedBy(ThreadLocalRandom.current().nextInt(50, 150))
                .dividedBy(100);
    }
}
