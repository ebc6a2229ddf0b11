package io.quorate.node.replica;

import io.quorate.store.Store;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds the replay after a crash by the processor time of apply, because small entries can be costly, as under a
 * build's expressions. Not thread-safe.
 */
final class ReplayTimeLimit {
    static final Duration MAX_UNFLUSHED_TIME = Duration.ofSeconds(10);

    private final Store store;
    private final LongSupplier applyNanoClock;
    private long flushedIndex;
    private long flushNanos;

    /** {@code applyNanoClock} returns the total processor time of the apply thread. */
    ReplayTimeLimit(Store store, LongSupplier applyNanoClock) {
        this.store = store;
        this.applyNanoClock = applyNanoClock;
    }

    /** Call it regularly. Blocks while the tables are flushed. */
    void flushIfDue() {
        long nowNanos = applyNanoClock.getAsLong();
        long index = store.getFlushedIndex();
        if (index != flushedIndex || index >= store.getAppliedIndex()) {
            flushedIndex = index;
            flushNanos = nowNanos;
        } else if (nowNanos - flushNanos >= MAX_UNFLUSHED_TIME.toNanos()) {
            flushNanos = nowNanos;
            flushedIndex = store.flush();
        }
    }
}
