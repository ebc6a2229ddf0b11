package io.quorate.cli.recovery;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate node replace}. */
@Command(
        name = "replace",
        description =
                "Replace a member by a running, empty node of the cluster file: a new one, or NODE at a new address.")
public final class ReplaceNodeCommand extends MembershipCommand {
    @Parameters(paramLabel = "NODE", description = "The member to replace.")
    private String oldId = "";

    @Option(
            names = "--with",
            paramLabel = "NEW_NODE",
            description = "Default: the group's only node in the cluster file that is not a voter.")
    private @Nullable String newId;

    @Override
    GroupConfig changeMembers(Deadline deadline) {
        GroupConfig group = findGroupOf(oldId);
        getClient().waitForPrimary(group, Deadline.after(getTimeout()));
        GroupView view = getClient().readGroup(group);
        GroupMember replacement = selectReplacement(group, view);
        requireJoinable(group, replacement, deadline);
        Optional<NodeView> oldNode = view.findNode(oldId).filter(node -> !isSameNode(node.member(), replacement));
        if (!replacement.id().equals(oldId) || oldNode.isEmpty()) {
            addVoter(group, replacement, deadline);
            continueAfterChange(() -> oldNode.ifPresent(node -> removeMember(group, node.member(), deadline)));
        } else if (oldNode.get().status() != null
                && !oldNode.get().member().httpAddress().equals(replacement.httpAddress())) {
            throw OperationException.ofRefusal(
                    "node %s still runs at %s; stop it first, or give the new node another name"
                            .formatted(oldId, oldNode.get().member().httpAddress()));
        } else if (view.findPrimaryStatus()
                .filter(primary -> primary.listPendingMembers().contains(oldId))
                .isPresent()) {
            // The addition changes the address. A removal of the last pending member would allow writes on one copy.
            addVoter(group, replacement, deadline);
        } else {
            // A name has one address in the membership, so the old address leaves first.
            removeMember(group, oldNode.get().member(), deadline);
            continueAfterChange(() -> addVoter(group, replacement, deadline));
        }
        return group;
    }

    private GroupMember selectReplacement(GroupConfig group, GroupView view) {
        List<GroupMember> candidates = group.nodes().stream()
                .map(GroupMember::fromConfig)
                .filter(node -> newId != null
                        ? node.id().equals(newId)
                        : view.listVoters().stream().noneMatch(voter -> isSameNode(voter.member(), node)))
                .toList();
        if (candidates.size() == 1) {
            return candidates.getFirst();
        }
        if (newId != null) {
            throw OperationException.ofInvalidInput(
                    "--with=%s is not a node of group %s in the cluster file".formatted(newId, group.name()));
        }
        throw OperationException.ofRefusal(
                candidates.isEmpty()
                        ? "the cluster file has no replacement for %s: add a node to group %s or change the addresses of %1$s, run 'quorate init' and start the new node; at unchanged addresses, %1$s rejoins by itself when started with an empty data directory"
                                .formatted(oldId, group.name())
                        : "choose the replacement for %s with --with: %s"
                                .formatted(
                                        oldId,
                                        candidates.stream().map(GroupMember::id).toList()));
    }

    private static boolean isSameNode(GroupMember first, GroupMember second) {
        return first.id().equals(second.id()) && first.encodeDescriptor().equals(second.encodeDescriptor());
    }
}
