package io.quorate.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.quorate.replication.message.MessageCodec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Writes frames to a channel in order. A large frame is encrypted and sent one slice at a time, as the socket accepts
 * it, so that it never occupies the event loop for long. Confined to the event loop.
 */
final class FrameWriter {
    static final int SLICE_BYTES = 512 << 10;

    private static final FastThreadLocal<SliceScheduler> SCHEDULERS = new FastThreadLocal<>();

    private record QueuedFrame(ByteBuf bytes, long number) {}

    private final Channel channel;
    private final Runnable progressListener;
    /** The unsent part of a large frame, and the frames that follow it. */
    private final Queue<QueuedFrame> backlog = new ArrayDeque<>();

    private long backlogBytes;
    private boolean flushNeeded;

    /** Calls {@code progressListener} whenever the socket has accepted a slice and more of its frame remains. */
    FrameWriter(Channel channel, Runnable progressListener) {
        this.channel = channel;
        this.progressListener = progressListener;
    }

    boolean isWritable() {
        return channel.isWritable() && backlogBytes < MessageCodec.MAX_MESSAGE_BYTES;
    }

    void writeFrame(ByteBuf frame) {
        if (backlog.isEmpty() && frame.readableBytes() <= SLICE_BYTES) {
            var _ = channel.write(frame);
            flushNeeded = true;
            return;
        }
        backlog.add(new QueuedFrame(
                frame,
                frame.readableBytes() <= SLICE_BYTES
                        ? SliceScheduler.FIRST_FRAME_NUMBER
                        : getScheduler().allocateFrameNumber()));
        backlogBytes += frame.readableBytes();
        if (backlog.size() == 1) {
            scheduleSlice();
        }
    }

    void flushFrames() {
        if (flushNeeded) {
            flushNeeded = false;
            channel.flush();
        }
    }

    private SliceScheduler getScheduler() {
        SliceScheduler scheduler = SCHEDULERS.getIfExists();
        if (scheduler == null) {
            EventLoop eventLoop = channel.eventLoop();
            // A scheduled task, unlike an executed one, lets the event loop read its sockets first.
            scheduler = new SliceScheduler(
                    task -> {
                        var _ = eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
                    },
                    System::nanoTime);
            SCHEDULERS.set(scheduler);
        }
        return scheduler;
    }

    private void scheduleSlice() {
        getScheduler().addSlice(backlog.element().number(), this::writeSlice);
    }

    private void writeSlice() {
        ByteBuf frame = backlog.element().bytes();
        if (frame.readerIndex() > 0) {
            progressListener.run();
        }
        ByteBuf slice = frame.readRetainedSlice(Math.min(SLICE_BYTES, frame.readableBytes()));
        backlogBytes -= slice.readableBytes();
        channel.writeAndFlush(slice).addListener(result -> {
            while (!backlog.isEmpty()
                    && !(result.isSuccess() && backlog.element().bytes().isReadable())) {
                backlog.remove().bytes().release();
            }
            if (!backlog.isEmpty()) {
                scheduleSlice();
            }
        });
    }
}
