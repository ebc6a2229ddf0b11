package io.quorate.node.check;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.store.GroupVersion;
import io.quorate.store.check.AuditResult;
import io.quorate.store.check.RangeQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** On the primary: decides which entries of a step are looked up, and collects what it leaves to the audits. Free of I/O. */
final class StepAudit {
    private final CheckApi.StepRequest request;
    private final Set<Long> deferredKeyspaceIds = new HashSet<>();
    private final Set<Long> openMismatchKeyspaceIds = new HashSet<>();
    private final List<CheckApi.NodeAudit> audits = new ArrayList<>();

    /** Below group version 4, a node may know only lookups, and would end its ranges at other keys. */
    StepAudit(CheckApi.StepRequest request, GroupVersion version) {
        this.request = request.exhaustive() && version.isAtLeast(GroupVersion.V4)
                ? request
                : new CheckApi.StepRequest(request.positions(), request.exhaustive());
    }

    boolean isAuditing() {
        return request.auditId() != RangeQuery.NO_AUDIT;
    }

    RangeQuery createQuery(ScanPosition position, CheckedIndex index, OpenFindings openFindings) {
        CheckApi.Suspects suspects = request.suspects();
        Set<Integer> lookupBuckets = null;
        if (isAuditing()) {
            lookupBuckets = Set.of();
        } else if (suspects != null && suspects.keyspaceIds().contains(index.keyspaceId())) {
            lookupBuckets = suspects.buckets();
        }
        // A sample could miss an open finding, and says little about a small table.
        boolean looksUpAll = position.isAtFirstRange()
                || (lookupBuckets == null
                        && (request.exhaustive() || openFindings.hasIndexMismatch(index.keyspaceId())));
        if (isAuditing() && !looksUpAll && index.hasSecondaryIndexes()) {
            deferredKeyspaceIds.add(index.keyspaceId());
        }
        return new RangeQuery(
                index.tableId(),
                index.indexNumber(),
                position.startKey(),
                null,
                looksUpAll,
                false,
                request.auditId(),
                lookupBuckets);
    }

    void recordAudit(String node, AuditResult result) {
        audits.add(new CheckApi.NodeAudit(node, new CheckApi.Suspects(result.keyspaceIds(), result.suspectBuckets())));
    }

    /** Like {@link OpenFindings#removeResolved}. Only a scan with lookups can show that an index mismatch has ended. */
    OpenFindings removeResolved(OpenFindings openFindings, ScanPosition position, CheckedIndex index) {
        if (!isAuditing() || !index.hasSecondaryIndexes()) {
            return openFindings.removeResolved(position);
        }
        OpenFindings remaining = openFindings.removeResolvedDifferences(position);
        if (!remaining.equals(openFindings.removeResolved(position))) {
            openMismatchKeyspaceIds.add(index.keyspaceId());
        }
        return remaining;
    }

    CheckApi.AuditProgress getProgress() {
        return new CheckApi.AuditProgress(deferredKeyspaceIds, openMismatchKeyspaceIds, audits);
    }
}
