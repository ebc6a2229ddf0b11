package io.quorate.node.sql;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.Handshake;
import io.quorate.mysql.server.LoginHandler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Authenticates the connections of routers, and serves each of their streams with a {@link RouterStream}. Thread-safe.
 */
final class RouterConnections implements LoginHandler {
    /** Releases the locks of a router that is gone, after that router would have given up its connection. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    private final ListenerContext context;
    private final NodeStatePublisher publisher;
    private final String nodeId;
    private final AdminTokens adminTokens;
    private final List<EventLoop> loops;
    private final RouterLoopBalancer balancer;
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();

    RouterConnections(
            ListenerContext context,
            NodeStatePublisher publisher,
            String nodeId,
            AdminTokens adminTokens,
            List<EventLoop> loops) {
        this.loops = loops;
        balancer = new RouterLoopBalancer(loops.size());
        this.context = context;
        this.publisher = publisher;
        this.nodeId = nodeId;
        this.adminTokens = adminTokens;
    }

    @Override
    public void startLogin(Handshake handshake, Login login, PasswordProof proof) {
        if (adminTokens.listAcceptedTokens().stream().noneMatch(proof::matchesSecret)
                || !login.database().equals(nodeId)) {
            throw context.denyLogin(login);
        }
        Channel channel = handshake.getConnection().getChannel();
        RouterLoopBalancer.Assignment assignment = balancer.assignLoop(login.host());
        channel.closeFuture().addListener(_ -> assignment.release());
        handshake.continueLoginOn(
                loops.get(assignment.getLoopIndex()), () -> acceptLogin(handshake, login, assignment));
    }

    private void acceptLogin(Handshake handshake, Login login, RouterLoopBalancer.Assignment assignment) {
        Channel channel = handshake.getConnection().getChannel();
        NettyTransport.setSilenceTimeout(channel, SILENCE_TIMEOUT);
        channels.add(channel);
        channel.closeFuture().addListener(_ -> channels.remove(channel));
        Multiplexer multiplexer = new Multiplexer(
                channel.eventLoop(),
                stream -> new ClientConnection(
                        stream,
                        "router=" + login.host(),
                        context.limits(),
                        // A router watches through a connection of its own, which runs no statements.
                        connection -> new RouterStream(context, connection, publisher, assignment::release)));
        multiplexer.setTick(() -> 1000 * io.quorate.base.Tune.get("node", 0));
        // The multiplexer consumes all further input. The connection still handles errors and counts toward the limit.
        channel.pipeline()
                .addBefore(channel.pipeline().context(handshake.getConnection()).name(), null, multiplexer);
        handshake.acceptLogin("");
    }

    /** Aborts every connection with a TCP reset, which discards the messages in transit, and returns their number. */
    int resetConnections() {
        List<Channel> openChannels = List.copyOf(channels);
        openChannels.forEach(channel -> channel.eventLoop().execute(() -> NettyTransport.resetSocket(channel)));
        return openChannels.size();
    }
}
