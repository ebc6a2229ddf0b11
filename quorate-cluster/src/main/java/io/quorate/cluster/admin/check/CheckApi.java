package io.quorate.cluster.admin.check;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The primary's endpoints for a consistency check. The caller holds the position, so a pass survives failovers. */
public final class CheckApi {
    /** Returns the start of every index, the primary keys first. */
    public static final Endpoint<Empty, Plan> PLAN = Endpoint.ofQuery("check/plan", Empty.class, Plan.class);

    /** Compares key ranges at one log index, and quarantines the nodes that differ. Repeating it is harmless. */
    public static final Endpoint<StepRequest, StepResult> STEP =
            Endpoint.ofQuery("check/step", StepRequest.class, StepResult.class);

    /** On any node: reads every table file, and quarantines the node if one is corrupt. */
    public static final Endpoint<Empty, Empty> VERIFY_FILES =
            Endpoint.ofCommand("check/verify-files", Empty.class, Empty.class);

    /** Like {@link #VERIFY_FILES} for the source of a repair, and is refused if a file is corrupt. */
    public static final Endpoint<Empty, Empty> VERIFY_SOURCE =
            Endpoint.ofCommand("check/verify-source", Empty.class, Empty.class);

    /** Makes the group repair every node whose data differs from that of one node. */
    public static final Endpoint<RepairRequest, Empty> REPAIR =
            Endpoint.ofCommand("check/repair", RepairRequest.class, Empty.class);

    private CheckApi() {}

    public record RepairRequest(String source) {}

    public record Plan(List<ScanPosition> positions) {}

    /**
     * The next keyspaces of a pass. Below group version 4, the primary ignores {@code auditId} and {@code suspects}.
     *
     * @param exhaustive whether every row is compared with its index entries, or a sample
     * @param auditId unless 0, the nodes compare all rows by the sums of hashes that they keep under this id
     * @param suspects without an audit, the only entries of its keyspaces that need a lookup
     */
    public record StepRequest(
            List<ScanPosition> positions,
            boolean exhaustive,
            long auditId,
            @Nullable Suspects suspects) {
        public StepRequest(List<ScanPosition> positions, boolean exhaustive) {
            this(positions, exhaustive, 0, null);
        }
    }

    /** The hash buckets in which the rows and the index entries of the table with {@code keyspaceIds} disagree. */
    public record Suspects(Set<Long> keyspaceIds, Set<Integer> buckets) {}

    public record NodeAudit(String node, Suspects suspects) {}

    /**
     * What a step has left to the audits.
     *
     * @param deferredKeyspaceIds those with a range that was read without lookups
     * @param openMismatchKeyspaceIds those with an earlier {@code INDEX_MISMATCH} that only lookups can repeat or end
     * @param audits those that the step has completed
     */
    public record AuditProgress(
            Set<Long> deferredKeyspaceIds, Set<Long> openMismatchKeyspaceIds, List<NodeAudit> audits) {}

    /**
     * The outcome of a step.
     *
     * @param remaining the positions of the keyspaces that the step did not finish
     * @param ranges the ranges that were compared
     * @param keyspaceSkipped whether a requested keyspace no longer exists, and the step did not follow its table
     * @param auditProgress null from a primary of release 0.2.0
     */
    public record StepResult(
            long logIndex,
            List<ScanPosition> remaining,
            List<RangeResult> ranges,
            boolean keyspaceSkipped,
            @Nullable AuditProgress auditProgress) {
        public StepResult(
                long logIndex, List<ScanPosition> remaining, List<RangeResult> ranges, boolean keyspaceSkipped) {
            this(logIndex, remaining, ranges, keyspaceSkipped, null);
        }
    }

    /**
     * The comparison of one key range.
     *
     * @param comparedNodes the nodes that read the range
     * @param confirmedNodes those whose entries equal a majority's
     */
    public record RangeResult(
            long entryCount, Set<String> comparedNodes, Set<String> confirmedNodes, List<Finding> findings) {
        public boolean hasVerdictFor(String node) {
            return (comparedNodes.contains(node) && !confirmedNodes.isEmpty())
                    || findings.stream().anyMatch(finding -> finding.nodes().contains(node));
        }
    }
}
