package io.quorate.node.migration;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one function on one thread: promptly after each request, and otherwise after the delay that it returned. */
final class StepScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StepScheduler.class);
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

    private final Semaphore requests = new Semaphore(0);
    private final Thread thread;
    private volatile boolean closed;

    StepScheduler(String threadName, Supplier<Duration> step) {
        thread = Thread.ofPlatform().name(threadName).daemon().unstarted(() -> runSteps(step));
    }

    void start() {
        thread.start();
    }

    /** Thread-safe, and never blocks. Requests that arrive during a step cause one more step. */
    void requestStep() {
        requests.release();
    }

    private void runSteps(Supplier<Duration> step) {
        try {
            while (!closed) {
                if (requests.tryAcquire(runStep(step).toNanos(), TimeUnit.NANOSECONDS)) {
                    requests.drainPermits();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Duration runStep(Supplier<Duration> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            LOG.error("a step of thread {} failed", thread.getName(), e);
            return FAILURE_DELAY;
        }
    }

    @Override
    public void close() {
        closed = true;
        requestStep();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
