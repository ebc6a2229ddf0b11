package io.quorate.cluster.admin;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import java.util.Set;
import java.util.stream.Collectors;

/** The members that a node reports in {@code epoch}. Non-voters count, because routers cannot distinguish them. */
public record ReportedMembership(long epoch, Set<String> memberIds) {
    static ReportedMembership fromStatus(NodeStatus status) {
        return new ReportedMembership(
                status.epoch(), status.members().stream().map(GroupMember::id).collect(Collectors.toSet()));
    }

    /**
     * Returns whether this group, which must be serving, was rebuilt after a recovery or restore, while {@code other} is
     * a later one whose sole member does not belong to it. The later one then counts as abandoned.
     */
    public boolean outranksLaterRecovery(ReportedMembership other) {
        long epochRange = computeEpochRange(epoch);
        return epochRange > 0
                && epochRange < computeEpochRange(other.epoch)
                && memberIds.size() > 1
                && other.memberIds.size() == 1
                && !memberIds.containsAll(other.memberIds);
    }
}
