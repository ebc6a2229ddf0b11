package io.quorate.importer;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads and connections of one run of an import. The first failure ends them all: it closes the connections, and
 * every wait then throws. No thread is interrupted. Thread-safe.
 */
final class RunScope {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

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

    void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            sleepFor(POLL_INTERVAL);
        }
    }
}
