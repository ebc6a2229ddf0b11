package io.quorate.node.peer;

import io.netty.channel.EventLoopGroup;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.replication.NodeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The peer networks of a two-group cluster, in this process and on loopback ports. */
public final class PeerFixture implements AutoCloseable {
    private final PortReservation ports = PortReservation.reservePorts(2);
    private final ClusterConfig cluster;
    private final Credentials credentials;
    private final Map<NodeId, EventLoopGroup> eventLoops = new HashMap<>();
    private final List<TlsContexts> tlsContexts = new ArrayList<>();

    public PeerFixture(Path directory) {
        cluster = new LocalTopology(2, 0, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(directory);
        credentials = Credentials.initialize(cluster);
    }

    public Address getAddress(NodeId node) {
        return cluster.getNode(node.name()).peerAddress();
    }

    /** Returns a listening network that knows the address of every node. */
    public PeerNetwork startNetwork(NodeId node) {
        return startNetwork(node, node);
    }

    /** Returns a network with the certificate of {@code node}, at the address of {@code host}. */
    PeerNetwork startNetwork(NodeId node, NodeId host) {
        eventLoops.put(host, NettyTransport.createEventLoopGroup(node.name(), 1));
        tlsContexts.add(TlsContexts.open(credentials, node.name()));
        PeerNetwork network = new PeerNetwork(
                eventLoops.get(host).next(),
                tlsContexts.getLast(),
                cluster.getNode(node.name()).group(),
                getAddress(host));
        cluster.listNodes().forEach(peer -> network.setPeerAddress(new NodeId(peer.id()), peer.peerAddress()));
        network.startListening();
        return network;
    }

    public void stopNetwork(NodeId node) {
        eventLoops.remove(node).shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Override
    public void close() {
        List.copyOf(eventLoops.keySet()).forEach(this::stopNetwork);
        tlsContexts.forEach(TlsContexts::close);
        ports.close();
    }
}
