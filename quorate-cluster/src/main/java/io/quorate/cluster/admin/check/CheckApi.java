package io.quorate.cluster.admin.check;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.util.List;
import java.util.Set;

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

    /** With {@code exhaustive}, every row is compared with its index entries; otherwise a sample is. */
    public record StepRequest(List<ScanPosition> positions, boolean exhaustive) {}

    /**
     * The outcome of a step.
     *
     * @param remaining the positions of the keyspaces that the step did not finish
     * @param ranges the ranges that were compared
     * @param keyspaceSkipped whether a requested keyspace no longer exists, and the step did not follow its table
     */
    public record StepResult(
            long logIndex, List<ScanPosition> remaining, List<RangeResult> ranges, boolean keyspaceSkipped) {}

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
