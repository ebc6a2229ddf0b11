package io.quorate.node.peer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ConnectTimeoutException;
import io.quorate.cluster.Address;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import io.quorate.replication.message.MessageCodec;
import io.quorate.replication.message.Transport;
import java.net.ConnectException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to each peer and carries protocol and application messages over it. Either side connects when it
 * has no connection; if both do, both connections stay and the newer one is used. Except for its messengers, it is confined to the event loop.
 *
 * <p>A process that has a member's name but another address appears to the protocol under an alias, which is no member.
 * It is the old node of a replacement, or the new one if this node's membership is outdated. So its replies never count,
 * and it is still followed if it is the primary.
 */
public final class PeerTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
    static final String SERVICE = "replication";
    private static final String ALIAS_SUFFIX = " at another address";
    private static final int MAX_RECONNECT_DELAY_MILLIS = 250;

    private final PeerNetwork network;
    private final PeerListener listener;
    private final Map<NodeId, Link> links = new LinkedHashMap<>();

    private @Nullable PeerConnection primaryConnection;
    private final Messenger applicationMessenger = new Messenger(PeerConnection.APPLICATION_FRAME);
    private final Messenger storageMessenger = new Messenger(PeerConnection.STORAGE_FRAME);
    private final Messenger healthMessenger = new Messenger(PeerConnection.HEALTH_FRAME);

    public PeerTransport(PeerNetwork network, PeerListener listener) {
        this.network = network;
        this.listener = listener;
        network.addService(SERVICE, () -> new ConnectionListener(null));
    }

    /** Sets the nodes to stay connected to. Other nodes of the group may still connect, and can be answered. */
    public void setPeers(Map<NodeId, Address> addresses) {
        addresses.forEach(network::setPeerAddress);
        addresses.keySet().forEach(this::getLink);
        for (Link link : List.copyOf(links.values())) {
            link.connections.setMemberAddress(addresses.get(link.peer));
            link.scheduleConnect();
        }
    }

    /** Buffers the message until {@link #flushMessages}. */
    @Override
    public void send(NodeId recipient, Envelope envelope) {
        String name = recipient.name();
        if (name.endsWith(ALIAS_SUFFIX)) {
            NodeId peer = new NodeId(name.substring(0, name.length() - ALIAS_SUFFIX.length()));
            writeEnvelope(findWritableConnection(peer, false), envelope);
            return;
        }
        writeEnvelope(findWritableConnection(recipient, true), envelope);
        if (envelope.message() instanceof Message.AppendReply) {
            writeEnvelope(findWritableConnection(recipient, false), envelope);
        }
    }

    private static void writeEnvelope(@Nullable PeerConnection connection, Envelope envelope) {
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
            link.connections.flushFrames();
        }
    }

    public PeerMessenger getApplicationMessenger() {
        return applicationMessenger;
    }

    public PeerMessenger getStorageMessenger() {
        return storageMessenger;
    }

    public PeerMessenger getHealthMessenger() {
        return healthMessenger;
    }

    private Link getLink(NodeId peer) {
        return links.computeIfAbsent(peer, Link::new);
    }

    private @Nullable PeerConnection findWritableConnection(NodeId peer, boolean ofMember) {
        Link link = links.get(peer);
        PeerConnection connection = link == null ? null : link.connections.findNewest(ofMember);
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
                PeerConnection connection = findWritableConnection(recipient, true);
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

    /** Receives the events of one connection. */
    private final class ConnectionListener implements PeerConnection.Listener {
        private final @Nullable Address dialedAddress;
        private PeerConnections.@Nullable Entry entry;
        private boolean isRefusalLogged;

        ConnectionListener(@Nullable Address dialedAddress) {
            this.dialedAddress = dialedAddress;
        }

        @Override
        public void onEstablished(PeerConnection connection) {
            connection.announceAddress(network.getOwnAddress());
            entry = new PeerConnections.Entry(connection, dialedAddress);
            Link link = getLink(connection.getPeer());
            link.connections.addEntry(entry);
            link.reconnectDelayMillis = 0;
        }

        @Override
        public void onAddressAnnounced(PeerConnection connection, String address) {
            Link link = getLink(connection.getPeer());
            PeerConnection previous = link.connections.findNewest(true);
            link.connections.recordAnnouncement(requireNonNull(entry), address);
            if (!Objects.equals(previous, link.connections.findNewest(true))) {
                link.handleConnectionChange();
            }
        }

        private boolean isMember(PeerConnection connection) {
            return entry != null && getLink(connection.getPeer()).connections.isMember(entry);
        }

        @Override
        public void onFrame(PeerConnection connection, byte type, ByteBuf body) {
            NodeId peer = connection.getPeer();
            if (entry == null || !entry.isAnnounced()) {
                refuseEarlierRelease(peer);
                return;
            }
            if (network.isMessageBlocked(peer, body.readableBytes())) {
                return;
            }
            if (type == PeerConnection.PROTOCOL_FRAME) {
                Envelope envelope = MessageCodec.decode(body.nioBuffer());
                Message message = envelope.message();
                if (isMember(connection) || message instanceof Message.FromPrimary) {
                    if (message instanceof Message.FromPrimary) {
                        primaryConnection = connection;
                    }
                    listener.onMessage(peer, envelope);
                } else if (message instanceof Message.Probe || message instanceof Message.Fence) {
                    listener.onMessage(new NodeId(peer.name() + ALIAS_SUFFIX), envelope);
                    // A primary answers so itself, but a process does not connect to its own name.
                    if (message instanceof Message.Probe
                            && primaryConnection != null
                            && primaryConnection.equals(findWritableConnection(peer, true))) {
                        writeEnvelope(
                                connection,
                                new Envelope(envelope.groupId(), envelope.epoch(), new Message.NotMember()));
                        connection.flushFrames();
                    }
                }
            } else if (isMember(connection)) {
                Messenger messenger = switch (type) {
                    case PeerConnection.STORAGE_FRAME -> storageMessenger;
                    case PeerConnection.HEALTH_FRAME -> healthMessenger;
                    default -> applicationMessenger;
                };
                messenger.handler.accept(peer, ByteBufUtil.getBytes(body));
            }
        }

        /**
         * Every release has the same {@link Hello}, but only those from 0.2.0 on announce an address after it. The
         * connection stays open, because the peer would reconnect without a delay.
         */
        private void refuseEarlierRelease(NodeId peer) {
            if (!isRefusalLogged) {
                isRefusalLogged = true;
                LOG.error(
                        "refusing node {}: it runs a release before 0.2.0, which cannot run beside this one; stop it and upgrade it",
                        peer);
            }
        }

        @Override
        public void onTransferProgress(PeerConnection connection) {
            if (entry != null && entry.isAnnounced() && !network.isBlocked(connection.getPeer())) {
                listener.onTransferProgress(connection.getPeer());
            }
        }

        @Override
        public void onClosed(PeerConnection connection) {
            if (entry != null) {
                Link link = getLink(connection.getPeer());
                link.connections.removeEntry(entry);
                link.handleConnectionChange();
            }
        }
    }

    /** The established connections to one peer, and the state of reconnecting to it. */
    private final class Link {
        private final NodeId peer;
        private final PeerConnections connections = new PeerConnections();
        /** Whether an outgoing connection is scheduled, under way or open. */
        private boolean outgoing;

        private int reconnectDelayMillis;

        Link(NodeId peer) {
            this.peer = peer;
        }

        void handleConnectionChange() {
            scheduleConnect();
            if (connections.findNewest(true) != null) {
                listener.onPeerConnected(peer);
            }
        }

        void scheduleConnect() {
            if (!outgoing && needsConnection()) {
                outgoing = true;
                var _ = network.getEventLoop().schedule(this::connect, reconnectDelayMillis, TimeUnit.MILLISECONDS);
                reconnectDelayMillis = Math.min(MAX_RECONNECT_DELAY_MILLIS, 2 * reconnectDelayMillis + 1);
            }
        }

        private boolean needsConnection() {
            return connections.findNewest(true) == null
                    && connections.getMemberAddress() != null
                    && !network.getEventLoop().isShuttingDown();
        }

        private void connect() {
            outgoing = needsConnection();
            if (outgoing) {
                network.connect(
                        new PeerConnection.Target(peer, SERVICE),
                        new ConnectionListener(connections.getMemberAddress()),
                        this::handleEnd);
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
