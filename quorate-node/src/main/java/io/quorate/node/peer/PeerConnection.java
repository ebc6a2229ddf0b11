package io.quorate.node.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.quorate.cluster.Address;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.MessageCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection to a peer: framing, the {@link Hello} exchange and liveness checks. A frame is a four-byte length,
 * a type byte and a body. Confined to the event loop.
 *
 * <p>The hello is the first frame in each direction. On a replication connection, the second is a ping whose body is the
 * sender's peer address as text. Later pings are empty, and are sent while the connection is idle.
 */
final class PeerConnection extends ByteToMessageDecoder {
    static final byte PROTOCOL_FRAME = 3;
    static final byte APPLICATION_FRAME = 4;
    static final byte STORAGE_FRAME = 5;

    /** Sent only from group version 4 on. */
    static final byte HEALTH_FRAME = 6;

    private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
    private static final byte HELLO_FRAME = 1;
    private static final byte PING_FRAME = 2;
    private static final int PREFIX_BYTES = Integer.BYTES + 1;
    private static final int MAX_HELLO_BYTES = 1024;
    private static final int CHECK_INTERVAL_MILLIS = 500;
    /** Closing a silent connection avoids waiting for TCP's retransmission backoff once a partition ends. */
    private static final int MAX_SILENT_CHECK_COUNT = 5;

    /** Receives the events of a connection. */
    interface Listener {
        /** Returns the event loop on which to run the connection, or null for that of replication. */
        default @Nullable EventLoop getEventLoop() {
            return null;
        }

        /** The peer is authenticated and belongs to the group. */
        default void onEstablished(PeerConnection connection) {}

        /** The peer listens on {@code address}. Its other frames follow. */
        default void onAddressAnnounced(PeerConnection connection, String address) {}

        /** {@code body} is valid only during the call. */
        void onFrame(PeerConnection connection, byte type, ByteBuf body);

        /** Part of a large frame has been sent or received. */
        default void onTransferProgress(PeerConnection connection) {}

        /** Called for established connections only. */
        default void onClosed(PeerConnection connection) {}
    }

    /** What the connecting side asks for. */
    record Target(NodeId peer, String service) {}

    private final Channel channel;
    private final FrameWriter writer;
    private final String group;
    private final @Nullable Target target;
    private final Function<String, @Nullable Listener> listenersByService;
    private @Nullable Listener listener;
    private @Nullable NodeId peer;
    private @Nullable Future<?> livenessChecks;
    private int silentCheckCount;
    private boolean writtenSinceCheck;
    /** The received part of a large frame, from its type byte on. It is allocated once, at its final size. */
    private @Nullable ByteBuf partialFrame;

    /** {@code target} is null on the accepting side. */
    PeerConnection(
            Channel channel,
            String group,
            @Nullable Target target,
            Function<String, @Nullable Listener> listenersByService) {
        this.channel = channel;
        this.group = group;
        this.target = target;
        this.listenersByService = listenersByService;
        writer = new FrameWriter(channel, this::reportProgress);
    }

    NodeId getPeer() {
        return Objects.requireNonNull(peer);
    }

    boolean isWritable() {
        return writer.isWritable();
    }

    void writeFrame(byte type, int bodyBytes, Consumer<ByteBuffer> bodyWriter) {
        ByteBuf frame = channel.alloc().directBuffer(PREFIX_BYTES + bodyBytes);
        bodyWriter.accept(frame.writeInt(bodyBytes).writeByte(type).nioBuffer(PREFIX_BYTES, bodyBytes));
        writer.writeFrame(frame.writerIndex(PREFIX_BYTES + bodyBytes));
        writtenSinceCheck = true;
    }

    /** Writes and flushes a frame without copying {@code body}, which must not change afterwards. */
    void sendFrame(byte type, byte[] body) {
        sendFrame(type, List.of(ByteBuffer.wrap(body)));
    }

    void sendFrame(byte type, List<ByteBuffer> bodyParts) {
        ByteBuf body = Unpooled.wrappedBuffer(bodyParts.toArray(ByteBuffer[]::new));
        writer.writeFrame(Unpooled.wrappedBuffer(
                Unpooled.buffer(PREFIX_BYTES).writeInt(body.readableBytes()).writeByte(type), body));
        writtenSinceCheck = true;
        flushFrames();
    }

    /** Uses the body of a ping. */
    void announceAddress(Address address) {
        sendFrame(PING_FRAME, address.toString().getBytes(UTF_8));
    }

    void flushFrames() {
        writer.flushFrames();
    }

    void close() {
        // Closing below the TLS handler skips its close_notify, which would wait for a peer that does not read.
        ChannelHandlerContext tlsContext = channel.pipeline().firstContext();
        if (tlsContext != null) {
            var _ = tlsContext.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            peer = new NodeId(TlsContexts.getPeerId(
                    channel.pipeline().get(SslHandler.class).engine().getSession()));
            if (target != null) {
                if (!peer.equals(target.peer())) {
                    throw new SSLPeerUnverifiedException(
                            "certificate name=%s, expected name=%s".formatted(peer, target.peer()));
                }
                sendFrame(HELLO_FRAME, new Hello(group, target.service()).encode());
            }
            startLivenessChecks();
        }
    }

    private void startLivenessChecks() {
        Future<?> checks = channel.eventLoop()
                .scheduleWithFixedDelay(
                        this::checkLiveness, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> checks.cancel(false));
        livenessChecks = checks;
    }

    private void checkLiveness() {
        if (++silentCheckCount > MAX_SILENT_CHECK_COUNT) {
            close();
        } else if (!writtenSinceCheck) {
            sendFrame(PING_FRAME, new byte[0]);
        }
        writtenSinceCheck = false;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        silentCheckCount = 0;
        if (!channel.isOpen()) {
            input.skipBytes(input.readableBytes());
        }
        if (partialFrame != null) {
            continueLargeFrame(partialFrame, input);
            return;
        }
        if (input.readableBytes() < PREFIX_BYTES) {
            return;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        int maxBodyBytes = listener == null ? MAX_HELLO_BYTES : MessageCodec.MAX_MESSAGE_BYTES;
        if (bodyBytes < 0 || bodyBytes > maxBodyBytes) {
            throw new MalformedDataException("frame length=%d, limit=%d".formatted(bodyBytes, maxBodyBytes));
        }
        if (input.readableBytes() >= PREFIX_BYTES + bodyBytes) {
            handleFrame(input.skipBytes(Integer.BYTES).readByte(), input.readSlice(bodyBytes));
        } else if (bodyBytes > FrameWriter.SLICE_BYTES) {
            partialFrame =
                    Unpooled.wrappedBuffer(new byte[1 + bodyBytes]).clear().writeBytes(input.skipBytes(Integer.BYTES));
        }
    }

    private void continueLargeFrame(ByteBuf frame, ByteBuf input) {
        frame.writeBytes(input, Math.min(input.readableBytes(), frame.writableBytes()));
        if (frame.isWritable()) {
            reportProgress();
        } else {
            partialFrame = null;
            handleFrame(frame.readByte(), frame);
        }
    }

    private void reportProgress() {
        if (listener != null) {
            listener.onTransferProgress(this);
        }
    }

    private void handleFrame(byte type, ByteBuf body) {
        if (listener == null && type == HELLO_FRAME) {
            acceptHello(Hello.decode(body.nioBuffer()));
        } else if (listener != null && type >= PROTOCOL_FRAME && type <= HEALTH_FRAME) {
            listener.onFrame(this, type, body);
        } else if (listener == null || type != PING_FRAME) {
            throw new MalformedDataException("unexpected frame type=" + type);
        } else if (body.isReadable()) {
            listener.onAddressAnnounced(this, body.toString(UTF_8));
        }
    }

    private void acceptHello(Hello hello) {
        if (!hello.group().equals(group)) {
            throw new MalformedDataException(
                    "the peer is not in group=" + group + "; check its address in the cluster file");
        }
        Listener serviceListener = listenersByService.apply(hello.service());
        if (serviceListener == null) {
            throw new MalformedDataException("the peer asks for a service that this node does not offer");
        }
        listener = serviceListener;
        EventLoop serviceLoop = serviceListener.getEventLoop();
        if (serviceLoop == null || serviceLoop.inEventLoop()) {
            establishConnection(hello, serviceListener);
        } else {
            moveToEventLoop(serviceLoop, () -> establishConnection(hello, serviceListener));
        }
    }

    /** The peer sends only pings until it has the answer to its hello, so no frame is in progress. */
    private void moveToEventLoop(EventLoop eventLoop, Runnable continuation) {
        Objects.requireNonNull(livenessChecks).cancel(false);
        channel.deregister()
                .addListener(_ -> eventLoop.register(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        startLivenessChecks();
                        continuation.run();
                    }
                }));
    }

    private void establishConnection(Hello hello, Listener serviceListener) {
        if (target == null) {
            sendFrame(HELLO_FRAME, hello.encode());
        }
        serviceListener.onEstablished(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (listener != null) {
            listener.onClosed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SSLException || !(cause instanceof IOException)) {
            LOG.warn(
                    "closing a peer connection: peer={}, address={}, error={}",
                    peer,
                    channel.remoteAddress(),
                    cause.getMessage());
        }
        close();
    }
}
