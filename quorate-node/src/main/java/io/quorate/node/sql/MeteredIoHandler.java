package io.quorate.node.sql;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.quorate.platform.EventLoopReaders;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits the disk reads of an event loop, and reports its utilization: all time in which it does not wait for events, so
 * blocking reads and preemption count too. Confined to that loop, except for {@link #wakeup}.
 */
final class MeteredIoHandler implements IoHandler {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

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
    }

    @Override
    public int run(IoHandlerContext context) {
        if (blockReader != null) {
            blockReader.submitReads();
        }
        long startNanos = System.nanoTime();
        long sampleNanos = startNanos - sampleStartNanos;
        if (sampleNanos >= SAMPLE_NANOS) {
            activeLoops.recordSample(sampleNanos - idleNanos, sampleNanos, startNanos);
            sampleStartNanos = startNanos;
            idleNanos = 0;
            readTick();
        }
        if (tickNanos > 0 && lastEventCount > 0 && context.canBlock()) {
            long remainingNanos = lastPollNanos + tickNanos - startNanos - 50_000;
            if (remainingNanos > 20_000) {
                java.util.concurrent.locks.LockSupport.parkNanos(remainingNanos);
            }
        }
        lastPollNanos = System.nanoTime();
        int eventCount = handler.run(new MeteredContext(context));
        idleNanos += System.nanoTime() - startNanos;
        lastEventCount = eventCount;
        return eventCount;
    }

    private long tickNanos;
    private long lastPollNanos;
    private int lastEventCount;

    private void readTick() {
        try {
            String file = System.getenv("QUORATE_TICK_FILE");
            int variant = file == null ? 0 : Integer.parseInt(java.nio.file.Files.readString(java.nio.file.Path.of(file)).strip());
            tickNanos = 1000L * (variant % 10_000);
            SqlEventLoops.forcedCount = variant / 10_000;
        } catch (java.io.IOException | NumberFormatException _) {
            // The file is being replaced.
        }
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
