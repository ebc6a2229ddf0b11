package io.quorate.cli.operation;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.placement.PrimaryMove;
import io.quorate.cluster.placement.PrimaryPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import picocli.CommandLine.Command;

/** {@code quorate drain}. */
@Command(
        name = "drain",
        description =
                "Move primaries and reads off a zone, host or node before it is stopped. Refused if a group would lose its majority.")
public final class DrainCommand extends NodeSelectionCommand {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    @Override
    protected void runCommand() {
        List<GroupView> groups = readAllGroups();
        List<NodeView> selected = listSelectedNodes(groups);
        requireRemainingMajorities(groups);
        List<NodeView> changed = selected.stream()
                .filter(node -> node.status() != null && !node.status().drained())
                .toList();
        setDrained(changed, true);
        try {
            // Checked again with the markers set, so that two concurrent drains cannot both pass.
            requireRemainingMajorities(readAllGroups());
        } catch (OperationException e) {
            setDrained(changed, false);
            throw e;
        }
        movePrimaries();
        printNodes("drained", selected);
    }

    private void requireRemainingMajorities(List<GroupView> groups) {
        for (GroupView group : groups) {
            List<String> remaining = group.listVoters().stream()
                    .filter(node -> node.isAvailable() && !isSelected(node.member()))
                    .map(NodeView::id)
                    .toList();
            if (remaining.size() < group.getMajoritySize()
                    && group.nodes().stream().anyMatch(node -> isSelected(node.member()))) {
                throw OperationException.ofRefusal(
                        "cannot drain: group %s would lose its majority: remaining_nodes=%s, majority=%d; run 'quorate status --problems' for the nodes to undrain or start first"
                                .formatted(group.name(), remaining, group.getMajoritySize()));
            }
            requireRemainingSpace(group);
        }
    }

    /** A group without such a majority may be drained, because that is how its disks get enlarged. */
    private void requireRemainingSpace(GroupView group) {
        List<NodeView> nodesWithSpace = group.listVoters().stream()
                .filter(node -> node.isAvailable() || isSelected(node.member()))
                .filter(node ->
                        node.status() != null && !node.status().resources().diskAlmostFull())
                .toList();
        List<String> remaining = nodesWithSpace.stream()
                .filter(node -> !isSelected(node.member()))
                .map(NodeView::id)
                .toList();
        if (nodesWithSpace.size() >= group.getMajoritySize() && remaining.size() < group.getMajoritySize()) {
            throw OperationException.ofRefusal(
                    "cannot drain: group %s would lose its majority with disk space, and refuse writes: remaining_nodes=%s, majority=%d; first enlarge the disks that 'quorate status --problems' names"
                            .formatted(group.name(), remaining, group.getMajoritySize()));
        }
    }

    private void movePrimaries() {
        Deadline deadline = Deadline.after(getTimeout(Duration.ofMinutes(2)));
        // A coordinator moves the same primaries, so a failed move matters only if the group never gets another one.
        Set<String> warnings = new ConcurrentSkipListSet<>();
        for (List<GroupView> groups = readAllGroups();
                groups.stream().anyMatch(this::needsPrimaryElsewhere);
                groups = readAllGroups()) {
            if (deadline.isExpired()) {
                warnings.forEach(this::printDiagnostic);
                throw new OperationException(
                        OperationException.Kind.OUTCOME_UNKNOWN,
                        "the nodes are marked as drained, but groups %s have no primary elsewhere yet; repeat the command"
                                .formatted(groups.stream()
                                        .filter(this::needsPrimaryElsewhere)
                                        .map(GroupView::name)
                                        .toList()));
            }
            PrimaryMove.executeAll(
                    PrimaryPlacement.planMoves(groups, _ -> false),
                    getClient().getAdminClient(),
                    deadline,
                    failure -> warnings.add("warning: " + failure.getMessage()));
            deadline.sleepAtMost(RETRY_INTERVAL);
        }
    }

    private boolean needsPrimaryElsewhere(GroupView group) {
        return group.nodes().stream().anyMatch(node -> isSelected(node.member()))
                && group.findPrimary().map(this::isSelected).orElse(true);
    }
}
