package io.quorate.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.quorate.base.SqlException;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.Responses;
import io.quorate.mysql.multiplex.Multiplexer;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.NotYetConnectedException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges the relay messages of one session or monitor with a node. Confined to its event loop. */
final class NodeStream extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int BINLOG_WINDOW_BYTES = 1 << 20;
    private static final int FIRST_REPLY_TIMEOUT_SECONDS = 5;
    private static final Logger LOG = LoggerFactory.getLogger(NodeStream.class);

    /** Called on the event loop, never from within a method of the stream and never after {@link #close}. */
    interface Listener {
        void handleMessage(RelayMessage message);

        /** {@code cause} is a {@code SqlException} if the node sent an error, which a retry would repeat. */
        void handleDisconnect(Throwable cause);
    }

    private final Route route;
    private final Listener listener;
    private final PacketAssembler assembler =
            new PacketAssembler(size -> PacketAssembler.checkLimit(size, RelayMessage.MAX_BYTES));
    private final NodeConnection connection;
    private final Channel channel;
    private final Future<?> firstReplyTimeout;
    private long requestNanos;
    private boolean replied;
    private int pauseCount;
    private boolean closed;
    private boolean connectionLost;

    private NodeStream(EventLoop eventLoop, NodeConnection connection, Route route, Listener listener) {
        this.connection = connection;
        this.route = route;
        this.listener = listener;
        firstReplyTimeout = eventLoop.schedule(this::handleTimeout, FIRST_REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel = connection.openStream(this);
    }

    /** Opens a stream and sends {@code firstMessage}. Call it on {@code eventLoop}. */
    static NodeStream open(
            EventLoop eventLoop, RouterContext router, Route route, RelayMessage firstMessage, Listener listener) {
        NodeStream stream = new NodeStream(
                eventLoop, router.nodeConnections().getConnection(eventLoop, router, route), route, listener);
        stream.sendMessage(firstMessage);
        return stream;
    }

    Route getRoute() {
        return route;
    }

    /** Returns whether the stream ended with its whole connection, as it does when the node dies. */
    boolean hasLostConnection() {
        return connectionLost;
    }

    void sendMessage(RelayMessage message) {
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(RelayCodec.encodeMessage(message)), channel.voidPromise());
    }

    /** A request to a busy node can wait for others, unless {@code isUrgent}. */
    void sendRequest(RelayMessage.Request request, boolean isNodeBusy, boolean isUrgent) {
        requestNanos = System.nanoTime();
        connection.updateFlushInterval(isNodeBusy, route.isPrimary(), requestNanos);
        sendMessage(request);
        if (isNodeBusy && isUrgent) {
            Multiplexer.flushConnection(channel);
        }
    }

    /** Call it with the response to the last request. Returns the time since that request. */
    long recordResponse(long nowNanos) {
        connection.recordResponse(nowNanos - requestNanos);
        return nowNanos - requestNanos;
    }

    /** Stops the node from sending more than one flow-control window until {@code future} is done. */
    void pauseUntil(ChannelFuture future) {
        if (!future.isDone()) {
            pauseCount++;
            channel.config().setAutoRead(false);
            future.addListener(_ -> channel.config().setAutoRead(--pauseCount == 0));
        }
    }

    /** For a stream of the binary log, which carries 25 MB/s at peak load (journal/long-copy.md). */
    void raiseWindow() {
        Multiplexer.raiseWindow(channel, BINLOG_WINDOW_BYTES);
    }

    /** Keeps TCP from delivering any message later, and ends every stream of the connection. */
    void resetConnection() {
        connection.resetSocket();
    }

    void close() {
        closed = true;
        firstReplyTimeout.cancel(false);
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        if (!replied) {
            replied = true;
            firstReplyTimeout.cancel(false);
        }
        Packet packet;
        while (!closed && (packet = assembler.readPacket(input)) != null) {
            if (packet.getType() == Responses.ERROR) {
                failStream(Responses.readError(packet));
            } else {
                listener.handleMessage(RelayCodec.decodeMessage(packet));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failStream(new EOFException("the node closed the stream"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException
                || cause instanceof SqlException
                || cause instanceof NotYetConnectedException
                || cause instanceof DecoderException)) {
            LOG.warn("closing stream: node={}", route.nodeId(), cause);
        }
        failStream(cause);
    }

    /** The connection may be broken without TCP having noticed, so the next attempt must not share it. */
    private void handleTimeout() {
        connection.evictFromPool();
        failStream(new TimeoutException("no reply within timeout=" + FIRST_REPLY_TIMEOUT_SECONDS + " s"));
    }

    private void failStream(Throwable cause) {
        if (!closed) {
            connectionLost = connection.isClosed();
            close();
            listener.handleDisconnect(cause);
        }
    }
}
