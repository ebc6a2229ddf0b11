package io.quorate.node.sql;

import io.netty.util.concurrent.FastThreadLocal;

/**
 * The time that a request waits in its socket before the current event loop reads it. A saturated loop serves each ready
 * connection once in an iteration, so that is the busy time of its last iteration.
 */
final class EventLoopDelay {
    private static final FastThreadLocal<EventLoopDelay> CURRENT = new FastThreadLocal<>() {
        @Override
        protected EventLoopDelay initialValue() {
            return new EventLoopDelay();
        }
    };

    private long delayNanos;

    private EventLoopDelay() {}

    static void recordIteration(long busyNanos) {
        CURRENT.get().delayNanos = busyNanos;
    }

    static long getDelayNanos() {
        return CURRENT.get().delayNanos;
    }
}
