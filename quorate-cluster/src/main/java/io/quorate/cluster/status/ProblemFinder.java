package io.quorate.cluster.status;

import io.quorate.base.Majority;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.NodeStatus.State;
import io.quorate.cluster.admin.NodeStatus.Trust;
import io.quorate.cluster.admin.RecoverySources;
import io.quorate.cluster.status.Problem.Severity;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Diagnoses one group from the reports of its nodes. */
final class ProblemFinder {
    private static final double MIN_FREE_DISK_FRACTION = 0.05;
    /** Less than a log segment and a table flush need. */
    private static final long FULL_DISK_FREE_BYTES = 32 << 20;

    private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

    private final GroupView view;
    private final List<Problem> problems = new ArrayList<>();

    private ProblemFinder(GroupView view) {
        this.view = view;
    }

    /** Returns the problems of the group as a whole, followed by those of each node. */
    static List<Problem> findProblems(GroupView view) {
        ProblemFinder finder = new ProblemFinder(view);
        finder.checkGroup();
        finder.checkMembership();
        view.nodes().forEach(finder::checkNode);
        return finder.problems;
    }

    private void checkGroup() {
        if (view.generationProblem() != null) {
            addCriticalProblem("requests are refused: " + view.generationProblem(), null);
        } else if (!listPendingMembers().isEmpty()) {
            addCriticalProblem(
                    "writes are refused until %d of the %d members hold the data of the recovery or restore; start nodes=%s, with any earlier data directories moved away, and remove any that will not return with 'quorate node remove'"
                            .formatted(
                                    Majority.computeSize(view.nodes().size()),
                                    view.nodes().size(),
                                    listPendingMembers()),
                    null);
        } else if (view.findPrimary().isPresent()) {
            if (view.countFailuresTolerated() == 0 && view.listVoters().size() > view.getMajoritySize()) {
                addCriticalProblem("the next node failure stops writes: failures_tolerated=0", null);
            }
        } else if (view.nodes().stream().allMatch(node -> node.hasState(State.EMPTY))) {
            checkEmptyGroup();
        } else if (!view.hasReachableMajority()) {
            addCriticalProblem(
                    "no majority, writes are refused: reachable=%d, majority=%d; start the unreachable nodes%s"
                            .formatted(view.countReachableVoters(), view.getMajoritySize(), describeLastResort()),
                    null);
        } else if (view.listStatuses().stream()
                        .filter(status -> status.resources().diskFreeBytes() >= FULL_DISK_FREE_BYTES)
                        .count()
                < view.getMajoritySize()) {
            addCriticalProblem(
                    "no primary, writes are refused: a majority has no disk space; free space on the nodes' disks or enlarge them",
                    null);
        } else {
            RecoverySources.findTablesAheadOfLogs(view).ifPresentOrElse(this::reportOldLogs, this::checkTrust);
        }
    }

    private void reportOldLogs(NodeStatus newest) {
        addCriticalProblem(
                "writes are refused: the logs were rolled back, and lack the entry at applied_index=%d of node %s; start the nodes on their current logs, or if those are lost run %s"
                        .formatted(
                                newest.appliedIndex(),
                                newest.id(),
                                formatRecoveryCommand(findRecoverySource().orElse(newest))),
                null);
    }

    /** An empty node has an alert if it has set tables aside, which a new group would not contain. */
    private void checkEmptyGroup() {
        if (view.listStatuses().stream().allMatch(status -> status.alerts().isEmpty())) {
            addCriticalProblem(
                    "the group has not been created: every node is empty", "quorate group create " + view.name());
        } else {
            addCriticalProblem(
                    "every node is empty; resolve the problems of the nodes before you create the group", null);
        }
    }

    private List<String> listPendingMembers() {
        return view.findPrimaryStatus().map(NodeStatus::listPendingMembers).orElse(List.of());
    }

    private void checkMembership() {
        // Without a primary, the missing members may hold the current data.
        if (!view.foreignNodeIds().isEmpty()) {
            addCriticalProblem(
                    "nodes=%s hold the data of another recovery or restore; keep their data directories until you have compared the data, which clients may have changed"
                            .formatted(view.foreignNodeIds()),
                    null);
        } else if (!view.missingMembers().isEmpty() && view.findPrimary().isPresent()) {
            addGroupWarning(
                    "has fewer members than the cluster file lists: members=%d, failures_tolerated=%d; start the others, with any earlier data directories moved away, and add them"
                            .formatted(view.nodes().size(), view.countFailuresTolerated()),
                    "quorate node add " + String.join(" ", view.missingMembers()));
        }
        if (view.namedGenerations().size() > 1) {
            addGroupWarning(
                    "the copies of the cluster file name generations=%s; put the highest one into the file of every host"
                            .formatted(view.namedGenerations()),
                    null);
        }
        int newestVersion = view.listStatuses().stream()
                .mapToInt(status -> getVersions(status).supported())
                .max()
                .orElse(0);
        if (view.findPrimaryStatus()
                .filter(primary -> getVersions(primary).applied() < newestVersion)
                .isPresent()) {
            List<String> outdatedIds = view.nodes().stream()
                    .filter(node ->
                            node.status() == null || getVersions(node.status()).supported() < newestVersion)
                    .map(NodeView::id)
                    .toList();
            if (!outdatedIds.isEmpty()) {
                addGroupWarning("the upgrade is unfinished: start the new release on nodes=" + outdatedIds, null);
            }
        }
        view.describeZoneImbalance().ifPresent(imbalance -> addGroupWarning(imbalance, null));
    }

    /** Release 0.1.0 reports no versions, and has only the first. */
    private static NodeStatus.Versions getVersions(NodeStatus status) {
        return Objects.requireNonNullElse(status.groupVersion(), new NodeStatus.Versions(1, 1));
    }

    /** Explains a group that has a reachable majority and no primary. */
    private void checkTrust() {
        int verifiedCount = view.listVoterStatuses(Trust.VERIFIED).size();
        List<NodeStatus> unverified = view.listVoterStatuses(Trust.UNVERIFIED);
        int intactCount = verifiedCount + unverified.size();
        int majority = view.getMajoritySize();
        if (verifiedCount >= majority
                || intactCount > majority
                || intactCount == view.listVoters().size()) {
            checkTables();
        } else if (intactCount == majority) {
            addCriticalProblem(
                    "writes are refused: %d of the %d nodes with data are unverified after a reboot; start another node, or trust their disks if none was restored from an older copy"
                            .formatted(unverified.size(), intactCount),
                    unverified.stream()
                            .map(status -> "quorate node trust-disk " + status.id())
                            .collect(Collectors.joining(" && ")));
        } else {
            addCriticalProblem(
                    "writes are refused: nodes_with_intact_disks=%d, majority=%d; start the other nodes on their original disks%s"
                            .formatted(intactCount, majority, describeLastResort()),
                    null);
        }
    }

    /** Explains a group that has enough trusted nodes and no primary. A node without tables votes, but is never promoted. */
    private void checkTables() {
        List<NodeStatus> voters = view.listIntactVoters();
        List<String> idsWithoutTables = voters.stream()
                .filter(RecoverySources::hasLostTables)
                .map(NodeStatus::id)
                .toList();
        if (voters.size() - idsWithoutTables.size() >= view.getMajoritySize() || idsWithoutTables.isEmpty()) {
            addCriticalProblem(
                    "no primary, writes are refused; a promotion should be in progress",
                    "quorate failover " + view.name());
            return;
        }
        String lastResort = findRecoverySource()
                .map(status -> "stop the nodes without tables and run " + formatRecoveryCommand(status))
                .orElse("restore a backup");
        addCriticalProblem(
                "no primary, writes are refused: nodes=%s have no tables; start any unreachable node, and if no promotion follows, %s"
                        .formatted(idsWithoutTables, lastResort),
                null);
    }

    private Optional<NodeStatus> findRecoverySource() {
        return RecoverySources.findBestSource(view.listStatuses());
    }

    private String formatRecoveryCommand(NodeStatus source) {
        return "'quorate group recover %s --from %s --accept-data-loss'".formatted(view.name(), source.id())
                + RecoverySources.describeInexactComparison(view.listStatuses())
                        .map(" (%s)"::formatted)
                        .orElse("");
    }

    /**
     * Mentions recovery in the description only, so that a script that runs every problem's command cannot lose data.
     */
    private String describeLastResort() {
        return findRecoverySource()
                .map(status -> ", or if they are lost permanently run " + formatRecoveryCommand(status))
                .orElse("");
    }

    private void checkNode(NodeView node) {
        NodeStatus status = node.status();
        String id = node.id();
        boolean writable = view.findPrimary().isPresent();
        if (node.holdsOtherGeneration()) {
            String remedy = writable ? "; stop it, move its data directory away and start it" : "";
            addNodeProblem(
                    id,
                    "cannot join, because it holds the data of another generation (%s)%s"
                            .formatted(node.error(), remedy),
                    null);
            return;
        }
        if (status == null) {
            String replacement = writable ? ", or if the host is lost run 'quorate node replace %s'".formatted(id) : "";
            addNodeProblem(
                    id,
                    "unreachable at %s (%s); start it%s"
                            .formatted(node.member().httpAddress(), node.error(), replacement),
                    "quorate node run " + id);
            return;
        }
        if (writable) {
            describeReplicationProblem(status).ifPresent(description -> addNodeProblem(id, description, null));
        }
        if (!node.member().voter() && !listPendingMembers().contains(id)) {
            addNodeProblem(id, "has no vote: its addition to the group is unfinished", "quorate node add " + id);
        }
        if (status.drained()) {
            addNodeProblem(id, "drained", "quorate undrain --node " + id);
        }
        status.alerts().forEach(alert -> addNodeProblem(id, alert.description(), alert.command()));
        if (status.hasStalledLog()) {
            addNodeProblem(id, "an fsync of its log hangs, so it acknowledges no writes; check its disk", null);
        }
        checkResources(id, status.resources());
    }

    private static Optional<String> describeReplicationProblem(NodeStatus status) {
        return Optional.ofNullable(
                switch (status.state()) {
                    case RUNNING, STREAMING, PROMOTING ->
                        status.trust() == Trust.VERIFIED
                                ? null
                                : "waits for readmission: trust=" + Names.formatConstant(status.trust());
                    case LAGGING ->
                        String.format(
                                Locale.ROOT,
                                "lagging: apply_lag=%.1fs, schema_version=%d",
                                status.applyLagSeconds(),
                                status.schemaVersion());
                    case EMPTY, RECOVERING -> "catching up, serves no reads: applied_index=" + status.appliedIndex();

                    case NO_PRIMARY -> "has no contact with the primary; check the network between the peer addresses";
                });
    }

    private void checkResources(String id, NodeStatus.Resources resources) {
        if (resources.diskFreeBytes() < MIN_FREE_DISK_FRACTION * resources.diskTotalBytes()) {
            addNodeProblem(
                    id,
                    "low disk space: free=%d MiB of %d MiB"
                            .formatted(resources.diskFreeBytes() >> 20, resources.diskTotalBytes() >> 20),
                    null);
        }
        if (resources.certificateExpiry().isBefore(Instant.now().plus(CERTIFICATE_WARNING_PERIOD))) {
            addNodeProblem(
                    id,
                    "its certificate expires at " + resources.certificateExpiry(),
                    "quorate certificate rotate " + id);
        }
    }

    private void addCriticalProblem(String description, @Nullable String command) {
        problems.add(new Problem(Severity.CRITICAL, view.name(), view.name(), null, description, command));
    }

    private void addGroupWarning(String description, @Nullable String command) {
        problems.add(new Problem(Severity.WARNING, view.name(), view.name(), null, description, command));
    }

    private void addNodeProblem(String id, String description, @Nullable String command) {
        problems.add(new Problem(Severity.WARNING, id, view.name(), id, description, command));
    }
}
