package io.quorate.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs tasks on the apply thread between batches, also while apply is blocked or delayed. Thread-safe. */
public interface ApplyExecutor {
    /** Runs {@code task} with {@link Applier#runTask}, in submission order. Completes after its batch is written. */
    <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task);
}
