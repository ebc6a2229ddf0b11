package io.quorate.node.check;

import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.replication.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Serves one kind of request, and sends it to members, this node included. Thread-safe. */
final class PeerService<Q, R> {
    private final PeerNetwork network;
    private final NodeId localNode;
    private final String name;
    private final Class<R> responseType;
    private final Executor executor;
    private final BiFunction<NodeId, Q, R> handler;
    /** Kept between requests, because a TLS handshake runs on the replication thread. */
    private final Map<NodeId, RequestChannel> channels = new ConcurrentHashMap<>();

    PeerService(
            CheckContext context,
            String name,
            Class<Q> requestType,
            Class<R> responseType,
            Executor executor,
            BiFunction<NodeId, Q, R> handler) {
        this(context.network(), context.replica().getNodeId(), name, requestType, responseType, executor, handler);
    }

    PeerService(
            PeerNetwork network,
            NodeId localNode,
            String name,
            Class<Q> requestType,
            Class<R> responseType,
            Executor executor,
            BiFunction<NodeId, Q, R> handler) {
        this.network = network;
        this.localNode = localNode;
        this.name = name;
        this.responseType = responseType;
        this.executor = executor;
        this.handler = handler;
        network.serveRequests(
                name,
                executor,
                (peer, request) ->
                        CheckCodec.encodeValue(handler.apply(peer, CheckCodec.decodeValue(request, requestType))));
    }

    /** Returns the responses that arrive within {@code timeout}, by node name. */
    SortedMap<String, R> callNodes(Collection<String> nodes, Q request, Duration timeout) {
        Map<String, CompletableFuture<R>> calls = new HashMap<>();
        nodes.forEach(node -> calls.put(
                node, sendRequest(new NodeId(node), request).orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)));
        SortedMap<String, R> responses = new TreeMap<>();
        calls.forEach((node, call) -> {
            try {
                responses.put(node, call.join());
            } catch (CompletionException e) {
                closeChannel(new NodeId(node));
            }
        });
        return responses;
    }

    /** Like {@link #callNodes}, and repeats each failed request once, on a new channel. */
    SortedMap<String, R> callNodesWithRetry(Collection<String> nodes, Q request, Duration timeout) {
        SortedMap<String, R> responses = callNodes(nodes, request, timeout);
        responses.putAll(callNodes(
                nodes.stream().filter(node -> !responses.containsKey(node)).toList(), request, timeout));
        return responses;
    }

    private CompletableFuture<R> sendRequest(NodeId node, Q request) {
        if (node.equals(localNode)) {
            return CompletableFuture.supplyAsync(() -> handler.apply(node, request), executor);
        }
        return getChannel(node)
                .sendRequest(CheckCodec.encodeValue(request))
                .thenApplyAsync(response -> CheckCodec.decodeValue(response, responseType), Thread::startVirtualThread);
    }

    /** Replaces a channel that has failed since its last request, as at a restart of {@code node}. */
    RequestChannel getChannel(NodeId node) {
        return channels.compute(
                node,
                (_, channel) ->
                        channel == null || channel.hasFailed() ? network.openRequestChannel(node, name) : channel);
    }

    void closeChannels() {
        channels.keySet().forEach(this::closeChannel);
    }

    private void closeChannel(NodeId node) {
        RequestChannel channel = channels.remove(node);
        if (channel != null) {
            channel.close();
        }
    }
}
