package io.quorate.router;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ConnectionInitializer;
import java.io.EOFException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The connection from one event loop of the router to one node. It logs in over TLS, and then
 * carries that loop's {@link NodeStream}s. It closes with its last stream. Confined to the event loop.
 */
final class NodeConnection extends SimpleChannelInboundHandler<ByteBuf> implements Multiplexer.Listener {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final int MAX_LOGIN_PACKET_BYTES = 16 << 10;

    /** Shorter than {@link RouterSession#HOLD_TIMEOUT}, so that a new connection exists before requests are refused. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    private enum ExpectedPacket {
        GREETING,
        CHALLENGE,
        ACCEPTANCE
    }

    private final EventLoop eventLoop;
    private final RouterContext router;
    private final Route route;
    private final Consumer<NodeConnection> evictionAction;

    private final Multiplexer multiplexer;
    private final FlushInterval flushInterval = new FlushInterval(System.nanoTime());
    private final PacketAssembler assembler =
            new PacketAssembler(size -> PacketAssembler.checkLimit(size, MAX_LOGIN_PACKET_BYTES));
    private @Nullable Channel channel;
    private @Nullable LoginRequest loginRequest;
    private ExpectedPacket expectedPacket = ExpectedPacket.GREETING;
    private boolean closed;

    /** {@code evictionAction} removes the connection from its pool. */
    NodeConnection(EventLoop eventLoop, RouterContext router, Route route, Consumer<NodeConnection> evictionAction) {
        this.eventLoop = eventLoop;
        this.router = router;
        this.route = route;
        this.evictionAction = evictionAction;
        multiplexer = new Multiplexer(eventLoop, this);
    }

    /** Opens a stream, whose writes are sent after the login. The first call starts connecting. */
    Channel openStream(ChannelHandler handler) {
        if (channel == null) {
            connectToNode();
        }
        return multiplexer.openStream(handler);
    }

    /**
     * Call it before each request. A primary sends its responses at once, because commits group them anyway, and because
     * a transaction holds its locks meanwhile.
     */
    void updateFlushInterval(boolean isNodeBusy, boolean isPrimary, long nowNanos) {
        int allowedNanos = flushInterval.computeNanos(nowNanos);
        int intervalNanos = isNodeBusy ? allowedNanos : 0;
        multiplexer.setFlushIntervals(
                isPrimary ? Math.min(intervalNanos, (int) io.quorate.base.Tune.get("router", 1) << 20) : intervalNanos,
                isPrimary ? Math.min(intervalNanos, (int) io.quorate.base.Tune.get("node", 0) << 20) : intervalNanos);
    }

    void recordResponse(long latencyNanos) {
        flushInterval.recordResponse(latencyNanos);
    }

    boolean isClosed() {
        return closed;
    }

    /** Discards what the node has not received. The streams fail in a later task. */
    void resetSocket() {
        evictFromPool();
        NettyTransport.resetSocket(getChannel());
    }

    /** Makes later streams use a new connection. */
    void evictFromPool() {
        evictionAction.accept(this);
    }

    @Override
    public ChannelHandler acceptStream(Channel stream) {
        throw new IllegalStateException("node " + route.nodeId() + " opened a stream");
    }

    @Override
    public void handleIdle() {
        closeConnection(new ClosedChannelException());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        Packet packet;
        while (!closed && (packet = assembler.readPacket(input)) != null) {
            if (packet.getType() == Responses.ERROR) {
                closeConnection(Responses.readError(packet));
            } else {
                continueLogin(context, packet);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeConnection(new EOFException("the node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A failed write is reported inside the call of the session that made it.
        eventLoop.execute(() -> closeConnection(cause));
    }

    private void connectToNode() {
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.RECVBUF_ALLOCATOR, ConnectionInitializer.createReceiveBufferAllocator())
                .handler(this)
                .connect(route.address());
        channel = connected.channel();
        connected.addListener(result -> {
            if (!result.isSuccess()) {
                eventLoop.execute(() -> closeConnection(result.cause()));
            } else if (connected.channel().isOpen()) {
                NettyTransport.setSilenceTimeout(connected.channel(), SILENCE_TIMEOUT);
            }
        });
    }

    private void continueLogin(ChannelHandlerContext context, Packet packet) {
        PacketWriter out = new PacketWriter().setSequenceId(packet.nextSequenceId());
        String adminToken = router.credentials().adminToken();
        switch (expectedPacket) {
            case GREETING -> {
                expectedPacket = ExpectedPacket.CHALLENGE;
                loginRequest = LoginRequest.create(
                        Greeting.read(packet), RelayMessage.ROUTER_USER, adminToken, route.nodeId());
                answerGreeting(loginRequest, out);
            }
            case CHALLENGE -> {
                expectedPacket = ExpectedPacket.ACCEPTANCE;
                requireNonNull(loginRequest).writeProof(out, adminToken);
                sendPackets(out);
            }
            case ACCEPTANCE -> context.pipeline().addBefore(context.name(), null, multiplexer);
        }
    }

    private void answerGreeting(LoginRequest request, PacketWriter out) {
        request.writeTlsRequest(out);
        sendPackets(out);
        startTls(() -> {
            request.writeHandshakeResponse(out);
            sendPackets(out);
        });
    }

    private void startTls(Runnable continuation) {
        SslHandler handler =
                router.tls().getPeerClientContext().newHandler(getChannel().alloc());
        getChannel().pipeline().addFirst(handler);
        handler.handshakeFuture().addListener(result -> {
            try {
                if (!result.isSuccess()) {
                    closeConnection(result.cause());
                } else if (TlsContexts.getPeerId(handler.engine().getSession()).equals(route.nodeId())) {
                    continuation.run();
                } else {
                    throw new SSLPeerUnverifiedException("the certificate is not that of node " + route.nodeId());
                }
            } catch (SSLPeerUnverifiedException e) {
                closeConnection(e);
            }
        });
    }

    private void closeConnection(Throwable cause) {
        if (!closed) {
            closed = true;
            evictFromPool();
            multiplexer.failStreams(cause);
            if (getChannel().isRegistered()) {
                var _ = getChannel().close();
            }
        }
    }

    private void sendPackets(PacketWriter out) {
        var _ = getChannel()
                .writeAndFlush(
                        Unpooled.wrappedBuffer(out.drainBytes()), getChannel().voidPromise());
    }

    private Channel getChannel() {
        return requireNonNull(channel);
    }
}
