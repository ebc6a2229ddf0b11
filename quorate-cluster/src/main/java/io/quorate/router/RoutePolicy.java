package io.quorate.router;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes of one session. Confined to the session's event loop. */
sealed interface RoutePolicy {
    /** Returns the best route that is not in {@code failedRoutes}, or null if there is none. */
    @Nullable
    Route selectRoute(RoutingTable table, Set<Route> failedRoutes);

    /** Returns whether the session must leave {@code route} even with a request or a transaction in progress. */
    boolean isRouteLost(RoutingTable table, Route route);

    /** The policy of the write address. */
    record Write() implements RoutePolicy {
        @Override
        public @Nullable Route selectRoute(RoutingTable table, Set<Route> failedRoutes) {
            return table.selectWriteRoute(failedRoutes);
        }

        /** A primary that is only silent may still answer, so it is kept until it has a successor. */
        @Override
        public boolean isRouteLost(RoutingTable table, Route route) {
            return table.refusal() != null
                    || (table.primary() != null && table.primary().epoch() > route.epoch());
        }
    }

    /** The policy of the read address. */
    record Read(long sessionId, @Nullable String zone) implements RoutePolicy {
        @Override
        public @Nullable Route selectRoute(RoutingTable table, Set<Route> failedRoutes) {
            return table.selectReadRoute(sessionId, zone, failedRoutes);
        }

        @Override
        public boolean isRouteLost(RoutingTable table, Route route) {
            return !table.reachableNodeIds().contains(route.nodeId());
        }
    }
}
