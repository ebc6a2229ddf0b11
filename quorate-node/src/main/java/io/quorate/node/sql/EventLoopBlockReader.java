package io.quorate.node.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandler;
import io.quorate.cluster.NettyTransport;
import io.quorate.platform.AioBlockReader;
import io.quorate.platform.BlockFile;
import io.quorate.platform.BlockReader;
import io.quorate.platform.EventDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the asynchronous reads of one event loop (journal/asynchronous-reads.md). The first read opens the kernel's
 * context, because all processes of a host share {@code fs.aio-max-nr}. Confined to that loop.
 */
final class EventLoopBlockReader implements BlockReader {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoopBlockReader.class);
    private static final Duration EXPIRY_INTERVAL = AioBlockReader.READ_TIMEOUT.dividedBy(4);
    private static final Duration REOPEN_DELAY = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final IoHandler ioHandler;
    private final int slotCount;
    private final ArrayDeque<Callback> refusedReads = new ArrayDeque<>();
    private @Nullable AioBlockReader reader;
    private @Nullable IOException refusal;
    private boolean isRefusalLogged;
    private boolean isExpiryScheduled;

    EventLoopBlockReader(EventLoop loop, IoHandler ioHandler, int slotCount) {
        this.loop = loop;
        this.ioHandler = ioHandler;
        this.slotCount = slotCount;
        if (!NettyTransport.canWatchDescriptors()) {
            refusal = new IOException("asynchronous reads need Netty's epoll transport");
        }
    }

    /** Returns null while reads would be refused. */
    @Nullable
    BlockReader findUsableReader() {
        return refusal == null ? this : null;
    }

    @Override
    public void startRead(BlockFile file, long offset, int length, Callback callback) {
        if (reader == null && refusal == null) {
            openReader();
        }
        if (reader != null) {
            reader.startRead(file, offset, length, callback);
        } else {
            refusedReads.addLast(callback);
        }
    }

    private void openReader() {
        try {
            EventDescriptor completions = new EventDescriptor();
            try {
                reader = AioBlockReader.openForEventLoop(slotCount, completions);
                NettyTransport.watchDescriptor(ioHandler, completions, reader::completeReads);
            } catch (IOException e) {
                completions.close();
                throw e;
            }
        } catch (IOException e) {
            if (reader != null) {
                reader.close();
                reader = null;
            }
            if (!isRefusalLogged) {
                isRefusalLogged = true;
                LOG.warn("cache misses use worker threads, which costs more processor time: {}", e.getMessage());
            }
            refusal = e;
            schedule(() -> refusal = null, REOPEN_DELAY);
        }
    }

    /** The loop calls this once in each iteration, before it waits for events. */
    void submitReads() {
        while (refusal != null && !refusedReads.isEmpty()) {
            refusedReads.removeFirst().handleFailure(refusal);
        }
        if (reader != null && reader.hasReads()) {
            reader.submitReads();
            if (!isExpiryScheduled) {
                isExpiryScheduled = true;
                schedule(this::expireReads, EXPIRY_INTERVAL);
            }
        }
    }

    private void expireReads() {
        isExpiryScheduled = false;
        if (reader != null) {
            // After a pause of this process, the reads have ended and are not late.
            reader.completeReads();
            reader.expireReads();
        }
    }

    private void schedule(Runnable task, Duration delay) {
        if (!loop.isShuttingDown()) {
            var _ = loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void waitForReads() {
        throw new IllegalStateException("an event loop must not wait for reads");
    }

    /** Fails the pending reads. Those that start later fail in the next call of this method or {@link #submitReads}. */
    void closeReader() {
        refusal = new IOException("the event loop is shutting down");
        if (reader != null) {
            reader.close();
        }
        submitReads();
    }
}
