package io.quorate.node.check;

import static io.quorate.node.check.ExternalOpenGuard.selectNodes;
import static java.util.Objects.requireNonNull;

import io.quorate.base.Deadline;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.replication.Member;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.check.RangeDigest;
import io.quorate.store.check.RangeQuery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** On the primary: compares ranges in the views that the nodes keep for one check entry. */
final class CheckStep {
    /** No range starts later than this after the first one ended, which bounds the age of the views. */
    private static final Duration DURATION = Duration.ofMillis(100);

    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    private final PeerService<DigestServer.Request, DigestServer.Response> service;
    private final ExternalOpenGuard externalOpenGuard;
    private final long viewId;
    private final long logIndex;
    private final Set<String> members;
    private final Set<String> voters;
    private final Set<String> respondingNodes;
    private final List<String> corruptNodes = new ArrayList<>();
    private final List<CheckApi.RangeResult> ranges = new ArrayList<>();
    private final CheckState state;
    private final Set<String> requiredNodes;
    private final StepAudit audit;
    private final StepPacing pacing;
    private OpenFindings openFindings;
    private boolean isInterrupted;

    /** The step ends before a range that gives no verdict for one of {@code requiredNodes}. */
    CheckStep(
            CheckContext context,
            DigestServer server,
            ExternalOpenGuard externalOpenGuard,
            long viewId,
            long logIndex,
            CheckState state,
            Set<String> requiredNodes,
            StepAudit audit,
            StepPacing pacing) {
        service = server.getService();
        this.externalOpenGuard = externalOpenGuard;
        this.viewId = viewId;
        this.logIndex = logIndex;
        this.state = state;
        this.requiredNodes = requiredNodes;
        this.audit = audit;
        this.pacing = pacing;
        openFindings = state.openFindings();
        members = context.listMembers(_ -> true);
        voters = context.listMembers(Member::voter);
        respondingNodes = new TreeSet<>(members);
    }

    OpenFindings getOpenFindings() {
        return openFindings;
    }

    /** {@code catalog} is that of the entry's index. No request waits for {@code unreachableNodes}. */
    CheckApi.StepResult compareRanges(
            CheckApi.StepRequest request, RewritePolicy policy, Catalog catalog, Set<String> unreachableNodes) {
        respondingNodes.removeAll(unreachableNodes);
        Map<Long, CheckedIndex> indexes = CheckedIndex.listIndexes(catalog);
        openFindings = openFindings.removeFindings(finding -> Collections.disjoint(finding.nodes(), members));
        Queue<ScanPosition> positions = new ArrayDeque<>(
                policy == RewritePolicy.SKIP
                        ? request.positions()
                        : CheckedIndex.replaceDeletedKeyspaces(request.positions(), indexes));
        boolean keyspaceSkipped = positions.removeIf(position -> !indexes.containsKey(position.keyspaceId()));
        Deadline deadline = null;
        while (!isInterrupted
                && !positions.isEmpty()
                && (deadline == null || (!deadline.isExpired() && pacing.tryWaitInStep()))) {
            ScanPosition position = positions.remove();
            advancePosition(position, requireNonNull(indexes.get(position.keyspaceId())))
                    .ifPresent(positions::add);
            deadline = Objects.requireNonNullElse(deadline, Deadline.after(DURATION));
        }
        return new CheckApi.StepResult(logIndex, List.copyOf(positions), ranges, keyspaceSkipped, audit.getProgress());
    }

    /** Returns the reason for each node to quarantine. An exempt node leaves the group without an agreeing majority. */
    Map<String, String> decideQuarantines(Supplier<Map<String, Boolean>> damageFetcher) {
        List<Finding> findings = ranges.stream()
                .flatMap(range -> range.findings().stream())
                .filter(finding -> finding.kind() == Finding.Kind.DIFFERS || finding.kind() == Finding.Kind.EXTRA_ROWS)
                .toList();
        if (findings.isEmpty()) {
            return Map.of();
        }
        QuarantineDecision decision = QuarantineDecision.chooseNodes(findings, voters, damageFetcher.get(), state);
        for (Finding finding : decision.exemptFindings()) {
            openFindings = openFindings.addFinding(new Finding(
                    Finding.Kind.NO_MAJORITY,
                    List.copyOf(members),
                    finding.keyspaceId(),
                    finding.tableId(),
                    finding.table(),
                    finding.index(),
                    logIndex));
        }
        return decision.reasons();
    }

    /** Closes the nodes' views, and quarantines the nodes in {@code differences}. Returns whether all of them are idle. */
    boolean finishStep(Map<String, String> differences) {
        respondingNodes.addAll(differences.keySet());
        Map<String, DigestServer.Response> responses = service.callNodes(
                respondingNodes,
                new DigestServer.Request(viewId, logIndex, null, differences, false),
                RESPONSE_TIMEOUT);
        return !responses.isEmpty() && responses.values().stream().allMatch(DigestServer.Response::idle);
    }

    private Optional<ScanPosition> advancePosition(ScanPosition position, CheckedIndex index) {
        RangeQuery query = audit.createQuery(position, index, openFindings);
        SortedMap<String, RangeDigest> digests = fetchDigests(query);
        String nextKey = findLowestNextKey(digests);
        if (digests.values().stream().distinct().count() > 1) {
            // Scans of different data stop at different keys. Every node can read up to the lowest of them.
            nextKey = findLowestNextKey(fetchDigests(query.withDetails(null)));
            digests = fetchDigests(query.withDetails(nextKey));
        }
        CheckApi.RangeResult range = evaluateRange(index, digests);
        isInterrupted = !requiredNodes.stream().allMatch(range::hasVerdictFor);
        if (isInterrupted) {
            return Optional.of(position);
        }
        ranges.add(range);
        Set<String> missedNodes = new TreeSet<>(members);
        missedNodes.removeAll(range.confirmedNodes().isEmpty() ? Set.of() : digests.keySet());
        missedNodes.addAll(position.missedNodes());
        ScanPosition next = position.advanceTo(Objects.requireNonNullElse(nextKey, ""), missedNodes);
        if (nextKey != null) {
            return Optional.of(next);
        }
        openFindings = audit.removeResolved(openFindings, next, index);
        return Optional.empty();
    }

    /** Removes from {@code digests} the nodes that fail to report the origin of their tables. */
    private RangeVerdict computeVerdict(CheckedIndex index, Map<String, RangeDigest> digests) {
        String reference = RangeVerdict.selectReference(digests, state.getReferenceNode(), corruptNodes);
        // A program or a snapshot may have given a majority the same damage.
        Map<String, ExternalOpenGuard.Response> origins = Map.of();
        if (reference == null && !RangeVerdict.isUnanimous(digests)) {
            origins = externalOpenGuard.fetchOrigins(digests.keySet());
            digests.keySet().retainAll(origins.keySet());
        }
        Set<String> openedNodes = selectNodes(origins, ExternalOpenGuard.Response::uncompared);
        // A majority that has formed since a NO_MAJORITY finding may consist of snapshots of the damaged copy. That
        // finding does not name the nodes that were absent.
        Predicate<String> isDisputed =
                node -> openedNodes.contains(node) && openFindings.hasNoMajority(index.keyspaceId());
        return RangeVerdict.compareDigests(
                        digests, voters, openedNodes, reference, state.getPendingNodes(), index.isPrimaryKey())
                .requireConfirmation(isDisputed, digests, state.getPendingNodes())
                .requireIndependentMajority(
                        voters,
                        selectNodes(origins, ExternalOpenGuard.Response::unconfirmedCopy),
                        selectNodes(origins, ExternalOpenGuard.Response::damaged),
                        digests,
                        state.getPendingNodes());
    }

    private CheckApi.RangeResult evaluateRange(CheckedIndex index, SortedMap<String, RangeDigest> digests) {
        RangeVerdict verdict = computeVerdict(index, digests);
        Map<Finding.Kind, List<String>> nodesByKind = new TreeMap<>(verdict.inconsistentNodes());
        if (!corruptNodes.isEmpty()) {
            nodesByKind.put(Finding.Kind.CORRUPT, List.copyOf(corruptNodes));
            corruptNodes.clear();
        }
        List<Finding> findings = nodesByKind.entrySet().stream()
                .map(entry -> new Finding(
                        entry.getKey(),
                        entry.getValue(),
                        index.keyspaceId(),
                        index.tableId(),
                        index.tableName(),
                        index.indexName(),
                        logIndex))
                .toList();
        for (Finding finding : findings) {
            openFindings = openFindings.addFinding(finding);
        }
        long entryCount = index.equals(CheckedIndex.METADATA)
                ? 0
                : digests.values().stream()
                        .mapToLong(digest -> digest.entries().entryCount())
                        .max()
                        .orElse(0);
        return new CheckApi.RangeResult(entryCount, digests.keySet(), verdict.confirmedNodes(), findings);
    }

    private SortedMap<String, RangeDigest> fetchDigests(RangeQuery query) {
        SortedMap<String, RangeDigest> digests = new TreeMap<>();
        service.callNodes(
                        respondingNodes,
                        new DigestServer.Request(viewId, logIndex, query, Map.of(), pacing.isEnabled()),
                        RESPONSE_TIMEOUT)
                .forEach((node, response) -> {
                    pacing.recordDelay(response.delayNanos());
                    if (response.audit() != null) {
                        audit.recordAudit(node, response.audit());
                    }
                    if (response.digest() != null) {
                        digests.put(node, response.digest());
                    } else if (response.corrupt()) {
                        corruptNodes.add(node);
                    }
                });
        respondingNodes.retainAll(digests.keySet());
        return digests;
    }

    private static @Nullable String findLowestNextKey(Map<String, RangeDigest> digests) {
        return digests.values().stream()
                .map(RangeDigest::nextKey)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
    }
}
