package io.quorate.cli.recovery;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.RecoveryApi.MembershipAction;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate node add}. */
@Command(
        name = "add",
        description = "Add running, empty nodes of one group to that group. Each catches up before it gets a vote.")
public final class AddNodeCommand extends MembershipCommand {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "Running, empty nodes of the cluster file.")
    private List<String> ids = new ArrayList<>();

    @Override
    GroupConfig changeMembers(Deadline deadline) {
        List<NodeConfig> nodes = ids.stream().map(getCluster()::getNode).toList();
        GroupConfig group = getCluster().getGroup(nodes.getFirst().group());
        if (!group.nodes().containsAll(nodes)) {
            throw OperationException.ofInvalidInput("nodes " + ids + " are not all in group " + group.name());
        }
        List<GroupMember> members = nodes.stream().map(GroupMember::fromConfig).toList();
        members.forEach(member -> requireJoinable(group, member, deadline));
        replaceUnlistedPendingMembers(group, deadline);
        addVoter(group, members.getFirst(), deadline);
        continueAfterChange(() -> members.stream().skip(1).forEach(member -> addVoter(group, member, deadline)));
        return group;
    }

    /**
     * Removes the pending members that the cluster file has lost since the recovery or restore. Its new nodes become
     * pending first, so that the removals do not allow writes.
     */
    private void replaceUnlistedPendingMembers(GroupConfig group, Deadline deadline) {
        GroupView view = getClient().readGroup(group);
        List<GroupMember> unlistedMembers = view.findPrimaryStatus().stream()
                .flatMap(primary -> primary.members().stream()
                        .filter(member -> primary.listPendingMembers().contains(member.id())))
                .filter(member ->
                        group.nodes().stream().noneMatch(node -> node.id().equals(member.id())))
                .toList();
        if (!unlistedMembers.isEmpty()) {
            List<GroupMember> listedMembers = group.nodes().stream()
                    .map(GroupMember::fromConfig)
                    .filter(member -> view.findNode(member.id()).isEmpty())
                    .toList();
            listedMembers.forEach(member -> commitChange(group, MembershipAction.ADD_NON_VOTER, member, deadline));
            continueAfterChange(() -> unlistedMembers.forEach(member -> removeMember(group, member, deadline)));
        }
    }
}
