package io.quorate.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.quorate.base.OperationException;
import io.quorate.replication.NodeId;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends requests to one service of a peer, which answers them in order. Thread-safe. */
public final class RequestChannel implements AutoCloseable {
    /** The peer closes a connection with more unanswered requests than this. */
    public static final int MAX_PENDING_COUNT = 8;

    private record PendingRequest(byte[] request, CompletableFuture<byte[]> response) {}

    private final PeerNetwork network;
    private final NodeId peer;
    private final Queue<PendingRequest> pendingRequests = new ArrayDeque<>();
    private @Nullable PeerConnection connection;
    private volatile @Nullable IOException failure;

    RequestChannel(PeerNetwork network, NodeId peer) {
        this.network = network;
        this.peer = peer;
    }

    /** The result fails with an {@link IOException} if the connection fails or the peer stops responding. */
    public CompletableFuture<byte[]> sendRequest(byte[] request) {
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        network.getRequestLoop().execute(() -> {
            if (failure != null) {
                response.completeExceptionally(failure);
                return;
            }
            pendingRequests.add(new PendingRequest(request, response));
            if (connection != null) {
                connection.sendFrame(PeerConnection.APPLICATION_FRAME, request);
            }
        });
        return response;
    }

    /** Returns whether the connection has ended, so that every further request fails. */
    public boolean hasFailed() {
        return failure != null;
    }

    PeerConnection.Listener createListener() {
        return new PeerConnection.Listener() {
            @Override
            public EventLoop getEventLoop() {
                return network.getRequestLoop();
            }

            @Override
            public void onEstablished(PeerConnection established) {
                connection = established;
                List.copyOf(pendingRequests)
                        .forEach(pending -> established.sendFrame(PeerConnection.APPLICATION_FRAME, pending.request()));
                if (failure != null) {
                    established.close();
                }
            }

            @Override
            public void onFrame(PeerConnection established, byte type, ByteBuf body) {
                if (pendingRequests.isEmpty() || network.isBlocked(peer)) {
                    established.close();
                } else {
                    pendingRequests.remove().response().complete(ByteBufUtil.getBytes(body));
                }
            }
        };
    }

    void failRequests(Throwable cause) {
        failure = new IOException(
                "no connection to peer=%s: %s".formatted(peer, OperationException.describeCause(cause)), cause);
        while (!pendingRequests.isEmpty()) {
            pendingRequests.remove().response().completeExceptionally(failure);
        }
    }

    @Override
    public void close() {
        network.getRequestLoop().execute(() -> {
            failRequests(new ClosedChannelException());
            if (connection != null) {
                connection.close();
            }
        });
    }
}
