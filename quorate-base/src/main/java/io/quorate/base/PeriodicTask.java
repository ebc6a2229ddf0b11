package io.quorate.base;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on a daemon thread until closed. A failed run is logged and does not end the repetition. */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Semaphore runRequests = new Semaphore(0);
    private volatile boolean closed;

    private PeriodicTask() {}

    /** Runs {@code action} now, and again {@code interval} after the end of each run. */
    public static PeriodicTask start(String name, Duration interval, Runnable action) {
        PeriodicTask task = new PeriodicTask();
        Thread.ofPlatform().daemon().name(name).start(() -> task.repeatAction(name, interval, action));
        return task;
    }

    /** Starts the next run without waiting for the interval. */
    public void requestRun() {
        runRequests.release();
    }

    /** Prevents further runs; one that is in progress finishes in the background. */
    @Override
    public void close() {
        closed = true;
        requestRun();
    }

    private void repeatAction(String name, Duration interval, Runnable action) {
        String lastFailure = "";
        while (!closed) {
            try {
                action.run();
                lastFailure = "";
            } catch (OperationException e) {
                if (!e.getMessage().equals(lastFailure)) {
                    LOG.warn("cannot {}: {}", name, e.getMessage());
                }
                lastFailure = e.getMessage();
            } catch (RuntimeException e) {
                LOG.error("cannot {}", name, e);
            }
            try {
                if (runRequests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS)) {
                    runRequests.drainPermits();
                }
            } catch (InterruptedException e) {
                return;
            }
        }
    }
}
