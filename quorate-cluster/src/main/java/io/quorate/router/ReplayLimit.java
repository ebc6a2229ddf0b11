package io.quorate.router;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides when a request is no longer run, because it may be what makes its nodes fail. A request that only waits, such
 * as an ALTER TABLE, outlasts any number of failovers from which the group recovers. One that was computing when
 * a node died does not get to a third node while two are down. Not thread-safe.
 */
final class ReplayLimit {
    /** Leaves a group of five its majority. */
    private static final int MAX_FAILED_NODES_AT_HIGH_MEMORY_USAGE = 2;

    private static final int MAX_UNREACHABLE_NODES_AFTER_COMPUTATION = 2;
    private static final int MAX_UNREACHABLE_NODES = 3;

    /** An attempt that ended without an answer. A node that froze, or only lost its role, has not disconnected. */
    private record LostAttempt(String nodeId, boolean disconnected, boolean highMemoryUsage) {}

    private final Set<LostAttempt> lostAttempts = new HashSet<>();

    /** The nodes whose last attempt ended while they said that it was computing. */
    private final Set<String> computingNodeIds = new HashSet<>();

    private boolean exceeded;

    void recordLostAttempt(String nodeId, boolean disconnected, boolean highMemoryUsage) {
        lostAttempts.add(new LostAttempt(nodeId, disconnected, highMemoryUsage));
        computingNodeIds.remove(nodeId);
    }

    /** Adds to the last lost attempt on {@code nodeId} that it was computing. */
    void recordComputation(String nodeId) {
        computingNodeIds.add(nodeId);
    }

    /** Returns whether the limit is exceeded now, or was at an earlier call. */
    boolean isExceeded(Predicate<String> isReachable) {
        recordReachability(isReachable);
        boolean diedWhileComputing = lostAttempts.stream()
                .anyMatch(attempt -> attempt.disconnected()
                        && computingNodeIds.contains(attempt.nodeId())
                        && !isReachable.test(attempt.nodeId()));
        exceeded |= diedWhileComputing
                && countNodes(attempt -> !isReachable.test(attempt.nodeId()))
                        >= MAX_UNREACHABLE_NODES_AFTER_COMPUTATION;
        return exceeded;
    }

    /** Applies only the limits for which a node whose connection was reset may count as unreachable. */
    void recordReachability(Predicate<String> isReachable) {
        Predicate<LostAttempt> isUnreachable = attempt -> !isReachable.test(attempt.nodeId());
        exceeded |= countNodes(isUnreachable) >= MAX_UNREACHABLE_NODES
                || countNodes(isUnreachable.or(LostAttempt::disconnected).and(LostAttempt::highMemoryUsage))
                        >= MAX_FAILED_NODES_AT_HIGH_MEMORY_USAGE;
    }

    private long countNodes(Predicate<LostAttempt> filter) {
        return lostAttempts.stream()
                .filter(filter)
                .map(LostAttempt::nodeId)
                .distinct()
                .count();
    }
}
