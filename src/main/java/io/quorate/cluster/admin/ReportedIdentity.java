package io.quorate.cluster.admin;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The statuses of the nodes that have one group identity. Repeated recoveries and restores can leave several identities
 * under one group name, and nodes and commands use this ranking to agree on the current one.
 */
public record ReportedIdentity(List<NodeStatus> statuses) {
    /** An earlier release counts its recoveries in the epoch range, which therefore stays far below this one. */
    private static final long MIN_CLOCK_EPOCH_RANGE = 1_000_000;

    /** Starts the cause that an earlier release records for the promotion of a recovery. */
    private static final String RECOVERY_CAUSE_PREFIX = "recovery from ";

    /** For a caller that reads no events. */
    static Optional<NodeStatus> findOutrankingPrimary(NodeStatus node, List<NodeStatus> statuses) {
        return findOutrankingPrimary(node, statuses, _ -> List.of());
    }

    /**
     * Returns a writable primary among {@code statuses} for which {@code node}, one of them, must retire. The ranking depends
     * on clocks, so no group retires for a smaller one.
     *
     * @param eventReader is called only for the nodes of a group that an earlier release recovered or restored
     */
    public static Optional<NodeStatus> findOutrankingPrimary(
            NodeStatus node, List<NodeStatus> statuses, Function<NodeStatus, List<GroupEvent>> eventReader) {
        ReportedIdentity own = selectIdentity(node, statuses);
        return streamForeignPrimaries(node, statuses)
                .filter(primary -> {
                    ReportedIdentity other = selectIdentity(primary, statuses);
                    return other.countMembers() >= own.countMembers()
                            && (other.isRecoveredAfterLastUse(own, eventReader)
                                    || (other.outranksIdentity(own)
                                            && !own.isRecoveredAfterLastUse(other, eventReader)));
                })
                .findAny();
    }

    /** Returns whether {@code node} has retired, is about to, or is one that new routers avoid. */
    static boolean isSuperseded(NodeStatus node, List<NodeStatus> statuses) {
        if (node.trust() == NodeStatus.Trust.STALE) {
            return streamForeignPrimaries(node, statuses).findAny().isPresent();
        }
        ReportedMembership membership = ReportedMembership.fromStatus(node);
        return findOutrankingPrimary(node, statuses).isPresent()
                || statuses.stream()
                        .filter(NodeStatus::isServing)
                        .anyMatch(
                                status -> ReportedMembership.fromStatus(status).outranksLaterRecovery(membership));
    }

    /** Returns whether {@code node} holds a recovery or restore that the group of {@code current} was not recovered from. */
    static boolean isOtherSuccessor(NodeStatus node, NodeStatus current, List<NodeStatus> statuses) {
        return node.getRestoreId() != null
                && !selectIdentity(node, statuses).listsNodeOf(selectIdentity(current, statuses));
    }

    private static Stream<NodeStatus> streamForeignPrimaries(NodeStatus node, List<NodeStatus> statuses) {
        return statuses.stream()
                .filter(status -> status.isWritable()
                        && status.group().equals(node.group())
                        && !Objects.equals(status.groupId(), node.groupId()));
    }

    private static ReportedIdentity selectIdentity(NodeStatus node, List<NodeStatus> statuses) {
        return new ReportedIdentity(statuses.stream()
                .filter(status -> Objects.equals(status.groupId(), node.groupId()))
                .toList());
    }

    private boolean outranksIdentity(ReportedIdentity other) {
        long rangeDifference = getEpochRange() - other.getEpochRange();
        // Earlier releases give two recoveries of one group the same range, so that neither is the later one.
        return rangeDifference > 0
                ? !other.continuesAfter(this)
                : continuesAfter(other) && (rangeDifference < 0 || !other.continuesAfter(this));
    }

    /**
     * Returns whether an earlier release recovered this group after the last use of {@code other}, whose epoch range is
     * from a clock. Only the event history has the time of such a recovery.
     */
    private boolean isRecoveredAfterLastUse(
            ReportedIdentity other, Function<NodeStatus, List<GroupEvent>> eventReader) {
        long epochRange = getEpochRange();
        return epochRange > 0
                && epochRange < MIN_CLOCK_EPOCH_RANGE
                && other.getEpochRange() >= MIN_CLOCK_EPOCH_RANGE
                && !listsNodeOf(other)
                && statuses.stream()
                        .flatMap(status -> eventReader.apply(status).stream())
                        .anyMatch(event -> event.epoch() != null
                                && computeEpochRange(event.epoch()) == epochRange
                                && event.cause().startsWith(RECOVERY_CAUSE_PREFIX)
                                && event.time().isAfter(other.getLastUseTime()));
    }

    /** Returns whether the operator has abandoned {@code later}, and continued with this recovery or restore. */
    private boolean continuesAfter(ReportedIdentity later) {
        if (getEpochRange() == 0 || listsNodeOf(later) || countMembers() < later.countMembers()) {
            return false;
        }
        if (streamUsages().findAny().isEmpty() || later.streamUsages().findAny().isEmpty()) {
            return countMembers() > later.countMembers();
        }
        if (later.findUseStart().isPresent()) {
            return countMembers() > later.countMembers()
                    && findUseStart().filter(later.getLastUseTime()::isBefore).isPresent();
        }
        return getLastUseTime().isAfter(later.getLastUseTime());
    }

    private NodeStatus getNewestStatus() {
        return statuses.stream()
                .max(Comparator.comparingLong(NodeStatus::epoch).thenComparingLong(NodeStatus::commitIndex))
                .orElseThrow();
    }

    private long getEpochRange() {
        return computeEpochRange(getNewestStatus().epoch());
    }

    private int countMembers() {
        return getNewestStatus().members().size();
    }

    private boolean listsNodeOf(ReportedIdentity other) {
        return other.statuses.stream()
                .map(NodeStatus::id)
                .anyMatch(ReportedMembership.fromStatus(getNewestStatus()).memberIds()::contains);
    }

    private Optional<Instant> findUseStart() {
        return streamUsages()
                .map(NodeStatus.Usage::startTime)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder());
    }

    private Instant getLastUseTime() {
        return streamUsages()
                .map(NodeStatus.Usage::lastUseTime)
                .filter(Objects::nonNull)
                .reduce(getNewestStatus().computeRestoreTime(), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    private Stream<NodeStatus.Usage> streamUsages() {
        return statuses.stream().map(NodeStatus::usage).filter(Objects::nonNull);
    }
}
