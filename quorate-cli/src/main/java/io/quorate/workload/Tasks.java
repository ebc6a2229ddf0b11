package io.quorate.workload;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background tasks on virtual threads that end together. Closing interrupts them, which also closes any socket on which
 * one is blocked, and rethrows the first unexpected exception. Thread-safe.
 */
public final class Tasks implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Tasks.class);
    private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(100);

    private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private volatile boolean running = true;

    /** Runs {@code tasks} on at most {@code threadCount} platform threads and returns their results in order. */
    public static <T> List<T> runInParallel(String operation, int threadCount, List<Callable<T>> tasks) {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw OperationException.ofFailure("cannot " + operation, Objects.requireNonNullElse(e.getCause(), e));
        } catch (InterruptedException e) {
            throw propagateInterrupt();
        }
    }

    /** Returns the result of {@code task}, or interrupts it and returns nothing if {@code deadline} expires first. */
    public static <T> Optional<T> callBeforeDeadline(String name, Deadline deadline, Supplier<T> task) {
        if (deadline.isExpired()) {
            return Optional.empty();
        }
        FutureTask<T> future = new FutureTask<>(task::get);
        Thread.ofPlatform().name(name).daemon().start(future);
        try {
            return Optional.of(future.get(deadline.getRemaining().toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException e) {
            return Optional.empty();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                throw failure;
            }
            throw new IllegalStateException("task " + name + " failed", e);
        } catch (InterruptedException e) {
            throw propagateInterrupt();
        } finally {
            future.cancel(true);
        }
    }

    /** Sets the thread's interrupt flag and returns the exception that ends a task normally. */
    public static CancellationException propagateInterrupt() {
        Thread.currentThread().interrupt();
        return new CancellationException("thread was interrupted");
    }

    public boolean isRunning() {
        return running;
    }

    public void start(String name, Runnable task) {
        startThread(Thread.ofVirtual(), name, task);
    }

    /** For a task with long system calls, which would block a carrier thread of the load generator. */
    public void startOnPlatformThread(String name, Runnable task) {
        startThread(Thread.ofPlatform().daemon(), name, task);
    }

    private void startThread(Thread.Builder builder, String name, Runnable task) {
        threads.add(builder.name(name).start(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                if (!running && Thread.currentThread().isInterrupted()) {
                    return;
                }
                if (failure.compareAndSet(null, OperationException.ofFailure("task " + name + " failed", e))) {
                    LOGGER.error("task {} failed", name, e);
                }
            }
        }));
    }

    /** Ends the tasks, and interrupts only those that still run after {@code gracePeriod}. */
    public void stop(Duration gracePeriod) {
        running = false;
        try {
            long deadlineNanos = Timing.getNanos() + gracePeriod.toNanos();
            for (Thread thread : threads) {
                thread.join(Duration.ofNanos(deadlineNanos - Timing.getNanos()));
            }
            threads.forEach(Thread::interrupt);
            for (Thread thread : threads) {
                while (!thread.join(INTERRUPT_INTERVAL)) {
                    thread.interrupt();
                }
            }
        } catch (InterruptedException e) {
            threads.forEach(Thread::interrupt);
            throw propagateInterrupt();
        }
        RuntimeException firstFailure = failure.getAndSet(null);
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    @Override
    public void close() {
        stop(Duration.ZERO);
    }
}
