package io.quorate.router;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Lets a busy event loop poll briefly for its next event before it sleeps, because waking a thread takes longer than
 * relaying a request (journal/router-cost.md). A lightly loaded loop does not poll. Confined to its event loop.
 */
final class PollingSelectStrategy implements SelectStrategy {
    static final long MAX_POLL_NANOS = 100_000;

    private static final long PERIOD_NANOS = 20_000_000;
    private static final int MIN_WAITS_PER_PERIOD = 40;

    private final LongSupplier clock;
    private long periodStartNanos;
    private int waitCount;
    private boolean pollingEnabled;
    private boolean waiting;
    private long waitStartNanos;

    PollingSelectStrategy(LongSupplier clock) {
        this.clock = clock;
        periodStartNanos = clock.getAsLong();
    }

    /** Returns the number of ready channels, which may be 0, or {@link #SELECT} to sleep until the next event. */
    @Override
    @SuppressWarnings("ThreadPriorityCheck") // The yield only lets a thread that this one woke run sooner.
    public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
        if (hasTasks) {
            waiting = false;
            return poller.get();
        }
        long nowNanos = clock.getAsLong();
        if (waiting) {
            Thread.yield();
        } else {
            startWait(nowNanos);
        }
        int strategy = pollingEnabled && nowNanos - waitStartNanos < MAX_POLL_NANOS ? poller.get() : SELECT;
        waiting = strategy == 0;
        return strategy;
    }

    private void startWait(long nowNanos) {
        waitStartNanos = nowNanos;
        waitCount++;
        long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
        if (periodCount > 0) {
            pollingEnabled = waitCount >= periodCount * MIN_WAITS_PER_PERIOD;
            periodStartNanos = nowNanos;
            waitCount = 0;
        }
    }
}
