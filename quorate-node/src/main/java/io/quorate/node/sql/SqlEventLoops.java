package io.quorate.node.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.quorate.cluster.NettyTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The event loops that run statements. Direct sessions use only as many of them as the load needs. Thread-safe. */
final class SqlEventLoops {
    /** The disk reads that one loop may have in flight. */
    private static final int READ_SLOT_COUNT = 128;

    private final ActiveLoopCount activeLoops;
    private final EventLoopGroup group;
    private final List<EventLoop> loops = new ArrayList<>();
    private final AtomicInteger sessionCounter = new AtomicInteger();

    SqlEventLoops(int maxCount, BooleanSupplier isMigrating, BooleanSupplier isPrimary, IntSupplier lockWaitCounter) {
        this(maxCount, READ_SLOT_COUNT, isMigrating, isPrimary, lockWaitCounter);
    }

    SqlEventLoops(int maxCount, int readSlotCount, BooleanSupplier isMigrating, BooleanSupplier isPrimary, IntSupplier lockWaitCounter) {
        activeLoops = new ActiveLoopCount(maxCount, isMigrating, isPrimary, lockWaitCounter, System.nanoTime());
        group = NettyTransport.createEventLoopGroup(
                "sql",
                maxCount,
                handler -> new MeteredIoHandler(
                        handler,
                        activeLoops,
                        ioHandler -> new EventLoopBlockReader(getCurrentLoop(), ioHandler, readSlotCount)));
        group.forEach(loop -> loops.add((EventLoop) loop));
    }

    private EventLoop getCurrentLoop() {
        return loops.stream().filter(EventLoop::inEventLoop).findFirst().orElseThrow();
    }

    EventLoopGroup getGroup() {
        return group;
    }

    /** More loops than this make the batches of routers smaller, and each statement costlier (journal/write-tail.md). */
    List<EventLoop> listRouterLoops() {
        return loops.stream()
                .limit(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2))
                .toList();
    }

    /** Returns, for a new session, the source of the loop on which it should currently run. */
    Supplier<EventLoop> createLoopSelector() {
        int sessionNumber = sessionCounter.getAndIncrement();
        return () -> loops.get(Math.floorMod(sessionNumber, activeLoops.getCount()));
    }
}
