package io.quorate.node.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Orders the slices that the connections of one event loop have ready. The oldest frame goes first, so a majority has a
 * large entry in half the time in which all replicas would get it together (journal/large-transactions.md). A connection
 * whose socket is full has no slice ready, and delays no other. Confined to that loop.
 */
final class SliceScheduler {
    /** A slice that has waited this long goes first, because a replica takes a silence for a failure of the primary. */
    static final Duration MAX_WAIT = Duration.ofMillis(25);

    /** The frame number of a slice that precedes those of all numbered frames. */
    static final long FIRST_FRAME_NUMBER = 0;

    private record Slice(long frameNumber, long readyNanos, Runnable writeAction) {}

    private final Executor executor;
    private final LongSupplier nanoClock;

    /** In the order of {@code readyNanos}. {@code executor} has one task for each. */
    private final List<Slice> slices = new ArrayList<>();

    private long lastFrameNumber = FIRST_FRAME_NUMBER;

    SliceScheduler(Executor executor, LongSupplier nanoClock) {
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    long allocateFrameNumber() {
        return ++lastFrameNumber;
    }

    void addSlice(long frameNumber, Runnable writeAction) {
        slices.add(new Slice(frameNumber, nanoClock.getAsLong(), writeAction));
        executor.execute(this::writeNextSlice);
    }

    private void writeNextSlice() {
        Slice next = nanoClock.getAsLong() - slices.getFirst().readyNanos() >= MAX_WAIT.toNanos()
                ? slices.getFirst()
                : Collections.min(slices, Comparator.comparingLong(Slice::frameNumber));
        slices.remove(next);
        next.writeAction().run();
    }
}
