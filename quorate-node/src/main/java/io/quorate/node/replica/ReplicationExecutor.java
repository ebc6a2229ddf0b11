package io.quorate.node.replica;

import io.netty.channel.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the protocol's inputs on the replication thread, and one poll after each batch of them. After an exception the
 * protocol's state is undefined, so nothing more is run.
 */
final class ReplicationExecutor implements InputExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicationExecutor.class);
    private static final int STALL_WARNING_MILLIS = 250;
    private static final int MIN_STALL_MILLIS = 100;
    private static final long RECENT_STALL_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long REPORTED_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop eventLoop;
    private final IntSupplier poller;
    private final Consumer<Throwable> failureHandler;
    /** Initially true, so that no poll precedes {@link #start}. */
    private boolean pollQueued = true;

    private @Nullable ScheduledFuture<?> timer;
    /** When the timer is due, or when it fired if it has not been set again. Empty until the first poll has ended. */
    private OptionalLong deadlineNanos = OptionalLong.empty();

    private long lastStallNanos = System.nanoTime() - RECENT_STALL_NANOS;
    private long lastStallMillis;
    private volatile boolean stopped;

    /** {@code poller} returns the milliseconds after which it must run again if there is no input. */
    ReplicationExecutor(EventLoop eventLoop, IntSupplier poller, Consumer<Throwable> failureHandler) {
        this.eventLoop = eventLoop;
        this.poller = poller;
        this.failureHandler = failureHandler;
    }

    void start() {
        eventLoop.execute(() -> runGuarded(this::runPoll));
    }

    void shutDown() {
        stopped = true;
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Thread-safe. */
    @Override
    public void execute(Runnable input) {
        try {
            eventLoop.execute(() -> runInput(input));
        } catch (RejectedExecutionException e) {
            if (!stopped) {
                throw e;
            }
        }
    }

    @Override
    public Future<?> scheduleInput(Runnable input, long delayNanos) {
        return eventLoop.schedule(() -> runInput(input), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void runInput(Runnable input) {
        runGuarded(input);
        requestPoll();
    }

    /** Must be called on the replication thread. */
    void requestPoll() {
        if (!pollQueued && !stopped) {
            pollQueued = true;
            eventLoop.execute(() -> runGuarded(this::runPoll));
        }
    }

    /**
     * Returns whether a pause of the process or host has recently delayed a poll. Must be called on the replication
     * thread.
     */
    boolean hasStalledRecently() {
        return System.nanoTime() - lastStallNanos < RECENT_STALL_NANOS;
    }

    /** Returns the length of the current stall or of the last one within 10 s, or 0. Must be called on the replication thread. */
    long getRecentStallMillis() {
        long currentMillis = getOverdueMillis(System.nanoTime());
        return Math.max(
                currentMillis > MIN_STALL_MILLIS ? currentMillis : 0,
                System.nanoTime() - lastStallNanos < REPORTED_STALL_NANOS ? lastStallMillis : 0);
    }

    private long getOverdueMillis(long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - deadlineNanos.orElse(nowNanos));
    }

    private void runPoll() {
        pollQueued = false;
        int delayMillis = poller.getAsInt();
        // An early poll is harmless, and cheaper than moving the timer after every input.
        if (timer != null && timer.getDelay(TimeUnit.MILLISECONDS) > delayMillis) {
            timer.cancel(false);
            timer = null;
        }
        if (timer == null) {
            advanceDeadline(delayMillis);
            timer = eventLoop.schedule(() -> runInput(this::handleTimer), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void handleTimer() {
        advanceDeadline(0);
        timer = null;
    }

    /** Records an overdue deadline as a stall. One clock reading ends it and starts the next, so no stall is missed. */
    private void advanceDeadline(int delayMillis) {
        long nowNanos = System.nanoTime();
        long stallMillis = getOverdueMillis(nowNanos);
        deadlineNanos = OptionalLong.of(nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis));
        if (stallMillis > MIN_STALL_MILLIS) {
            lastStallMillis = stallMillis;
            lastStallNanos = System.nanoTime();
        }
        if (stallMillis > STALL_WARNING_MILLIS) {
            LOG.warn(
                    "the replication thread was stalled for {} ms: a garbage collection, or an overloaded or paused host",
                    stallMillis);
        }
    }

    private void runGuarded(Runnable action) {
        try {
            if (!stopped) {
                action.run();
            }
        } catch (RuntimeException | Error e) {
            stopped = true;
            failureHandler.accept(e);
        }
    }
}
