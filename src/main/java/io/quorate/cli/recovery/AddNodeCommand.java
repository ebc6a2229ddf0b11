package io.quorate.cli.recovery;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.GroupMember;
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
        addVoter(group, members.getFirst(), deadline);
        continueAfterChange(() -> members.stream().skip(1).forEach(member -> addVoter(group, member, deadline)));
        return group;
    }
}
