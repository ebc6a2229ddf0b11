package io.quorate.cluster.admin.check;

import java.util.List;

/** The result of {@code quorate group check}. {@code logIndex} is that of the last comparison. */
public record CheckReport(
        String group,
        Result result,
        long logIndex,
        long rangeCount,
        long entryCount,
        List<NodeResult> nodes,
        List<Finding> findings) {
    public enum Result {
        CONSISTENT,
        INCONSISTENT,
        /** No difference was found, but not everything was compared. */
        INCOMPLETE
    }

    /** {@code confirmedRangeCount} counts the ranges in which the node agrees with a majority. */
    public record NodeResult(String id, Result result, long comparedRangeCount, long confirmedRangeCount) {}

    /** Returns whether the whole data of {@code nodeId} agrees with a majority and with its indexes. */
    public boolean isConfirmed(String nodeId) {
        return nodes.stream().anyMatch(node -> node.id().equals(nodeId) && node.result() == Result.CONSISTENT);
    }
}
