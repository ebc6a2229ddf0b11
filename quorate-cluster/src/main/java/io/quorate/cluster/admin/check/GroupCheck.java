package io.quorate.cluster.admin.check;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one whole pass through the admin API of whichever node is the primary. */
public final class GroupCheck {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PRIMARY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    /** A table whose audits all end without a result is compared by lookups. */
    private static final int MAX_AUDIT_COUNT = 3;

    private final ClusterClient client;
    private final GroupConfig group;
    private final Deadline deadline;
    private final Consumer<String> progressListener;
    private final Map<String, Long> comparedCounts = new TreeMap<>();
    private final Map<String, Long> confirmedCounts = new HashMap<>();
    private final Set<String> expectedNodes = new HashSet<>();
    private final List<Finding> findings = new ArrayList<>();
    private final AuditTracker audits = new AuditTracker();
    /** Includes the keyspaces that replaced those of a plan, which the next plan lists again. */
    private final Set<Long> scannedKeyspaceIds = new HashSet<>();

    private Deadline nextProgress = Deadline.after(PROGRESS_INTERVAL);
    private @Nullable Address primary;
    private long logIndex;
    private long rangeCount;
    private long entryCount;
    private boolean isRescanning;

    public GroupCheck(ClusterClient client, GroupConfig group, Deadline deadline, Consumer<String> progressListener) {
        this.client = client;
        this.group = group;
        this.deadline = deadline;
        this.progressListener = progressListener;
    }

    /** {@code exhaustive} is that of {@link CheckApi.StepRequest}. */
    public CheckReport runPass(boolean exhaustive) {
        long auditId = exhaustive ? createAuditId() : 0;
        boolean hasScannedPlans = PlanSequence.scanKeyspaces(
                this::fetchPlan,
                positions -> scanPositions(
                        positions.stream()
                                .filter(position -> !scannedKeyspaceIds.contains(position.keyspaceId()))
                                .toList(),
                        next -> new CheckApi.StepRequest(next, exhaustive, auditId, null)));
        boolean hasScannedAll = rescanTables() && hasScannedPlans;
        List<CheckReport.NodeResult> nodes = comparedCounts.keySet().stream()
                .map(id -> describeNode(id, hasScannedAll))
                .toList();
        boolean complete = nodes.stream().allMatch(node -> node.result() == CheckReport.Result.CONSISTENT);
        return new CheckReport(
                group.name(),
                classifyResult(!findings.isEmpty(), complete),
                logIndex,
                rangeCount,
                entryCount,
                nodes,
                findings);
    }

    private static long createAuditId() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    }

    private CheckApi.Plan fetchPlan() {
        return callPrimary(CheckApi.PLAN, Empty.INSTANCE);
    }

    /** Locates what the audits have detected, and repeats those without a result. Returns like {@link #scanPositions}. */
    private boolean rescanTables() {
        isRescanning = true;
        boolean hasScannedAll = true;
        for (int auditCount = 1; audits.hasDeferredWork(); auditCount++) {
            for (AuditTracker.Rescan rescan : audits.takeRescans(fetchPlan(), findings)) {
                long auditId = rescan.suspects() == null && auditCount < MAX_AUDIT_COUNT ? createAuditId() : 0;
                hasScannedAll &= scanPositions(
                        rescan.positions(), next -> new CheckApi.StepRequest(next, true, auditId, rescan.suspects()));
            }
        }
        return hasScannedAll;
    }

    /** Returns whether no step can have skipped a keyspace. */
    private boolean scanPositions(
            List<ScanPosition> positions, Function<List<ScanPosition>, CheckApi.StepRequest> requestFactory) {
        boolean hasScannedAll = true;
        CheckPass pass = new CheckPass(positions);
        while (!pass.isFinished()) {
            CheckApi.StepResult step = runStep(requestFactory.apply(pass.listNextPositions()));
            logIndex = step.logIndex();
            step.ranges().forEach(this::recordRange);
            step.remaining().forEach(position -> scannedKeyspaceIds.add(position.keyspaceId()));
            pass = pass.advancePositions(step.remaining());
            hasScannedAll &= !step.keyspaceSkipped();
            reportProgress(pass);
        }
        return hasScannedAll;
    }

    /** Repeats a step for a while if it misses a node that is complete so far, as happens around a failover. */
    private CheckApi.StepResult runStep(CheckApi.StepRequest request) {
        Deadline retryDeadline = Deadline.after(NODE_TIMEOUT);
        while (true) {
            CheckApi.StepResult step = callPrimary(CheckApi.STEP, request);
            step.ranges().forEach(range -> range.findings().forEach(this::recordFinding));
            if (step.auditProgress() != null) {
                audits.recordProgress(step.auditProgress());
            }
            if (retryDeadline.isExpired()
                    || step.ranges().stream()
                            .allMatch(range -> range.comparedNodes().containsAll(expectedNodes))) {
                return step;
            }
            retryDeadline.sleepAtMost(RETRY_INTERVAL);
        }
    }

    private void recordFinding(Finding finding) {
        finding.nodes().forEach(expectedNodes::remove);
        if (findings.stream().noneMatch(finding::isSameCondition)) {
            findings.add(finding);
        }
    }

    private void reportProgress(CheckPass pass) {
        if (nextProgress.isExpired()) {
            nextProgress = Deadline.after(PROGRESS_INTERVAL);
            progressListener.accept("%s group=%s entries=%d unfinished_indexes=%d findings=%d"
                    .formatted(
                            isRescanning ? "rescanning" : "checking",
                            group.name(),
                            entryCount,
                            pass.positions().size(),
                            findings.size()));
        }
    }

    private void recordRange(CheckApi.RangeResult range) {
        rangeCount++;
        expectedNodes.retainAll(range.comparedNodes());
        entryCount += isRescanning ? 0 : range.entryCount();
        range.comparedNodes().forEach(node -> comparedCounts.merge(node, 1L, Long::sum));
        range.confirmedNodes().forEach(node -> confirmedCounts.merge(node, 1L, Long::sum));
    }

    private CheckReport.NodeResult describeNode(String id, boolean hasScannedAll) {
        long confirmedCount = confirmedCounts.getOrDefault(id, 0L);
        boolean hasFinding =
                findings.stream().anyMatch(finding -> finding.nodes().contains(id));
        return new CheckReport.NodeResult(
                id,
                classifyResult(hasFinding, hasScannedAll && confirmedCount == rangeCount),
                comparedCounts.getOrDefault(id, 0L),
                confirmedCount);
    }

    private static CheckReport.Result classifyResult(boolean hasFinding, boolean complete) {
        if (hasFinding) {
            return CheckReport.Result.INCONSISTENT;
        }
        return complete ? CheckReport.Result.CONSISTENT : CheckReport.Result.INCOMPLETE;
    }

    private <Q, R> R callPrimary(Endpoint<Q, R> endpoint, Q request) {
        Deadline retryDeadline = null;
        while (!deadline.isExpired()) {
            try {
                return client.getAdminClient()
                        .call(findPrimary(), endpoint, request, deadline.limitTimeout(REQUEST_TIMEOUT));
            } catch (OperationException e) {
                primary = null;
                retryDeadline = Objects.requireNonNullElse(retryDeadline, Deadline.after(PRIMARY_TIMEOUT));
                boolean retryable = e.getKind() == OperationException.Kind.NOT_PRIMARY
                        || e.getKind() == OperationException.Kind.UNREACHABLE;
                if (!retryable || retryDeadline.isExpired() || (deadline.isExpired() && rangeCount == 0)) {
                    throw e;
                }
                retryDeadline.sleepAtMost(RETRY_INTERVAL);
            }
        }
        throw new OperationException(
                findings.isEmpty() ? OperationException.Kind.OUTCOME_UNKNOWN : OperationException.Kind.FAILED,
                "the check of group %s did not finish within --timeout: entries=%d, findings=%s"
                        .formatted(
                                group.name(),
                                entryCount,
                                findings.stream()
                                        .map(Finding::formatDescription)
                                        .toList()));
    }

    private Address findPrimary() {
        if (primary == null) {
            GroupView view = client.readGroup(group);
            view.nodes().forEach(node -> comparedCounts.putIfAbsent(node.id(), 0L));
            if (rangeCount == 0) {
                expectedNodes.clear();
                view.listStatuses().forEach(status -> expectedNodes.add(status.id()));
            }
            primary = view.findPrimary()
                    .orElseThrow(() -> new OperationException(
                            OperationException.Kind.NOT_PRIMARY,
                            "cannot check group %s, which has no primary: %s"
                                    .formatted(group.name(), view.describeNodes())))
                    .httpAddress();
        }
        return primary;
    }
}
