package io.quorate.node.backup;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.cluster.admin.check.GroupCheck;
import io.quorate.store.GroupVersion;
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
    /** The entries after which a check before the copy stops, from group version 4. */
    private long maxSelectionEntryCount;

    SourceSelector(ClusterClient client, BackupRequest request, long maxSelectionEntryCount) {
        this.maxSelectionEntryCount = maxSelectionEntryCount;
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
        long entryLimit = hasVersion4() ? maxSelectionEntryCount : Long.MAX_VALUE;
        CheckReport report = acknowledgedIndex.isPresent() ? runCheck(entryLimit) : null;
        boolean isPartial = report != null && report.entryCount() >= entryLimit;
        Predicate<NodeStatus> isConfirmed = status ->
                report != null && (isPartial ? report.isConfirmedSoFar(status.id()) : report.isConfirmed(status.id()));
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
        GroupMember member = view.findNode(source.id()).orElseThrow().member();
        String generationId = null;
        if (isPartial && isConfirmed.test(source)) {
            try {
                generationId = fetchGenerationId(member);
            } catch (OperationException e) {
                request.diagnostics().accept("warning: " + OperationException.describeCause(e));
                maxSelectionEntryCount = Long.MAX_VALUE;
                return selectSource(resumedId, excludedIds, failedIds);
            }
        }
        return new BackupSource(
                member, acknowledgedIndex.orElse(1), selectionTime, isConfirmed.test(source), generationId);
    }

    /** Checks all of {@code source} after its checkpoint. After a fault, the next selection compares all data first. */
    CheckReport.Result recheckSource(BackupSource source) {
        CheckReport.Result result = compareSource(source);
        if (result == CheckReport.Result.INCONSISTENT) {
            maxSelectionEntryCount = Long.MAX_VALUE;
        }
        return result;
    }

    private CheckReport.Result compareSource(BackupSource source) {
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
                CheckReport report = runCheck(Long.MAX_VALUE);
                if (report.findings().stream()
                        .anyMatch(finding -> finding.nodes().contains(id))) {
                    return CheckReport.Result.INCONSISTENT;
                }
                if (report.isConfirmed(id)) {
                    return hasSameTables(source) ? CheckReport.Result.CONSISTENT : CheckReport.Result.INCONSISTENT;
                }
            }
        } catch (OperationException e) {
            request.diagnostics().accept("warning: " + OperationException.describeCause(e));
        }
        return CheckReport.Result.INCOMPLETE;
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

    /** A repair would hide damage that the copy has, and that a partial check before the copy has not reached. */
    private boolean hasSameTables(BackupSource source) {
        if (source.generationId() == null || source.generationId().equals(fetchGenerationId(source.member()))) {
            return true;
        }
        request.diagnostics()
                .accept("warning: a snapshot has replaced the tables of node %s during the backup"
                        .formatted(source.member().id()));
        return false;
    }

    private String fetchGenerationId(GroupMember member) {
        return client.getAdminClient()
                .call(member.httpAddress(), CheckApi.GENERATION, Empty.INSTANCE, RESTART_TIMEOUT)
                .id();
    }

    /** Returns false while the group has no primary. */
    private boolean hasVersion4() {
        return client.readGroup(request.group())
                .findPrimaryStatus()
                .map(NodeStatus::groupVersion)
                .filter(versions -> versions.applied() >= GroupVersion.V4.getNumber())
                .isPresent();
    }

    /** From group version 4 an exhaustive check makes no lookups, and is faster than one with a sample. */
    private CheckReport runCheck(long entryLimit) {
        CheckReport report = new GroupCheck(client, request.group(), request.deadline(), request.diagnostics())
                .runPartialPass(hasVersion4(), entryLimit);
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
