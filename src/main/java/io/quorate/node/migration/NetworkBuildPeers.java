package io.quorate.node.migration;

import io.quorate.migration.shadow.BuildPeers;
import io.quorate.migration.shadow.SharedScan;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.node.replica.Replica;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries the requests of a {@link SharedScan} over one peer connection for each node. */
public final class NetworkBuildPeers implements BuildPeers {
    private static final String SERVICE = "build";

    private record Link(RequestChannel channel, Semaphore permits) {}

    private final Replica replica;
    private final PeerNetwork network;
    private final Map<String, Link> links = new ConcurrentHashMap<>();

    public NetworkBuildPeers(Replica replica, PeerNetwork network) {
        this.replica = replica;
        this.network = network;
        network.serveRequests(
                SERVICE,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("build-server").daemon().factory()),
                (_, request) -> SharedScan.answerRequest(request));
    }

    @Override
    public String getLocalNode() {
        return replica.getNodeId().name();
    }

    @Override
    public @Nullable String findPrimary() {
        NodeId primary = replica.getRoleState().primary();
        return primary == null ? null : primary.name();
    }

    @Override
    public List<String> listVoters() {
        return replica.getMembership().members().stream()
                .filter(Member::voter)
                .map(member -> member.id().name())
                .toList();
    }

    @Override
    public byte[] sendRequest(String node, byte[] request) throws IOException {
        Link link = links.computeIfAbsent(
                node,
                _ -> new Link(
                        network.openRequestChannel(new NodeId(node), SERVICE),
                        new Semaphore(RequestChannel.MAX_PENDING_COUNT / 2)));
        link.permits().acquireUninterruptibly();
        try {
            return link.channel()
                    .sendRequest(request)
                    .orTimeout(1, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            links.remove(node, link);
            link.channel().close();
            throw new IOException(e);
        } finally {
            link.permits().release();
        }
    }
}
