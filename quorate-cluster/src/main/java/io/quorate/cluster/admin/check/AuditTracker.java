package io.quorate.cluster.admin.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which tables a check must scan again, because no audit has shown that their indexes match their rows. Free of I/O. */
final class AuditTracker {
    /** A further scan of one table. {@code suspects} is null if no node has completed a usable audit. */
    record Rescan(List<ScanPosition> positions, CheckApi.@Nullable Suspects suspects) {}

    private final Set<Long> deferredKeyspaceIds = new HashSet<>();
    private final Set<Long> openMismatchKeyspaceIds = new HashSet<>();
    private final Map<Set<Long>, List<CheckApi.NodeAudit>> auditsByKeyspaces = new HashMap<>();

    void recordProgress(CheckApi.AuditProgress progress) {
        deferredKeyspaceIds.addAll(progress.deferredKeyspaceIds());
        openMismatchKeyspaceIds.addAll(progress.openMismatchKeyspaceIds());
        progress.audits()
                .forEach(audit -> auditsByKeyspaces
                        .computeIfAbsent(audit.suspects().keyspaceIds(), _ -> new ArrayList<>())
                        .add(audit));
    }

    boolean hasDeferredWork() {
        return !deferredKeyspaceIds.isEmpty() || !openMismatchKeyspaceIds.isEmpty();
    }

    /**
     * Returns the scans that the recorded steps require, and forgets those steps. One audit suffices for a table, because
     * every range in which another node differs has been examined with lookups.
     */
    List<Rescan> takeRescans(CheckApi.Plan plan, List<Finding> findings) {
        // The tables of such a node are replaced, and could make every bucket suspect.
        Set<String> damagedNodes = findings.stream()
                .filter(finding -> !finding.needsOperator())
                .flatMap(finding -> finding.nodes().stream())
                .collect(toSet());
        List<Rescan> rescans = new ArrayList<>();
        for (List<ScanPosition> positions : plan.positions().stream()
                .collect(groupingBy(ScanPosition::tableId, LinkedHashMap::new, toList()))
                .values()) {
            Set<Long> keyspaceIds =
                    positions.stream().map(ScanPosition::keyspaceId).collect(toSet());
            CheckApi.Suspects suspects = findSuspects(keyspaceIds, damagedNodes);
            boolean isClean = suspects != null && suspects.buckets().isEmpty();
            if (!Collections.disjoint(openMismatchKeyspaceIds, keyspaceIds)
                    || (!isClean && !Collections.disjoint(deferredKeyspaceIds, keyspaceIds))) {
                rescans.add(new Rescan(positions, suspects));
            }
        }
        deferredKeyspaceIds.clear();
        openMismatchKeyspaceIds.clear();
        auditsByKeyspaces.clear();
        return rescans;
    }

    private CheckApi.@Nullable Suspects findSuspects(Set<Long> keyspaceIds, Set<String> damagedNodes) {
        List<CheckApi.NodeAudit> audits = auditsByKeyspaces.getOrDefault(keyspaceIds, List.of()).stream()
                .filter(audit -> !damagedNodes.contains(audit.node()))
                .toList();
        return audits.isEmpty()
                ? null
                : new CheckApi.Suspects(
                        keyspaceIds,
                        audits.stream()
                                .flatMap(audit -> audit.suspects().buckets().stream())
                                .collect(toSet()));
    }
}
