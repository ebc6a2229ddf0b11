package io.quorate.mysql.multiplex;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames that one iteration of the event loop produces, and sends them with one system call. It never
 * waits for further frames. Confined to the connection's event loop.
 */
final class FrameWriter {
    static final int MAX_BATCH_BYTES = 64 << 10;

    private static final int INITIAL_BATCH_BYTES = 4 << 10;

    private final EventLoop eventLoop;
    private final Runnable flushTask = this::flushFrames;
    private @Nullable Channel connection;
    private @Nullable ByteBuf batch;
    private boolean closed;
    boolean isTicking;
    java.util.function.LongSupplier tickNanos = () -> 0;

    FrameWriter(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Sends the frames written so far, and all later ones, to {@code newConnection}. */
    void setConnection(Channel newConnection) {
        connection = newConnection;
        flushFrames();
    }

    boolean isWritable() {
        return !closed && connection != null && connection.isWritable();
    }

    void writeHeader(FrameHeader header) {
        if (!closed) {
            getBatch().writeLong(header.encode());
        }
    }

    /** Copies the next {@code byteCount} bytes of {@code data} without consuming them. Requires {@link #isWritable}. */
    void writeData(int streamId, ByteBuf data, int byteCount) {
        writeHeader(new FrameHeader(streamId, FrameHeader.Type.DATA, byteCount));
        if (getBatch().writeBytes(data, data.readerIndex(), byteCount).readableBytes() >= MAX_BATCH_BYTES) {
            flushFrames();
        }
    }

    void flushFrames() {
        ByteBuf frames = batch;
        if (frames != null && connection != null) {
            batch = null;
            var _ = connection.writeAndFlush(frames, connection.voidPromise());
        }
    }

    /** Sends the collected frames if there is a connection, and discards all others. */
    void close() {
        closed = true;
        flushFrames();
        if (batch != null) {
            batch.release();
            batch = null;
        }
    }

    private ByteBuf getBatch() {
        if (batch == null) {
            batch = ByteBufAllocator.DEFAULT.ioBuffer(INITIAL_BATCH_BYTES);
            long tick = tickNanos.getAsLong();
            isTicking = tick > 0;
            if (isTicking) {
                var _ = eventLoop.schedule(flushTask, tick - Math.floorMod(System.nanoTime(), tick), java.util.concurrent.TimeUnit.NANOSECONDS);
            } else {
                eventLoop.execute(flushTask);
            }
        }
        return batch;
    }
}
