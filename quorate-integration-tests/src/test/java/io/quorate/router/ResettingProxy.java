package io.quorate.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TestTls;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.Responses;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.multiplex.TestFrame;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.net.ssl.SSLSocketFactory;

/**
 * Stands between a router and every node of a group, and resets their connections on request. It puts its
 * own addresses into the membership that nodes report, since the router would otherwise connect to them directly.
 */
final class ResettingProxy implements AutoCloseable {
    private static final int LENGTH_MASK = 0xFF_FFFF;
    private static final int ENCRYPTED_LOGIN_PACKET_COUNT = 2;

    private final Map<String, NodeConfig> proxiedNodes = new TreeMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<Socket> openSockets = ConcurrentHashMap.newKeySet();

    private final AtomicInteger resetCount = new AtomicInteger();
    private volatile Predicate<RelayMessage> resetCondition = _ -> false;
    private volatile boolean partitioned;

    ResettingProxy(GroupConfig group, Credentials credentials) throws IOException {
        for (NodeConfig node : group.nodes()) {
            ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            proxiedNodes.put(
                    node.id(),
                    new NodeConfig(
                            node.id(),
                            node.group(),
                            node.zone(),
                            node.peerAddress(),
                            Address.ofLoopback(listener.getLocalPort()),
                            node.httpAddress(),
                            node.dataDirectory()));
            SSLSocketFactory tls = TestTls.createSocketFactory(credentials, node.id());
            Thread.startVirtualThread(() -> acceptConnections(listener, node.sqlAddress(), tls));
        }
    }

    List<NodeConfig> listProxiedNodes() {
        return List.copyOf(proxiedNodes.values());
    }

    /**
     * Resets a connection just after a matching request has been delivered, or instead of delivering a matching
     * response.
     */
    void setResetCondition(Predicate<RelayMessage> condition) {
        resetCondition = condition;
    }

    /** Silences the established connections, as a firewall does that has forgotten them. New connections work. */
    void dropEstablishedConnections() throws Throwable {
        setDropsPackets(true);
    }

    /** A partition also refuses new connections. */
    void setPartitioned(boolean isPartitioned) throws Throwable {
        partitioned = isPartitioned;
        setDropsPackets(isPartitioned);
    }

    private void setDropsPackets(boolean dropsPackets) throws Throwable {
        for (Socket socket : List.copyOf(openSockets)) {
            SocketFilter.setDropsPackets(socket, dropsPackets);
        }
    }

    int getResetCount() {
        return resetCount.get();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void acceptConnections(ServerSocket listener, Address target, SSLSocketFactory tls) {
        try {
            while (true) {
                Socket router = listener.accept();
                Socket node = new Socket(target.host(), target.port());
                Thread.startVirtualThread(() -> relayConnection(router, node, tls));
            }
        } catch (IOException e) {
            // The listener or the node has been closed.
        }
    }

    /** Relays the greeting and the TLS request, and then terminates TLS with the node's own certificate. */
    private void relayConnection(Socket router, Socket node, SSLSocketFactory tls) {
        openSockets.addAll(List.of(router, node));
        try (router;
                node) {
            if (partitioned) {
                return;
            }
            relayLoginPacket(new DataInputStream(node.getInputStream()), router);
            relayLoginPacket(new DataInputStream(router.getInputStream()), node);
            Socket secureRouter = tls.createSocket(router, null, true);
            Socket secureNode = tls.createSocket(node, null, node.getPort(), true);
            AtomicBoolean resetting = new AtomicBoolean();
            // Closing the underlying sockets resets both connections without a TLS shutdown.
            CompletableFuture.anyOf(
                            CompletableFuture.runAsync(
                                    () -> relayPackets(secureRouter, secureNode, resetting),
                                    Thread::startVirtualThread),
                            CompletableFuture.runAsync(
                                    () -> relayPackets(secureNode, secureRouter, resetting),
                                    Thread::startVirtualThread))
                    .join();
        } catch (IOException e) {
            // One side has closed its connection during the login.
        } finally {
            openSockets.removeAll(Set.of(router, node));
        }
    }

    private static void relayLoginPacket(DataInputStream input, Socket destination) throws IOException {
        int length = Integer.reverseBytes(input.readInt()) & LENGTH_MASK;
        destination.getOutputStream().write(TestPackets.encodePacket(input.readNBytes(length)));
    }

    private void relayPackets(Socket source, Socket destination, AtomicBoolean resetting) {
        try {
            destination.setTcpNoDelay(true);
            destination.setSoLinger(true, 0);
            DataInputStream input = new DataInputStream(new BufferedInputStream(source.getInputStream()));
            for (int count = 0; count < ENCRYPTED_LOGIN_PACKET_COUNT; count++) {
                relayLoginPacket(input, destination);
            }
            relayFrames(input, destination.getOutputStream(), resetting);
            resetCount.incrementAndGet();
        } catch (IOException e) {
            // The other direction has closed both sockets.
        }
    }

    /** Returns when the connection is to be reset. */
    private void relayFrames(DataInputStream input, OutputStream output, AtomicBoolean resetting) throws IOException {
        Map<Integer, PacketAssembler> assemblers = new HashMap<>();
        while (true) {
            TestFrame frame = TestFrame.readFrame(input);
            if (frame.getData().length == 0) {
                output.write(frame.encode());
            }
            PacketAssembler assembler =
                    assemblers.computeIfAbsent(frame.getStreamId(), _ -> new PacketAssembler(_ -> {}));
            ByteBuf data = Unpooled.wrappedBuffer(frame.getData());
            for (Packet packet; (packet = assembler.readPacket(data)) != null; ) {
                if (packet.getType() == Responses.ERROR) {
                    output.write(TestFrame.ofData(frame.getStreamId(), TestPackets.encodePacket(packet.payload()))
                            .encode());
                } else if (!relayMessage(frame.getStreamId(), RelayCodec.decodeMessage(packet), output, resetting)) {
                    return;
                }
            }
        }
    }

    /** Returns whether the connection stays open. */
    private boolean relayMessage(int streamId, RelayMessage message, OutputStream output, AtomicBoolean resetting)
            throws IOException {
        if (message instanceof RelayMessage.NodeState state) {
            state.members()
                    .replaceAll((id, _) ->
                            GroupMember.fromConfig(proxiedNodes.get(id)).encodeDescriptor());
        }
        boolean isResponse = message instanceof RelayMessage.Response;
        boolean resets = (isResponse || message instanceof RelayMessage.Request) && resetCondition.test(message);
        if (resets) {
            resetting.set(true);
        }
        // The node can answer a delivered request before the sockets are closed.
        if (!(isResponse && resetting.get())) {
            output.write(TestFrame.ofData(streamId, RelayCodec.encodeMessage(message))
                    .encode());
        }
        return !resets;
    }
}
