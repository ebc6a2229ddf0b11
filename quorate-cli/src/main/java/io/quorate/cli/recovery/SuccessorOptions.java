package io.quorate.cli.recovery;

import io.quorate.base.Majority;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupMember;
import java.util.List;
import picocli.CommandLine.Option;

/** Selects the members of the group that a recovery or a restore creates. */
public final class SuccessorOptions {
    @Option(
            names = "--single-copy",
            description =
                    "Make NODE the only member, which accepts writes at once and tolerates no failure until 'quorate node add'.")
    private boolean singleCopy;

    /** Returns the members besides {@code sourceId}. */
    List<GroupMember> listOtherMembers(GroupConfig group, String sourceId) {
        return group.nodes().stream()
                .filter(node -> !singleCopy && !node.id().equals(sourceId))
                .map(GroupMember::fromConfig)
                .toList();
    }

    String describeNextSteps(GroupConfig group, String sourceId) {
        List<String> otherIds =
                listOtherMembers(group, sourceId).stream().map(GroupMember::id).toList();
        int memberCount = otherIds.size() + 1;
        if (memberCount > 1) {
            return "The group accepts writes once %d of its %d members hold the data. Start %s empty: move any data directories away, and keep them until you have checked the data."
                    .formatted(Majority.computeSize(memberCount), memberCount, String.join(", ", otherIds));
        }
        return "The group has one member and tolerates no failure."
                + (group.nodes().size() > 1
                        ? " Move any data directories of the other nodes away, start them, and run 'quorate node add NODE...'."
                        : "");
    }
}
