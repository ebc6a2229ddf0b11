package io.quorate.importer;

import io.quorate.base.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads and connections of one run of an import. The first failure ends them all: it closes the connections, and
 * every wait then throws. No thread is interrupted. Thread-safe.
 */
final class RunScope {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** Shorter waits are routine, and are not reported. */
    private static final Duration MIN_REPORTED_WAIT = Duration.ofSeconds(1);

    /** A period in which a thread of the run waits. */
    final class Wait implements AutoCloseable {
        private final Deadline reportTime = Deadline.after(MIN_REPORTED_WAIT);
        private final Supplier<String> reason;

        private Wait(Supplier<String> reason) {
            this.reason = reason;
        }

        @Override
        public void close() {
            waits.remove(this);
        }
    }

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final List<Wait> waits = new CopyOnWriteArrayList<>();

    void startThread(String name, Runnable task) {
        Thread.ofPlatform().daemon().name("import-" + name).start(() -> {
            try {
                task.run();
            } catch (RuntimeException | LinkageError | StackOverflowError e) {
                endRun(e);
            }
        });
    }

    /** Runs {@code step} until the run ends, with a pause of {@code interval} after each time. */
    void startLoop(String name, Duration interval, Runnable step) {
        startThread(name, () -> {
            while (true) {
                step.run();
                sleepFor(interval);
            }
        });
    }

    ExecutorService createThreadPool(String name, int threadCount) {
        ExecutorService pool = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().daemon().name("import-" + name + "-", 1).factory());
        addCleanup(pool::shutdown);
        return pool;
    }

    /** Runs {@code action} when the run ends, or now if it has. */
    void addCleanup(Runnable action) {
        var _ = failure.thenRun(action);
    }

    void endRun(Throwable cause) {
        failure.complete(cause instanceof CompletionException ? Objects.requireNonNull(cause.getCause()) : cause);
    }

    @Nullable
    Throwable getFailure() {
        return failure.isDone() ? failure.join() : null;
    }

    void checkRunning() {
        if (failure.isDone()) {
            throw new CancellationException("the run has ended");
        }
    }

    void sleepFor(Duration duration) {
        LockSupport.parkNanos(duration.toNanos());
        checkRunning();
    }

    /** Reports {@code reason}, which any thread may call, until the result is closed. */
    Wait beginWait(Supplier<String> reason) {
        Wait wait = new Wait(reason);
        waits.add(wait);
        return wait;
    }

    /** Returns the reason of the latest long wait, which is the innermost of its thread. */
    Optional<String> findWaitReason() {
        return waits.stream()
                .filter(wait -> wait.reportTime.isExpired())
                .reduce((_, later) -> later)
                .map(wait -> wait.reason.get());
    }

    void waitUntil(Supplier<String> reason, BooleanSupplier condition) {
        try (var _ = beginWait(reason)) {
            waitUntil(condition);
        }
    }

    void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            sleepFor(POLL_INTERVAL);
        }
    }
}
