package io.quorate.cluster.admin;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupView.NodeView;
import java.time.Duration;
import java.util.List;

/** The one-time creation of a group from nodes that all run and are empty. */
public final class GroupCreator {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private GroupCreator() {}

    /** Creates {@code group} and returns its first primary. */
    public static GroupMember createGroup(ClusterClient client, GroupConfig group, Duration timeout) {
        if (group.generation() != null) {
            throw OperationException.ofRefusal(
                    "cannot create group %s: the cluster file names its data as generation=%s; to start without that data, remove the line from the file on every host"
                            .formatted(group.name(), group.generation()));
        }
        Deadline deadline = Deadline.after(timeout);
        AdminClient adminClient = client.getAdminClient();
        List<GroupMember> members =
                group.nodes().stream().map(GroupMember::fromConfig).toList();
        GroupView view = new GroupView(
                group.name(),
                Parallel.mapAll(
                        members,
                        member -> new NodeView(
                                member,
                                adminClient
                                        .findStatus(member.httpAddress(), deadline.limitTimeout(Duration.ofSeconds(10)))
                                        .orElse(null),
                                null)));
        view.describeZoneImbalance().ifPresent(imbalance -> {
            throw OperationException.ofRefusal("cannot create group %s: %s; use three zones, such as 2 + 2 + 1"
                    .formatted(group.name(), imbalance));
        });
        if (!view.nodes().stream().allMatch(node -> node.hasState(NodeStatus.State.EMPTY))) {
            throw OperationException.ofRefusal(
                    "cannot create group %s: %s, expected every node to be running with state=empty"
                            .formatted(group.name(), view.describeNodes()));
        }
        adminClient.call(
                members.getFirst().httpAddress(),
                NodeApi.CREATE_GROUP,
                new NodeApi.CreateGroupRequest(members),
                deadline.getRemaining());
        try {
            waitForLatestVersion(client, group, deadline);
            return client.waitForPrimary(group, deadline);
        } catch (OperationException e) {
            throw new OperationException(
                    OperationException.Kind.OUTCOME_UNKNOWN,
                    "creation of group %s started but is not confirmed: %s".formatted(group.name(), e.getMessage()),
                    e);
        }
    }

    /** The first primary logs the newest group version, which some statements need. */
    private static void waitForLatestVersion(ClusterClient client, GroupConfig group, Deadline deadline) {
        while (client.getAdminClient()
                .findStatus(client.waitForPrimary(group, deadline).httpAddress(), deadline.getRemaining())
                .map(NodeStatus::isUpgradePending)
                .orElse(true)) {
            if (deadline.isExpired()) {
                throw new OperationException(
                        OperationException.Kind.UNREACHABLE,
                        "not every node has reported the newest group version; check that all run one release");
            }
            deadline.sleepAtMost(POLL_INTERVAL);
        }
    }
}
