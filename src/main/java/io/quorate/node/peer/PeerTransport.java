package io.quorate.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ConnectTimeoutException;
import io.quorate.cluster.Address;
import io.quorate.replication.NodeId;
import io.quorate.replication.Transport;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.MessageCodec;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to each peer and carries protocol and application messages over it. Either side connects when it
 * has no connection; if both do, both connections stay and the newer one is used. Except for its messengers, it is confined to the event loop.
 */
public final class PeerTransport implements Transport {
    private static final String SERVICE = "replication";
    private static final int MAX_RECONNECT_DELAY_MILLIS = 250;

    private final PeerNetwork network;
    private final PeerListener listener;
    private final Map<NodeId, Link> links = new LinkedHashMap<>();
    private final PeerConnection.Listener connectionListener = new ConnectionListener();

    private Set<NodeId> peers = Set.of();
    private final Messenger applicationMessenger = new Messenger(PeerConnection.APPLICATION_FRAME);
    private final Messenger storageMessenger = new Messenger(PeerConnection.STORAGE_FRAME);

    public PeerTransport(PeerNetwork network, PeerListener listener) {
        this.network = network;
        this.listener = listener;
        network.addService(SERVICE, () -> connectionListener);
    }

    /** Sets the nodes to stay connected to. Other nodes of the group may still connect, and can be answered. */
    public void setPeers(Map<NodeId, Address> addresses) {
        addresses.forEach(network::setPeerAddress);
        peers = Set.copyOf(addresses.keySet());
        peers.forEach(peer -> getLink(peer).scheduleConnect());
    }

    /** Buffers the message until {@link #flushMessages}. */
    @Override
    public void send(NodeId recipient, Envelope envelope) {
        PeerConnection connection = findWritableConnection(recipient);
        if (connection == null) {
            return;
        }
        int bodyBytes = MessageCodec.getEncodedSize(envelope);
        if (bodyBytes <= FrameWriter.SLICE_BYTES) {
            connection.writeFrame(
                    PeerConnection.PROTOCOL_FRAME, bodyBytes, output -> MessageCodec.encode(envelope, output));
        } else {
            connection.sendFrame(PeerConnection.PROTOCOL_FRAME, MessageCodec.encodeParts(envelope));
        }
    }

    public void flushMessages() {

        for (Link link : links.values()) {
            link.connections.forEach(PeerConnection::flushFrames);
        }
    }

    public PeerMessenger getApplicationMessenger() {
        return applicationMessenger;
    }

    /** A node of release 0.1.0 closes the connection when it receives one of these messages. */
    public PeerMessenger getStorageMessenger() {
        return storageMessenger;
    }

    private Link getLink(NodeId peer) {
        return links.computeIfAbsent(peer, Link::new);
    }

    private @Nullable PeerConnection findWritableConnection(NodeId peer) {
        Link link = links.get(peer);
        PeerConnection connection = link == null ? null : link.connections.peekLast();
        return connection != null && connection.isWritable() ? connection : null;
    }

    private final class Messenger implements PeerMessenger {
        private final byte frameType;
        private volatile BiConsumer<NodeId, byte[]> handler = (_, _) -> {};

        Messenger(byte frameType) {
            this.frameType = frameType;
        }

        @Override
        public void sendMessage(NodeId recipient, byte[] message) {
            if (network.getEventLoop().isShuttingDown()) {
                return;
            }
            network.getEventLoop().execute(() -> {
                PeerConnection connection = findWritableConnection(recipient);
                if (connection != null) {
                    connection.sendFrame(frameType, message);
                }
            });
        }

        @Override
        public void setMessageHandler(BiConsumer<NodeId, byte[]> messageHandler) {
            handler = messageHandler;
        }
    }

    private final class ConnectionListener implements PeerConnection.Listener {
        @Override
        public void onEstablished(PeerConnection connection) {
            Link link = getLink(connection.getPeer());
            link.connections.add(connection);
            link.reconnectDelayMillis = 0;
            listener.onPeerConnected(connection.getPeer());
        }

        @Override
        public void onFrame(PeerConnection connection, byte type, ByteBuf body) {
            if (network.isMessageBlocked(connection.getPeer(), body.readableBytes())) {
                return;
            }
            if (type == PeerConnection.PROTOCOL_FRAME) {
                listener.onMessage(connection.getPeer(), MessageCodec.decode(body.nioBuffer()));
            } else {
                Messenger messenger = type == PeerConnection.STORAGE_FRAME ? storageMessenger : applicationMessenger;
                messenger.handler.accept(connection.getPeer(), ByteBufUtil.getBytes(body));
            }
        }

        @Override
        public void onTransferProgress(PeerConnection connection) {
            if (!network.isBlocked(connection.getPeer())) {
                listener.onTransferProgress(connection.getPeer());
            }
        }

        @Override
        public void onClosed(PeerConnection connection) {
            Link link = getLink(connection.getPeer());
            link.connections.remove(connection);
            link.scheduleConnect();
            if (!link.connections.isEmpty()) {
                listener.onPeerConnected(connection.getPeer());
            }
        }
    }

    /** The established connections to one peer, and the state of reconnecting to it. */
    private final class Link {
        private final NodeId peer;
        private final Deque<PeerConnection> connections = new ArrayDeque<>();
        /** Whether an outgoing connection is scheduled, under way or open. */
        private boolean outgoing;

        private int reconnectDelayMillis;

        Link(NodeId peer) {
            this.peer = peer;
        }

        void scheduleConnect() {
            if (!outgoing && needsConnection()) {
                outgoing = true;
                var _ = network.getEventLoop().schedule(this::connect, reconnectDelayMillis, TimeUnit.MILLISECONDS);
                reconnectDelayMillis = Math.min(MAX_RECONNECT_DELAY_MILLIS, 2 * reconnectDelayMillis + 1);
            }
        }

        private boolean needsConnection() {
            return connections.isEmpty()
                    && peers.contains(peer)
                    && !network.getEventLoop().isShuttingDown();
        }

        private void connect() {
            outgoing = needsConnection();
            if (outgoing) {
                network.connect(new PeerConnection.Target(peer, SERVICE), connectionListener, this::handleEnd);
            }
        }

        private void handleEnd(Throwable cause) {
            outgoing = false;
            if (connections.isEmpty()
                    && cause instanceof ConnectException
                    && !(cause instanceof ConnectTimeoutException)) {
                listener.onPeerDown(peer);
            }
            scheduleConnect();
        }
    }
}
