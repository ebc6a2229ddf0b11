package io.quorate.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.quorate.replication.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one {@link RequestChannel} in order. A failed request closes the connection. */
final class RequestServer implements PeerConnection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(RequestServer.class);

    private final PeerNetwork network;
    private final Executor executor;
    private final BiFunction<NodeId, byte[], byte[]> handler;
    private int pendingCount;

    RequestServer(PeerNetwork network, Executor executor, BiFunction<NodeId, byte[], byte[]> handler) {
        this.network = network;
        this.executor = executor;
        this.handler = handler;
    }

    @Override
    public EventLoop getEventLoop() {
        return network.getRequestLoop();
    }

    @Override
    public void onFrame(PeerConnection connection, byte type, ByteBuf body) {
        NodeId peer = connection.getPeer();
        if (network.isBlocked(peer) || !connection.isWritable() || ++pendingCount > RequestChannel.MAX_PENDING_COUNT) {
            connection.close();
            return;
        }
        byte[] request = ByteBufUtil.getBytes(body);
        var _ = CompletableFuture.supplyAsync(() -> handler.apply(peer, request), executor)
                .whenCompleteAsync(
                        (response, error) -> {
                            pendingCount--;
                            if (error == null) {
                                connection.sendFrame(PeerConnection.APPLICATION_FRAME, response);
                            } else {
                                LOG.warn("cannot answer a request of peer={}: {}", peer, error.getMessage());
                                connection.close();
                            }
                        },
                        getEventLoop());
    }
}
