package io.quorate.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.Responses;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Stands between a router and every node of a group, and resets relayed sessions' connections on request. It puts its
 * own addresses into the membership that nodes report, since the router would otherwise connect to them directly.
 */
final class ResettingProxy implements AutoCloseable {
    private final Map<String, NodeConfig> proxiedNodes = new TreeMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final AtomicInteger resetCount = new AtomicInteger();
    private volatile Predicate<RelayMessage> resetCondition = _ -> false;

    ResettingProxy(GroupConfig group) throws IOException {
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
            Thread.startVirtualThread(() -> acceptConnections(listener, node.sqlAddress()));
        }
    }

    List<NodeConfig> listProxiedNodes() {
        return List.copyOf(proxiedNodes.values());
    }

    /** Resets a connection just after a matching request has been delivered, or instead of delivering a matching response. */
    void setResetCondition(Predicate<RelayMessage> condition) {
        resetCondition = condition;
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

    private void acceptConnections(ServerSocket listener, Address target) {
        try {
            while (true) {
                Socket router = listener.accept();
                Socket node = new Socket(target.host(), target.port());
                Thread.startVirtualThread(() -> relayPackets(router, node, 1));
                Thread.startVirtualThread(() -> relayPackets(node, router, 2));
            }
        } catch (IOException e) {
            // The listener or the node has been closed.
        }
    }

    private void relayPackets(Socket source, Socket destination, int loginPacketCount) {
        PacketAssembler assembler = new PacketAssembler(_ -> {});
        byte[] buffer = new byte[16_384];
        int packetCount = 0;
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            destination.setSoLinger(true, 0);
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                ByteBuf input = Unpooled.wrappedBuffer(buffer, 0, length);
                for (Packet packet; (packet = assembler.readPacket(input)) != null; ) {
                    if (packetCount++ < loginPacketCount || packet.getType() == Responses.ERROR) {
                        destination.getOutputStream().write(TestPackets.encodePacket(packet.payload()));
                    } else if (!relayMessage(RelayCodec.decodeMessage(packet), destination.getOutputStream())) {
                        resetCount.incrementAndGet();
                        return;
                    }
                }
            }
        } catch (IOException e) {
            // The other direction has closed both sockets.
        }
    }

    /** Returns whether the connection stays open. */
    private boolean relayMessage(RelayMessage message, OutputStream output) throws IOException {
        if (message instanceof RelayMessage.NodeState state) {
            state.members()
                    .replaceAll((id, _) ->
                            GroupMember.fromConfig(proxiedNodes.get(id)).encodeDescriptor());
        }
        boolean isResponse = message instanceof RelayMessage.Response;
        boolean resets = (isResponse || message instanceof RelayMessage.Request) && resetCondition.test(message);
        if (!(resets && isResponse)) {
            output.write(RelayCodec.encodeMessage(message));
        }
        return !resets;
    }
}
