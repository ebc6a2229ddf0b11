package io.quorate.router;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;

import io.quorate.base.Majority;
import io.quorate.cluster.admin.GenerationChoice;
import io.quorate.mysql.relay.RelayMessage.NodeState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives routing tables from the states that a group's nodes report. It does no I/O and counts time in ticks of
 * {@link NodeState#INTERVAL}, so that a pause of the router itself makes no node look silent. Not thread-safe.
 */
final class GroupState {
    static final int SILENCE_TIMEOUT_TICKS = 10;
    static final int MAX_LAG_TICKS = 10;

    /** A replica that returns has cold code and caches, so its share of the sessions grows over this period. */
    static final int SLOW_START_TICKS = 100;

    /** Covers the restart of a process. */
    static final int NO_MAJORITY_TIMEOUT_TICKS = 50;

    private static final int NO_PRIMARY_TIMEOUT_TICKS = (int) RouterSession.HOLD_TIMEOUT.dividedBy(NodeState.INTERVAL);

    /** {@code currentFromTick} keeps a replica out until it has stayed within the lag bound for a while. {@code slowStartTick} is the last tick in which it was unreachable or served no reads. */
    private record Report(Route route, NodeState state, long receivedTick, long currentFromTick, long slowStartTick) {}

    private final Map<String, Report> reports = new TreeMap<>();
    private final long[] committedIndexHistory = new long[MAX_LAG_TICKS];
    private long committedIndex;
    private long highestEpoch;

    /** The last value of {@code highestEpoch} other than 0. */
    private long lastPrimaryEpoch;

    private long tick;
    private long lastPrimaryTick;

    void recordReport(Route route, NodeState state) {
        if (isSuccessorPrimary(state)) {
            // The log indexes of the replaced group may be higher than its successor's.
            committedIndex = 0;
            Arrays.fill(committedIndexHistory, 0);
        }
        // A replica that is cut off from the primary reports no lag of its own.
        boolean lagging = state.applyLagMillis() > MAX_LAG_TICKS * NodeState.INTERVAL.toMillis()
                || state.appliedIndex() < committedIndexHistory[getHistoryIndex()];
        Report previous = reports.get(route.nodeId());
        long currentFromTick = previous == null ? tick : previous.currentFromTick();
        // A node that answers from the start of the monitoring has not been away.
        long slowStartTick =
                previous != null ? previous.slowStartTick() : tick < SILENCE_TIMEOUT_TICKS ? -SLOW_START_TICKS : tick;
        reports.put(
                route.nodeId(),
                new Report(
                        route,
                        state,
                        tick,
                        lagging ? tick + MAX_LAG_TICKS : currentFromTick,
                        state.servingReads() ? slowStartTick : tick));
        if (route.isPrimary() && computeEpochRange(route.epoch()) < computeEpochRange(highestEpoch)) {
            return;
        }
        committedIndex = Math.max(committedIndex, state.appliedIndex());
        highestEpoch = Math.max(highestEpoch, state.writableEpoch());
        if (route.isPrimary()) {
            lastPrimaryEpoch = highestEpoch;
        }
    }

    /** Returns whether {@code state} is that of a primary of a later recovery or restore than the last primary's. Only
     * this shows a new generation on nodes of release 0.2.0. */
    private boolean isSuccessorPrimary(NodeState state) {
        return computeEpochRange(state.writableEpoch()) > computeEpochRange(lastPrimaryEpoch);
    }

    boolean isRecoveredOrRestored() {
        return computeEpochRange(lastPrimaryEpoch) > 0;
    }

    void removeReport(String nodeId) {
        reports.remove(nodeId);
    }

    void advanceTick() {
        if (findPrimary() != null) {
            lastPrimaryTick = tick;
        }
        committedIndexHistory[getHistoryIndex()] = committedIndex;
        tick++;
        reports.values().removeIf(report -> tick - report.receivedTick() > SILENCE_TIMEOUT_TICKS);
        if (reports.isEmpty() && tick - lastPrimaryTick > SILENCE_TIMEOUT_TICKS) {
            // A group that was stopped entirely may return from a backup, with a lower epoch and log index.
            highestEpoch = 0;
            committedIndex = 0;
        }
    }

    long getCommittedIndex() {
        return committedIndex;
    }

    @Nullable
    Route findPrimary() {
        return reports.values().stream()
                .map(Report::route)
                .filter(route -> route.isPrimary() && route.epoch() == highestEpoch)
                .findAny()
                .orElse(null);
    }

    RoutingTable createTable(int memberCount, GenerationChoice generation) {
        List<Route> replicas = reports.values().stream()
                .filter(report -> report.state().servingReads() && report.currentFromTick() <= tick)
                .map(Report::route)
                .filter(route -> !route.isPrimary())
                .toList();
        Route primary = findPrimary();
        String refusal = primary == null ? findRefusal(memberCount) : null;
        return new RoutingTable(
                generation.groupId(),
                primary,
                replicas,
                computeSlowStartShares(),
                Set.copyOf(reports.keySet()),
                reports.values().stream()
                        .filter(report -> report.state().isBusy())
                        .map(report -> report.route().nodeId())
                        .collect(Collectors.toUnmodifiableSet()),
                committedIndex,
                refusal != null && generation.problem() != null ? generation.problem() : refusal,
                new CompletableFuture<>());
    }

    private Map<String, Double> computeSlowStartShares() {
        return reports.values().stream()
                .filter(report -> tick - report.slowStartTick() < SLOW_START_TICKS)
                .collect(Collectors.toMap(
                        report -> report.route().nodeId(),
                        report -> Math.pow((double) (tick - report.slowStartTick()) / SLOW_START_TICKS, 2)));
    }

    /** Returns the index of the oldest element of {@code committedIndexHistory}. */
    private int getHistoryIndex() {
        return (int) (tick % MAX_LAG_TICKS);
    }

    private @Nullable String findRefusal(int memberCount) {
        boolean hasMajority = Majority.isReached(reports.size(), memberCount);
        if (tick - lastPrimaryTick <= (hasMajority ? NO_PRIMARY_TIMEOUT_TICKS : NO_MAJORITY_TIMEOUT_TICKS)) {
            return null;
        }
        return "no %s, reachable=%d/%d".formatted(hasMajority ? "primary" : "majority", reports.size(), memberCount);
    }
}
