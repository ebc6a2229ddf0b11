package io.quorate.node.sql;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.quorate.platform.EventLoopReaders;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits the disk reads of an event loop, and reports its utilization: all time in which it does not wait for events, so
 * blocking reads and preemption count too. Confined to that loop, except for {@link #wakeup}.
 */
final class MeteredIoHandler implements IoHandler {
    private final class MeteredContext implements IoHandlerContext {
        private final IoHandlerContext context;

        MeteredContext(IoHandlerContext context) {
            this.context = context;
        }

        @Override
        public boolean canBlock() {
            return context.canBlock();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return context.delayNanos(currentTimeNanos);
        }

        @Override
        public long deadlineNanos() {
            return context.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            idleNanos -= activeNanos;
        }
    }

    private final IoHandler handler;
    private final ActiveLoopCount activeLoops;
    private final Function<IoHandler, EventLoopBlockReader> readerFactory;
    private @Nullable EventLoopBlockReader blockReader;
    private long sampleStartNanos;
    private long idleNanos;

    /** The start of the last iteration, plus the time that it was idle. */
    private long busyStartNanos;

    MeteredIoHandler(
            IoHandler handler, ActiveLoopCount activeLoops, Function<IoHandler, EventLoopBlockReader> readerFactory) {
        this.readerFactory = readerFactory;
        this.handler = handler;
        this.activeLoops = activeLoops;
    }

    @Override
    public void initialize() {
        handler.initialize();
        blockReader = readerFactory.apply(handler);
        EventLoopReaders.bindToCurrentThread(blockReader::findUsableReader);
        sampleStartNanos = System.nanoTime();
        busyStartNanos = sampleStartNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (blockReader != null) {
            blockReader.submitReads();
        }
        long startNanos = System.nanoTime();
        EventLoopDelay.recordIteration(startNanos - busyStartNanos);
        long sampleNanos = startNanos - sampleStartNanos;
        if (sampleNanos >= ActiveLoopCount.SAMPLE_NANOS) {
            activeLoops.recordSample(sampleNanos - idleNanos, sampleNanos, startNanos);
            sampleStartNanos = startNanos;
            idleNanos = 0;
        }
        long previousIdleNanos = idleNanos;
        int eventCount = handler.run(new MeteredContext(context));
        idleNanos += System.nanoTime() - startNanos;
        busyStartNanos = startNanos + idleNanos - previousIdleNanos;
        return eventCount;
    }

    @Override
    public void prepareToDestroy() {
        handler.prepareToDestroy();
        closeBlockReader();
    }

    private void closeBlockReader() {
        if (blockReader != null) {
            blockReader.closeReader();
        }
    }

    @Override
    public void destroy() {
        closeBlockReader();
        handler.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return handler.register(handle);
    }

    @Override
    public void wakeup() {
        handler.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }
}
