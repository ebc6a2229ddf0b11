package io.quorate.node.backup;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.cluster.admin.check.GroupCheck;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a node that has every acknowledged write and whose data a majority confirms. */
final class SourceSelector {
    /** Outlasts a failover. */
    private static final Duration PRIMARY_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RECHECK_COUNT = 3;

    private final ClusterClient client;
    private final BackupRequest request;

    SourceSelector(ClusterClient client, BackupRequest request) {
        this.client = client;
        this.request = request;
    }

    /**
     * Returns an index that covers every write that was acknowledged before {@code view} was read. A deposed primary's
     * does not, so a majority must show that no later epoch had begun.
     */
    static OptionalLong findAcknowledgedIndex(GroupView view) {
        return view.findPrimaryStatus().stream()
                .filter(primary -> view.listVoterStatuses(NodeStatus.Trust.VERIFIED).stream()
                                .filter(status -> status.epoch() == primary.epoch()
                                        && Objects.equals(status.groupId(), primary.groupId()))
                                .count()
                        >= view.getMajoritySize())
                .mapToLong(NodeStatus::commitIndex)
                .findFirst();
    }

    /** {@code resumedId} is the source of a partial copy. Among equal replicas, those in {@code failedIds} come last. */
    BackupSource selectSource(@Nullable String resumedId, Set<String> excludedIds, Set<String> failedIds) {
        Instant selectionTime = Instant.now();
        OptionalLong acknowledgedIndex = waitForAcknowledgedIndex();
        CheckReport report = acknowledgedIndex.isPresent() ? runCheck() : null;
        Predicate<NodeStatus> isConfirmed = status -> report != null && report.isConfirmed(status.id());
        GroupView view = client.readGroup(request.group());
        NodeStatus source = view.listStatuses().stream()
                .filter(status -> request.sourceId() == null || status.id().equals(request.sourceId()))
                .filter(status -> status.state() != NodeStatus.State.EMPTY && !excludedIds.contains(status.id()))
                .max(Comparator.comparing(isConfirmed::test)
                        .thenComparing(status -> status.id().equals(resumedId))
                        .thenComparing(status -> status.state() == NodeStatus.State.STREAMING)
                        .thenComparing(status -> !failedIds.contains(status.id()))
                        .thenComparingLong(NodeStatus::appliedIndex))
                .orElseThrow(() -> OperationException.ofRefusal("cannot back up group %s from %s: %s"
                        .formatted(
                                view.name(),
                                Objects.requireNonNullElse(request.sourceId(), "any node"),
                                view.describeNodes())));
        if (report != null && !isConfirmed.test(source)) {
            reportUnconfirmed("the consistency check did not confirm the data of "
                    + Objects.requireNonNullElse(request.sourceId(), "any node"));
        }
        return new BackupSource(
                view.findNode(source.id()).orElseThrow().member(),
                acknowledgedIndex.orElse(1),
                selectionTime,
                isConfirmed.test(source));
    }

    /** Checks {@code source} again, for a difference that arose between the first check and the checkpoint. */
    CheckReport.Result recheckSource(BackupSource source) {
        String id = source.member().id();
        try {
            for (int attempt = 0; attempt < MAX_RECHECK_COUNT; attempt++) {
                // A check does not wait for a node that is down at its start.
                Deadline.after(request.deadline().limitTimeout(RESTART_TIMEOUT))
                        .waitUntil(
                                () -> client.getAdminClient()
                                        .findStatus(source.member().httpAddress(), ClusterClient.STATUS_TIMEOUT)
                                        .isPresent(),
                                POLL_INTERVAL);
                CheckReport report = runCheck();
                if (report.findings().stream()
                        .anyMatch(finding -> finding.nodes().contains(id))) {
                    return CheckReport.Result.INCONSISTENT;
                }
                if (report.isConfirmed(id)) {
                    return wasQuarantined(source) ? CheckReport.Result.INCONSISTENT : CheckReport.Result.CONSISTENT;
                }
            }
        } catch (OperationException e) {
            request.diagnostics().accept("warning: " + OperationException.describeCause(e));
        }
        return CheckReport.Result.INCOMPLETE;
    }

    /** Another check may have found a difference that the copy has, and the repair has since removed it from {@code source}. */
    private boolean wasQuarantined(BackupSource source) {
        return client
                .getAdminClient()
                .call(source.member().httpAddress(), NodeApi.EVENTS, Empty.INSTANCE, RESTART_TIMEOUT)
                .events()
                .stream()
                .anyMatch(event -> event.type() == GroupEvent.Type.QUARANTINE
                        && event.subject().equals(source.member().id())
                        && event.logIndex() > source.minimumIndex()
                        && !event.cause().equals(GroupEvent.CORRUPT_FILE_CAUSE));
    }

    private OptionalLong waitForAcknowledgedIndex() {
        Deadline deadline = Deadline.after(request.deadline().limitTimeout(PRIMARY_TIMEOUT));
        GroupView view = client.readGroup(request.group());
        while (findAcknowledgedIndex(view).isEmpty() && view.hasReachableMajority() && !deadline.isExpired()) {
            deadline.sleepAtMost(POLL_INTERVAL);
            view = client.readGroup(request.group());
        }
        OptionalLong index = findAcknowledgedIndex(view);
        if (index.isEmpty()) {
            reportUnconfirmed("there is no primary with a majority, so the backup could lack acknowledged writes: "
                    + view.describeNodes());
        }
        return index;
    }

    private CheckReport runCheck() {
        CheckReport report =
                new GroupCheck(client, request.group(), request.deadline(), request.diagnostics()).runPass(false);
        report.findings().forEach(finding -> request.diagnostics().accept("warning: " + finding.formatDescription()));
        return report;
    }

    /** Refuses the backup, or warns if the request allows it. */
    void reportUnconfirmed(String reason) {
        if (!request.allowUnconfirmed()) {
            throw OperationException.ofRefusal(
                    "cannot back up group %s: %s; to copy the data as it is, pass --allow-unconfirmed"
                            .formatted(request.group().name(), reason));
        }
        request.diagnostics().accept("warning: " + reason);
    }
}
