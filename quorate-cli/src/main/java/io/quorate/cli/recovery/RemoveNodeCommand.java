package io.quorate.cli.recovery;

import io.quorate.base.Deadline;
import io.quorate.cli.common.Confirmation;
import io.quorate.cluster.GroupConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code quorate node remove}. */
@Command(
        name = "remove",
        description = "Remove a member without a replacement. The group may then tolerate fewer failures.")
public final class RemoveNodeCommand extends MembershipCommand {
    @Parameters(paramLabel = "NODE", description = "The member to remove.")
    private String id = "";

    @Mixin
    private final Confirmation confirmation = new Confirmation();

    @Override
    GroupConfig changeMembers(Deadline deadline) {
        GroupConfig group = findGroupOf(id);
        getClient().readGroup(group).findNode(id).ifPresent(node -> {
            confirmation.requireConfirmation("Remove %s from group %s?".formatted(id, group.name()), getErr());
            removeMember(group, node.member(), deadline);
        });
        return group;
    }
}
