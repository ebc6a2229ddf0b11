package io.quorate.base;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs one blocking call for each element of a collection, on virtual threads. */
public final class Parallel {
    private Parallel() {}

    /** Returns the results in input order. Waits for every call, then rethrows the first failure. */
    public static <T, R> List<R> mapAll(Collection<T> inputs, Function<? super T, R> function) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<R>> results = inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(() -> function.apply(input), executor))
                    .toList();
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Like {@link #mapAll}, without results and with at most {@code concurrency} calls in progress. */
    public static <T> void runAll(Collection<T> inputs, int concurrency, Consumer<? super T> action) {
        Semaphore permits = new Semaphore(concurrency, true);
        mapAll(inputs, input -> {
            permits.acquireUninterruptibly();
            try {
                action.accept(input);
                return input;
            } finally {
                permits.release();
            }
        });
    }
}
