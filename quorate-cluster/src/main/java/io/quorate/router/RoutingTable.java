package io.quorate.router;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The router's view of one group at one time.
 *
 * @param groupId the generation that the nodes hold, or null if that is unknown
 * @param replicas the reachable replicas within the lag bound
 * @param sessionShares the fraction of its sessions that each recently returned or congested node takes, by node id
 * @param committedIndex a log index that is known to be committed
 * @param refusal why writes are refused without being held, or null
 * @param superseded completes when the next table is published
 */
record RoutingTable(
        @Nullable String groupId,
        @Nullable Route primary,
        List<Route> replicas,
        Map<String, Double> sessionShares,
        Set<String> reachableNodeIds,
        long committedIndex,
        @Nullable String refusal,
        CompletableFuture<@Nullable Void> superseded) {
    private static final Double FULL_SHARE = 1.0;

    static RoutingTable createEmpty() {
        return new RoutingTable(null, null, List.of(), Map.of(), Set.of(), 0, null, new CompletableFuture<>());
    }

    /** Returns this table with each share multiplied by the node's value in {@code factors}. */
    RoutingTable withReducedShares(Map<String, Double> factors) {
        Map<String, Double> shares = new HashMap<>(sessionShares);
        factors.forEach((nodeId, factor) -> shares.merge(nodeId, factor, (first, second) -> first * second));
        return new RoutingTable(
                groupId, primary, replicas, Map.copyOf(shares), reachableNodeIds, committedIndex, refusal, superseded);
    }

    /** Returns the primary, unless there is none or it is in {@code failedRoutes}. */
    @Nullable
    Route selectWriteRoute(Set<Route> failedRoutes) {
        return primary == null || failedRoutes.contains(primary) ? null : primary;
    }

    /**
     * Returns a replica, in {@code zone} if possible, or else the primary. Rendezvous hashing spreads sessions evenly
     * and moves only those whose own replica has left or returned. A replica with a reduced share takes further sessions only if no other can.
     */
    @Nullable
    Route selectReadRoute(long sessionId, @Nullable String zone, Set<Route> failedRoutes) {
        Route best = null;
        long bestScore = -1;
        long position = (sessionId >>> 40) * replicas.size() >>> 24;
        String preferred = io.quorate.base.Tune.get("affinity", 0) == 0 || replicas.isEmpty() ? null : replicas.get((int) position).nodeId();
        for (Route replica : replicas) {
            long hash = Hashing.komihash5_0()
                    .hashLongLongToLong(sessionId, replica.nodeId().hashCode());
            boolean admitted = Integer.toUnsignedLong((int) hash)
                    < 0x1p32 * sessionShares.getOrDefault(replica.nodeId(), FULL_SHARE);
            long score = (admitted ? 2L << Integer.SIZE : 0)
                    + (replica.zone().equals(zone) ? 1L << Integer.SIZE : 0)
                    + (replica.nodeId().equals(preferred) ? 0xffffffffL : hash >>> Integer.SIZE);
            if (score > bestScore && !failedRoutes.contains(replica)) {
                best = replica;
                bestScore = score;
            }
        }
        return best != null ? best : selectWriteRoute(failedRoutes);
    }
}
