package io.quorate.router;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The router's connections to nodes: at most one in use for new streams, for each event loop and node. Thread-safe. */
final class NodeConnectionPool {
    private record Key(EventLoop eventLoop, String nodeId, InetSocketAddress address) {}

    private final Map<Key, NodeConnection> connections = new ConcurrentHashMap<>();

    /** Returns the connection on which to open a stream to {@code route}. Call it on {@code eventLoop}. */
    NodeConnection getConnection(EventLoop eventLoop, RouterContext router, Route route) {
        return connections.computeIfAbsent(
                new Key(eventLoop, route.nodeId(), route.address()),
                key -> new NodeConnection(eventLoop, router, route, evicted -> connections.remove(key, evicted)));
    }
}
