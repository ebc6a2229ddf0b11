package io.quorate.base;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Operations on futures whose failure is a {@link SqlException}. */
public final class Futures {
    public static final CompletableFuture<@Nullable Void> COMPLETED = CompletableFuture.completedFuture(null);

    private Futures() {}

    /** Returns the result of a completed future, or waits for it regardless of cancellation. */
    public static <T extends @Nullable Object> T joinFuture(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof SqlException error ? error : e;
        }
    }

    /** Completes {@code future} with {@code error}, or normally if that is null. */
    public static void completeFuture(CompletableFuture<@Nullable Void> future, @Nullable SqlException error) {
        if (error == null) {
            future.complete(null);
        } else {
            future.completeExceptionally(error);
        }
    }
}
