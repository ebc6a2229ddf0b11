package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GenerationChoice;
import io.quorate.mysql.relay.RelayMessage;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroupStateTest {
    private static final int MEMBER_COUNT = 5;
    private static final GenerationChoice NO_GENERATION = new GenerationChoice(null, null, null);

    private final GroupState state = new GroupState();

    /** The first letter of {@code nodeId} is its zone. */
    private Route sendReport(String nodeId, long epoch, long appliedIndex) {
        Route route = new Route(nodeId, nodeId.substring(0, 1), InetSocketAddress.createUnresolved(nodeId, 1), epoch);
        state.recordReport(route, new RelayMessage.NodeState(epoch, true, appliedIndex, 0, Map.of(), null, false));
        return route;
    }

    private RoutingTable runTicks(int tickCount, Runnable sendReports) {
        for (int tick = 0; tick < tickCount; tick++) {
            sendReports.run();
            state.advanceTick();
        }
        return state.createTable(MEMBER_COUNT, NO_GENERATION);
    }

    @Test
    void neverReturnsToPrimaryOfEarlierEpoch() {
        Route deposed = sendReport("a1", 1, 0);
        Route current = sendReport("b1", 2, 0);
        sendReport("a1", 1, 0);
        assertThat(state.findPrimary()).isEqualTo(current);
        assertThat(new RoutePolicy.Write().isRouteLost(state.createTable(MEMBER_COUNT, NO_GENERATION), deposed))
                .isTrue();

        state.removeReport("b1");
        assertThat(state.findPrimary()).isNull();
        assertThat(new RoutePolicy.Write().isRouteLost(state.createTable(MEMBER_COUNT, NO_GENERATION), current))
                .isFalse();
    }

    @Test
    void followsGroupThatReturnsFromBackup() {
        sendReport("a1", 9, 900);
        runTicks(GroupState.NO_MAJORITY_TIMEOUT_TICKS, () -> {});
        Route primary = sendReport("a1", 1, 10);
        Route replica = sendReport("b1", 0, 10);
        assertThat(state.findPrimary()).isEqualTo(primary);
        assertThat(state.createTable(MEMBER_COUNT, NO_GENERATION).replicas()).containsExactly(replica);
    }

    @Test
    void ignoresLogIndexOfReplacedGroup() {
        runTicks(GroupState.MAX_LAG_TICKS, () -> sendReport("a1", 1_000_002, 900));
        Route primary = sendReport("b1", 2_000_001, 10);
        sendReport("a1", 1_000_002, 900);
        Route replica = sendReport("c1", 0, 10);

        RoutingTable table = state.createTable(MEMBER_COUNT, NO_GENERATION);
        assertThat(table.primary()).isEqualTo(primary);
        assertThat(table.committedIndex()).isEqualTo(10);
        assertThat(table.replicas()).containsExactly(replica);
    }

    @Test
    void dropsSilentReplica() {
        Route silent = sendReport("a1", 0, 0);
        RoutingTable table = runTicks(GroupState.SILENCE_TIMEOUT_TICKS + 1, () -> sendReport("b1", 0, 0));
        assertThat(table.replicas()).extracting(Route::nodeId).containsExactly("b1");
        assertThat(new RoutePolicy.Read(1, "a").isRouteLost(table, silent)).isTrue();
    }

    @Test
    void excludesIsolatedReplicaUntilItHasStayedCurrent() {
        LongConsumer sendReports = replicaIndex -> {
            sendReport("a1", 1, 100);
            sendReport("b1", 0, replicaIndex);
        };
        assertThat(runTicks(GroupState.MAX_LAG_TICKS - 1, () -> sendReports.accept(50))
                        .replicas())
                .hasSize(1);
        RoutingTable lagging = runTicks(3, () -> sendReports.accept(50));
        assertThat(lagging.selectReadRoute(1, "b", Set.of())).isEqualTo(lagging.primary());
        assertThat(runTicks(2, () -> sendReports.accept(100)).replicas()).isEmpty();
        assertThat(runTicks(GroupState.MAX_LAG_TICKS, () -> sendReports.accept(100))
                        .replicas())
                .hasSize(1);
    }

    @Test
    void refusesWritesOnlyAfterMajorityHasStayedUnreachable() {
        Runnable sendReports = () -> List.of("a1", "b1").forEach(id -> sendReport(id, 0, 0));
        assertThat(runTicks(GroupState.NO_MAJORITY_TIMEOUT_TICKS, sendReports).refusal())
                .isNull();
        assertThat(runTicks(1, sendReports).refusal()).isEqualTo("no majority, reachable=2/5");
        sendReport("c1", 3, 0);
        assertThat(state.createTable(MEMBER_COUNT, NO_GENERATION).refusal()).isNull();
    }

    @Test
    void movesSessionsToReturnedReplicaGradually() {
        Route other = sendReport("b1", 0, 0);
        runTicks(GroupState.SILENCE_TIMEOUT_TICKS, () -> sendReport("b1", 0, 0));
        Route returned = sendReport("a1", 0, 0);
        assertThat(state.createTable(MEMBER_COUNT, NO_GENERATION).selectReadRoute(1, "a", Set.of(other)))
                .isEqualTo(returned);

        List<Long> sessionCounts = new ArrayList<>();
        for (int tickCount : List.of(0, GroupState.SLOW_START_TICKS / 2, GroupState.SLOW_START_TICKS / 2)) {
            RoutingTable table = runTicks(tickCount, () -> List.of("a1", "b1").forEach(id -> sendReport(id, 0, 0)));
            sessionCounts.add(LongStream.range(0, 1000)
                    .filter(id -> returned.equals(table.selectReadRoute(id, "a", Set.of())))
                    .count());
        }

        assertThat(sessionCounts).startsWith(0L).endsWith(1000L);
        assertThat(sessionCounts.get(1)).isBetween(200L, 300L);
    }

    @Test
    void spreadsSessionsOverOwnZoneBeforeOtherZones() {
        Set<Route> ownZone = Set.of(sendReport("a1", 0, 0), sendReport("a2", 0, 0));
        Route otherZone = sendReport("b1", 0, 0);
        RoutingTable table = state.createTable(MEMBER_COUNT, NO_GENERATION);
        Map<Route, Long> sessionCounts = LongStream.range(0, 1000)
                .mapToObj(id -> table.selectReadRoute(id, "a", Set.of()))
                .collect(Collectors.groupingBy(route -> route, Collectors.counting()));
        assertThat(sessionCounts)
                .containsOnlyKeys(ownZone)
                .allSatisfy((_, count) -> assertThat(count).isBetween(400L, 600L));
        assertThat(table.selectReadRoute(1, "a", ownZone)).isEqualTo(otherZone);
    }
}
