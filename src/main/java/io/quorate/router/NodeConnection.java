package io.quorate.router;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ConnectionInitializer;
import io.quorate.schema.ServerProperties;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.NotYetConnectedException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The router's connection to a node: logs in, over TLS unless on loopback, and then exchanges relay messages. */
final class NodeConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final int LOGIN_TIMEOUT_SECONDS = 5;
    private static final int MAX_MESSAGE_BYTES = 2 * ServerProperties.MAX_PACKET_BYTES;
    private static final Logger LOG = LoggerFactory.getLogger(NodeConnection.class);

    /** Called on the event loop, never from within {@link #open} and never after {@link #close}. */
    interface Listener {
        void handleMessage(RelayMessage message);

        /** {@code cause} is a {@code SqlException} if the node sent an error, which a retry would repeat. */
        void handleDisconnect(Throwable cause);
    }

    private final Route route;
    private final RouterContext router;
    private final RelayMessage firstMessage;
    private final Listener listener;
    private final PacketAssembler assembler =
            new PacketAssembler(size -> PacketAssembler.checkLimit(size, MAX_MESSAGE_BYTES));
    private @Nullable Channel channel;
    private boolean greeted;
    private boolean authenticated;
    private boolean closed;

    private NodeConnection(Route route, RouterContext router, RelayMessage firstMessage, Listener listener) {
        this.route = route;
        this.router = router;
        this.firstMessage = firstMessage;
        this.listener = listener;
    }

    /** Starts connecting, and sends {@code firstMessage} after the login. Call it on {@code eventLoop}. */
    static NodeConnection open(
            EventLoop eventLoop, RouterContext router, Route route, RelayMessage firstMessage, Listener listener) {
        NodeConnection connection = new NodeConnection(route, router, firstMessage, listener);
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, ConnectionInitializer.createReceiveBufferAllocator())
                .handler(connection)
                .connect(route.address());
        connection.channel = connected.channel();
        connected.addListener(result -> {
            if (!result.isSuccess()) {
                eventLoop.execute(() -> connection.failConnection(result.cause()));
            }
        });
        var _ = eventLoop.schedule(connection::checkLogin, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        return connection;
    }

    Route getRoute() {
        return route;
    }

    void sendMessage(RelayMessage message) {
        sendPackets(RelayCodec.encodeMessage(message));
    }

    /** Sends {@code message} if the socket takes it at once, and reports no further event to the listener. */
    void sendFinalMessage(RelayMessage message) {
        closed = true;
        sendMessage(message);
    }

    void setReading(boolean reading) {
        getChannel().config().setAutoRead(reading);
    }

    void close() {
        closed = true;
        if (getChannel().isRegistered()) {
            var _ = getChannel().close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        Packet packet;
        while (!closed && (packet = assembler.readPacket(input)) != null) {
            if (packet.getType() == Responses.ERROR) {
                failConnection(Responses.readError(packet));
            } else if (authenticated) {
                listener.handleMessage(RelayCodec.decodeMessage(packet));
            } else if (greeted) {
                authenticated = true;
                sendMessage(firstMessage);
            } else {
                greeted = true;
                answerGreeting(packet);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection(new EOFException("the node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException
                || cause instanceof NotYetConnectedException
                || cause instanceof DecoderException)) {
            LOG.warn("closing connection: node={}", route.nodeId(), cause);
        }
        failConnection(cause);
    }

    private void answerGreeting(Packet packet) {
        LoginRequest request = LoginRequest.create(
                Greeting.read(packet),
                RelayMessage.ROUTER_USER,
                router.credentials().adminToken(),
                route.nodeId());
        PacketWriter out = new PacketWriter().setSequenceId(packet.nextSequenceId());
        Runnable sendLogin = () -> {
            request.writeHandshakeResponse(out);
            sendPackets(out.drainBytes());
        };
        if (((InetSocketAddress) getChannel().remoteAddress()).getAddress().isLoopbackAddress()) {
            sendLogin.run();
        } else {
            request.writeTlsRequest(out);
            sendPackets(out.drainBytes());
            startTls(sendLogin);
        }
    }

    private void startTls(Runnable continuation) {
        SslHandler handler =
                router.tls().getPeerClientContext().newHandler(getChannel().alloc());
        getChannel().pipeline().addFirst(handler);
        handler.handshakeFuture().addListener(result -> {
            try {
                if (!result.isSuccess()) {
                    failConnection(result.cause());
                } else if (TlsContexts.getPeerId(handler.engine().getSession()).equals(route.nodeId())) {
                    continuation.run();
                } else {
                    throw new SSLPeerUnverifiedException("the certificate is not that of node " + route.nodeId());
                }
            } catch (SSLPeerUnverifiedException e) {
                failConnection(e);
            }
        });
    }

    private void checkLogin() {
        if (!authenticated) {
            failConnection(new TimeoutException("no login within timeout=" + LOGIN_TIMEOUT_SECONDS + " s"));
        }
    }

    private void failConnection(Throwable cause) {
        if (!closed) {
            close();
            listener.handleDisconnect(cause);
        }
    }

    private void sendPackets(byte[] packets) {
        var _ = getChannel()
                .writeAndFlush(Unpooled.wrappedBuffer(packets), getChannel().voidPromise());
    }

    private Channel getChannel() {
        return requireNonNull(channel);
    }
}
