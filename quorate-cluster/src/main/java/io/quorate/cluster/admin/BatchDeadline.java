package io.quorate.cluster.admin;

import io.netty.util.concurrent.Future;
import io.quorate.base.Deadline;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The deadline of requests that are sent at the same time. Thread-safe.
 *
 * <p>A client that opens a thousand TLS connections can be slower than the servers. The deadline therefore moves while
 * any request of the batch makes progress, so that a request in the client's own backlog is not reported as a timeout.
 */
final class BatchDeadline {
    private static final Duration EXTENSION = Duration.ofMillis(200);

    private final Duration timeout;
    private final BooleanSupplier suspended;
    private Deadline deadline;

    BatchDeadline(Duration timeout) {
        this(timeout, () -> false);
    }

    /** Creates a deadline that does not expire while {@code suspended} is true. */
    BatchDeadline(Duration timeout, BooleanSupplier suspended) {
        this.timeout = timeout;
        this.suspended = suspended;
        deadline = Deadline.after(timeout);
    }

    Duration getTimeout() {
        return timeout;
    }

    /** Returns whether {@code step} finished before the deadline. */
    boolean waitForStep(Future<?> step) {
        extendDeadline();
        while (!step.awaitUninterruptibly(getDeadline().getRemaining().toMillis())) {
            if (suspended.getAsBoolean()) {
                extendDeadline();
            } else if (getDeadline().isExpired()) {
                return false;
            }
        }
        extendDeadline();
        return true;
    }

    private synchronized Deadline getDeadline() {
        return deadline;
    }

    private synchronized void extendDeadline() {
        if (deadline.getRemaining().compareTo(EXTENSION) < 0) {
            deadline = Deadline.after(EXTENSION);
        }
    }
}
