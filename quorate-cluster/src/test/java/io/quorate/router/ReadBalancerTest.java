package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A router in zone c, whose sessions each send 500 reads/s, and a queueing model of three replicas. */
class ReadBalancerTest {
    private static final int SESSION_READS_PER_TICK = 50;
    private static final List<Route> REPLICAS = Stream.of("a", "b", "c")
            .map(zone -> new Route(zone, zone, InetSocketAddress.createUnresolved("node", 1), 0))
            .toList();

    private final ReadBalancer balancer = new ReadBalancer();
    private final Map<String, Double> serviceMillis = new HashMap<>(Map.of("a", 0.5, "b", 0.5, "c", 0.5));
    private final Map<Integer, String> sessionNodes = new HashMap<>();
    private double roundTripMillis = 2;
    private int capacitySessionCount = 1000;
    private int sessionCount = 100;
    private int moveCount;

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            RoutingTable table = new RoutingTable(
                            null, null, REPLICAS, Map.of(), Set.of(), Set.of(), 0, null, new CompletableFuture<>())
                    .withReducedShares(balancer.getShares());
            for (int session = 0; session < sessionCount; session++) {
                String nodeId = table.selectReadRoute(session, "c", Set.of()).nodeId();
                String previous = sessionNodes.put(session, nodeId);
                moveCount += previous == null || previous.equals(nodeId) ? 0 : 1;
            }
            for (String nodeId : serviceMillis.keySet()) {
                long latencyNanos = (long) (1e6 * computeLatencyMillis(nodeId));
                for (long count = SESSION_READS_PER_TICK * countSessions(nodeId); count > 0; count--) {
                    balancer.recordRead(nodeId, latencyNanos);
                }
            }
            balancer.advanceTick(List.of("a", "b", "c"));
        }
    }

    private double computeLatencyMillis(String nodeId) {
        double idleShare = Math.max(0.005, 1 - (double) countSessions(nodeId) / capacitySessionCount);
        return serviceMillis.get(nodeId) / idleShare + (nodeId.equals("c") ? 0 : roundTripMillis);
    }

    private long countSessions(String nodeId) {
        return sessionNodes.values().stream().filter(nodeId::equals).count();
    }

    @Test
    void keepsReadsInZoneWhileItsReplicaKeepsUp() {
        runTicks(300);

        assertThat(countSessions("c")).isEqualTo(sessionCount);
        assertThat(moveCount).isZero();
    }

    @Test
    void relievesSaturatedReplicaWithinOneSecondAndThenMovesFewSessions() {
        capacitySessionCount = 60;

        runTicks(10);
        moveCount = 0;

        for (int tick = 0; tick < 300; tick++) {
            assertThat(serviceMillis.keySet()).allMatch(nodeId -> computeLatencyMillis(nodeId) < 15);
            runTicks(1);
        }
        assertThat(moveCount).isLessThan(3 * sessionCount);
        assertThat(countSessions("c")).isGreaterThan(30);
    }

    @Test
    void leavesReplicaWithSlowDiskAndReturnsAfterItsRecovery() {
        serviceMillis.put("c", 30.0);
        runTicks(20);
        assertThat(countSessions("c")).isLessThan(15);

        serviceMillis.put("c", 0.5);
        runTicks(ReadBalancer.MEASUREMENT_TIMEOUT_TICKS + 100);
        assertThat(countSessions("c")).isEqualTo(sessionCount);
    }

    @Test
    void prefersModeratelySlowReplicaToDistantOnes() {
        serviceMillis.put("c", 6.0);
        roundTripMillis = 60;
        long remoteCount = 0;

        for (int tick = 0; tick < 600; tick++) {
            runTicks(1);
            remoteCount += sessionCount - countSessions("c");
        }

        assertThat(remoteCount).isLessThan(600L * sessionCount * 3 / 100);
    }

    @Test
    void ignoresLongQueriesOfFewSessions() {
        for (int tick = 0; tick < 300; tick++) {
            for (int session = 0; session < 3; session++) {
                balancer.recordRead("c", 100_000_000);
            }
            balancer.advanceTick(List.of("a", "b", "c"));
            assertThat(balancer.getShares()).isEmpty();
        }
    }
}
