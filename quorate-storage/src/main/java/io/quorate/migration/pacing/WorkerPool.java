package io.quorate.migration.pacing;

import io.quorate.platform.BackgroundScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The threads of one build. After the first failure it starts no more jobs. Jobs must not wait for other jobs. */
public final class WorkerPool implements AutoCloseable {
    @FunctionalInterface
    public interface Job<T> {
        T run() throws IOException;
    }

    @FunctionalInterface
    public interface ElementJob<E, T> {
        T run(int index, E element) throws IOException;
    }

    @FunctionalInterface
    public interface ElementAction<E> {
        void run(E element) throws IOException;
    }

    /** A node can have 64 builds that are ready or paused. */
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final ExecutorService executor;
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    public WorkerPool(int threadCount) {
        ThreadPoolExecutor threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                BackgroundScheduler::createWorker);
        threads.allowCoreThreadTimeOut(true);
        executor = threads;
    }

    public <T> CompletableFuture<T> submit(Job<T> job) {
        return CompletableFuture.supplyAsync(() -> runJob(job), executor);
    }

    public <E, T> List<CompletableFuture<T>> submitAll(List<E> elements, ElementJob<E, T> job) {
        return IntStream.range(0, elements.size())
                .mapToObj(index -> submit(() -> job.run(index, elements.get(index))))
                .toList();
    }

    /** Returns the results in order, or throws the pool's first failure. */
    public <T> List<T> awaitAll(List<CompletableFuture<T>> jobs) {
        try {
            return jobs.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException | CancellationException e) {
            RuntimeException cause = failure.get();
            throw cause == null ? e : cause;
        }
    }

    public <T> List<T> awaitConcatenation(List<CompletableFuture<List<T>>> jobs) {
        return awaitAll(jobs).stream().flatMap(List::stream).toList();
    }

    public <E, T> List<T> runAll(List<E> elements, ElementJob<E, T> job) {
        return awaitAll(submitAll(elements, job));
    }

    public <E> void runForEach(List<E> elements, ElementAction<E> action) {
        runAll(elements, (_, element) -> {
            action.run(element);
            return element;
        });
    }

    /** Skips the queued jobs and waits for the running ones. */
    @Override
    public void close() {
        failure.compareAndSet(null, new CancellationException("the worker pool is closed"));
        executor.close();
    }

    private <T> T runJob(Job<T> job) {
        RuntimeException cause = failure.get();
        if (cause == null) {
            try {
                return job.run();
            } catch (IOException e) {
                cause = new UncheckedIOException(e);
            } catch (RuntimeException e) {
                cause = e;
            }
            failure.compareAndSet(null, cause);
        }
        throw cause;
    }
}
