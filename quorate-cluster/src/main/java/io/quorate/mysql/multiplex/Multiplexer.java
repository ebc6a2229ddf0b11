package io.quorate.mysql.multiplex;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * One end of a connection that carries many streams, each of which is a {@link Channel} of its own. Streams share
 * system calls and thread wake-ups, which are most of the cost of a relayed request (journal/router-cost.md).
 *
 * <p>Only one end opens streams, and it may do so before this handler is in a pipeline. Confined to the connection's
 * event loop, which also runs all streams.
 */
public final class Multiplexer extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int FORMAT_VERSION = 1;

    /** The owner of one end of the connection. */
    public interface Listener {
        /** Returns the handler of a stream that the other end has opened. */
        ChannelHandler acceptStream(Channel stream);

        /** Called each time the last open stream closes. */
        default void handleIdle() {}
    }

    private final EventLoop eventLoop;
    private final Listener listener;
    private final FrameWriter writer;
    private final IntObjectMap<StreamChannel> streams = new IntObjectHashMap<>();

    /** The streams that wait for the connection to become writable, in the order in which they continue. */
    private final SequencedSet<StreamChannel> blockedStreams = new LinkedHashSet<>();

    private int lastStreamId;
    private long headerBits;
    private int headerByteCount;
    private int bodyStreamId;
    private int missingBodyBytes;

    public Multiplexer(EventLoop eventLoop, Listener listener) {
        this.eventLoop = eventLoop;
        this.listener = listener;
        writer = new FrameWriter(eventLoop);
    }

    /** Opens a stream, which accepts writes at once. */
    public Channel openStream(ChannelHandler handler) {
        do {
            lastStreamId++;
        } while (streams.containsKey(lastStreamId));
        writer.writeHeader(new FrameHeader(lastStreamId, FrameHeader.Type.OPEN, FORMAT_VERSION));
        return registerStream(lastStreamId, _ -> handler);
    }

    /** Hands the frames of the connection of {@code stream} to its socket now, and not after the running task. */
    public static void flushConnection(Channel stream) {
        ((StreamChannel) stream).flushConnection();
    }

    /** Lets the other end have {@code byteCount} bytes of {@code stream} in transit, unless it may have more already. */
    public static void raiseWindow(Channel stream, int byteCount) {
        ((StreamChannel) stream).raiseWindow(byteCount);
    }

    /** Reports {@code cause} to every stream and closes it. The caller closes the connection. */
    public void failStreams(Throwable cause) {
        writer.close();
        List<StreamChannel> failedStreams = List.copyOf(streams.values());
        streams.clear();
        for (StreamChannel stream : failedStreams) {
            var _ = stream.pipeline().fireExceptionCaught(cause).close();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        writer.setConnection(context.channel());
        resumeBlockedStreams();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (input.isReadable() && context.channel().isOpen()) {
            if (missingBodyBytes > 0) {
                readBody(input);
            } else if (readHeader(input)) {
                handleHeader(FrameHeader.decode(headerBits));
            }
        }
        // Responses need not wait until the event loop has served its other connections.
        if (!writer.isTicking) {
            writer.flushFrames();
        }
    }

    public void setTick(java.util.function.LongSupplier tickNanos) {
        writer.tickNanos = tickNanos;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // This event can occur inside a stream's write.
        eventLoop.execute(this::resumeBlockedStreams);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        failStreams(new ClosedChannelException());
    }

    FrameWriter getWriter() {
        return writer;
    }

    void addBlockedStream(StreamChannel stream) {
        blockedStreams.add(stream);
    }

    void removeStream(StreamChannel stream) {
        blockedStreams.remove(stream);
        if (streams.remove(stream.getStreamId()) != null) {
            writer.writeHeader(new FrameHeader(stream.getStreamId(), FrameHeader.Type.CLOSE, 0));
            if (streams.isEmpty()) {
                listener.handleIdle();
            }
        }
    }

    private Channel registerStream(int streamId, Function<Channel, ChannelHandler> handlerFactory) {
        StreamChannel stream = new StreamChannel(this, streamId);
        streams.put(streamId, stream);
        stream.pipeline().addLast(handlerFactory.apply(stream));
        return eventLoop.register(stream).channel();
    }

    private void resumeBlockedStreams() {
        while (!blockedStreams.isEmpty() && writer.isWritable()) {
            blockedStreams.removeFirst().flush();
        }
    }

    /** Returns whether {@code headerBits} is complete. */
    private boolean readHeader(ByteBuf input) {
        if (headerByteCount == 0 && input.isReadable(FrameHeader.BYTES)) {
            headerBits = input.readLong();
        } else {
            headerBits = headerBits << Byte.SIZE | input.readUnsignedByte();
            headerByteCount = (headerByteCount + 1) % FrameHeader.BYTES;
        }
        return headerByteCount == 0;
    }

    /** Frames of an unknown stream are ignored, because they were in transit when this end closed it. */
    private void handleHeader(FrameHeader header) {
        switch (header.type()) {
            case OPEN -> acceptStream(header.streamId(), header.value());
            case DATA -> {
                bodyStreamId = header.streamId();
                missingBodyBytes = header.value();
            }
            case CREDIT -> findStream(header.streamId()).ifPresent(stream -> stream.addSendCredit(header.value()));
            case CLOSE -> findStream(header.streamId()).ifPresent(StreamChannel::handleRemoteClose);
        }
    }

    private void readBody(ByteBuf input) {
        ByteBuf data = input.readSlice(Math.min(missingBodyBytes, input.readableBytes()));
        missingBodyBytes -= data.readableBytes();
        findStream(bodyStreamId).ifPresent(stream -> stream.receiveData(data.retain()));
    }

    private Optional<StreamChannel> findStream(int streamId) {
        return Optional.ofNullable(streams.get(streamId));
    }

    private void acceptStream(int streamId, int formatVersion) {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("cannot open a stream: format version=%d, expected version=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        if (streams.containsKey(streamId)) {
            throw new CorruptedFrameException("the stream with id=" + streamId + " is already open");
        }
        registerStream(streamId, listener::acceptStream);
    }
}
