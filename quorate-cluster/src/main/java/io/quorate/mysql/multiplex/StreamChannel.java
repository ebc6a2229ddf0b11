package io.quorate.mysql.multiplex;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.nio.channels.AlreadyBoundException;
import java.nio.channels.AlreadyConnectedException;
import org.jspecify.annotations.Nullable;

/**
 * One byte stream of a {@link Multiplexer}. It behaves like a socket whose buffer holds {@link #WINDOW_BYTES}: a write
 * completes once the other end has granted credit for it, and a stream grants none while auto-read is off. Bytes that
 * already had credit are still delivered, so a stream that does not read never delays another.
 */
final class StreamChannel extends AbstractChannel {
    static final int WINDOW_BYTES = 256 << 10;

    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final Multiplexer multiplexer;
    private final FrameWriter writer;
    private final int streamId;
    private long sendCreditBytes = WINDOW_BYTES;

    /** The bytes received since the last grant of credit. */
    private int receivedBytes;

    private int windowBytes = WINDOW_BYTES;
    private volatile boolean open = true;

    StreamChannel(Multiplexer multiplexer, int streamId) {
        super(null);
        this.multiplexer = multiplexer;
        this.streamId = streamId;
        writer = multiplexer.getWriter();
    }

    int getStreamId() {
        return streamId;
    }

    void receiveData(ByteBuf data) {
        receivedBytes += data.readableBytes();
        pipeline().fireChannelRead(data).fireChannelReadComplete();
    }

    void addSendCredit(int byteCount) {
        sendCreditBytes += byteCount;
        flush();
    }

    void raiseWindow(int byteCount) {
        if (open && byteCount > windowBytes) {
            writer.writeHeader(new FrameHeader(streamId, FrameHeader.Type.CREDIT, byteCount - windowBytes));
            windowBytes = byteCount;
        }
    }

    void flushConnection() {
        writer.flushFrames();
    }

    void handleRemoteClose() {
        var _ = close();
    }

    /** Netty calls this after each read while auto-read is on, and when it is turned on. */
    @Override
    protected void doBeginRead() {
        if (open && receivedBytes >= WINDOW_BYTES / 2) {
            writer.writeHeader(new FrameHeader(streamId, FrameHeader.Type.CREDIT, receivedBytes));
            receivedBytes = 0;
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer output) {
        while (sendCreditBytes > 0 && output.current() instanceof ByteBuf data) {
            if (!writer.isWritable()) {
                multiplexer.addBlockedStream(this);
                return;
            }
            int byteCount = Math.clamp(sendCreditBytes, 0, Math.min(data.readableBytes(), FrameWriter.MAX_BATCH_BYTES));
            sendCreditBytes -= byteCount;
            writer.writeData(streamId, data, byteCount);
            output.removeBytes(byteCount);
        }
    }

    @Override
    protected void doClose() {
        open = false;
        multiplexer.removeStream(this);
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress localAddress) {
        throw new AlreadyBoundException();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remoteAddress, SocketAddress localAddress, ChannelPromise promise) {
                promise.tryFailure(new AlreadyConnectedException());
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected @Nullable SocketAddress localAddress0() {
        return null;
    }

    @Override
    protected @Nullable SocketAddress remoteAddress0() {
        return null;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }
}
