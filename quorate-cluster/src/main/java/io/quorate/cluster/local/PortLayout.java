package io.quorate.cluster.local;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;

/**
 * The loopback ports of a local cluster: three for each node from {@code nodeBasePort}, skipping the {@link
 * #SERVICE_PORT_COUNT} ports of routers and coordinators from {@code serviceBasePort}.
 */
public record PortLayout(int nodeBasePort, int serviceBasePort) {
    public static final int DEFAULT_BASE_PORT = 14_000;

    static final int PORTS_PER_PROCESS = 3;
    static final int SERVICE_PORT_COUNT = 15;

    private static final int SERVICE_PORT_OFFSET = 900;
    private static final int MAX_ROUTER_COUNT = 4;

    public static PortLayout fromBasePort(int basePort) {
        return new PortLayout(basePort, basePort + SERVICE_PORT_OFFSET);
    }

    /** Returns address {@code portIndex} (peer, SQL, HTTP) of the node with the zero-based {@code nodeIndex}. */
    Address getNodeAddress(int nodeIndex, int portIndex) {
        int port = nodeBasePort + PORTS_PER_PROCESS * nodeIndex + portIndex;
        return toAddress(nodeBasePort <= serviceBasePort && port >= serviceBasePort ? port + SERVICE_PORT_COUNT : port);
    }

    Address getRouterAddress(int routerIndex, int portIndex) {
        return toAddress(serviceBasePort + PORTS_PER_PROCESS * routerIndex + portIndex);
    }

    Address getCoordinatorAddress(int coordinatorIndex) {
        return getRouterAddress(MAX_ROUTER_COUNT, coordinatorIndex);
    }

    private Address toAddress(int port) {
        try {
            return Address.ofLoopback(port);
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("cannot use base port " + nodeBasePort + ": " + e.getMessage());
        }
    }
}
