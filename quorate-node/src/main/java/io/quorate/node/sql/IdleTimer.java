package io.quorate.node.sql;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ends a session that has had no command for its wait_timeout. Confined to the session's event loop. */
final class IdleTimer {
    private final Runnable endSession;
    private EventLoop eventLoop;
    private @Nullable Future<?> check;
    private long timeoutNanos;
    private long idleSinceNanos;
    private boolean idle;

    IdleTimer(EventLoop eventLoop, Runnable endSession) {
        this.eventLoop = eventLoop;
        this.endSession = endSession;
    }

    /** Keeps the scheduled check unless {@code timeout} has changed, because this runs after every command. */
    void markIdle(Duration timeout) {
        idle = true;
        idleSinceNanos = eventLoop.ticker().nanoTime();
        if (timeout.toNanos() != timeoutNanos) {
            timeoutNanos = timeout.toNanos();
            cancel();
            checkExpiry();
        }
    }

    /** Counts {@code duration}, for which the session was idle elsewhere. Call it after {@link #markIdle}. */
    void addIdleTime(Duration duration) {
        idleSinceNanos -= duration.toNanos();
        cancel();
        checkExpiry();
    }

    void markBusy() {
        idle = false;
    }

    /** Continues on {@code target}, directly after {@link #markIdle}. The calling loop must not use this timer again. */
    void moveTo(EventLoop target) {
        cancel();
        eventLoop = target;
        check = target.schedule(this::checkExpiry, timeoutNanos, TimeUnit.NANOSECONDS);
    }

    void cancel() {
        if (check != null) {
            check.cancel(false);
        }
    }

    private void checkExpiry() {
        long remainingNanos = timeoutNanos - (idle ? eventLoop.ticker().nanoTime() - idleSinceNanos : 0);
        if (remainingNanos > 0) {
            check = eventLoop.schedule(this::checkExpiry, remainingNanos, TimeUnit.NANOSECONDS);
        } else {
            endSession.run();
        }
    }
}
