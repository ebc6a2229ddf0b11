package io.quorate.node.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.quorate.cluster.NettyTransport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The event loops that run statements. Direct sessions use only as many of them as the load needs. Thread-safe. */
final class SqlEventLoops {
    /** The disk reads that one loop may have in flight. */
    private static final int READ_SLOT_COUNT = 128;

    private final ActiveLoopCount activeLoops;
    private final EventLoopGroup group;
    private final List<EventLoop> loops = new ArrayList<>();
    private final AtomicInteger sessionCounter = new AtomicInteger();

    SqlEventLoops(int maxCount, BooleanSupplier isMigrating) {
        this(maxCount, READ_SLOT_COUNT, isMigrating);
    }

    SqlEventLoops(int maxCount, int readSlotCount, BooleanSupplier isMigrating) {
        activeLoops = new ActiveLoopCount(maxCount, isMigrating, System.nanoTime());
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

    List<EventLoop> getLoops() {
        return Collections.unmodifiableList(loops);
    }

    /** Returns, for a new session, the source of the loop on which it should currently run. */
    Supplier<EventLoop> createLoopSelector() {
        int sessionNumber = sessionCounter.getAndIncrement();
        return () -> loops.get(Math.floorMod(sessionNumber, activeLoops.getCount()));
    }
}
