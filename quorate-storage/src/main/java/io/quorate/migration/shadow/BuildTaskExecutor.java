package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one build on the apply thread, in order, and only while it has no {@link DeferredChange}, because
 * they assume that every applied write is recorded. Its state is confined to the apply thread.
 */
final class BuildTaskExecutor implements ApplyExecutor {
    private final ApplyExecutor applyExecutor;
    private final Throttle throttle;
    private final Queue<Consumer<Batch>> waitingTasks = new ArrayDeque<>();

    /** Null unless a call of {@link #runStep} is queued. */
    private @Nullable Capture deferringCapture;

    BuildTaskExecutor(ApplyExecutor applyExecutor, Throttle throttle) {
        this.applyExecutor = applyExecutor;
        this.throttle = throttle;
    }

    /** Thread-safe. A task that is waiting when the build is cancelled never runs. */
    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Consumer<Batch> action = batch -> {
            T value = task.apply(batch);
            batch.runAfterWrite(() -> result.complete(value));
        };
        return applyExecutor
                .submit(batch -> {
                    if (deferringCapture == null) {
                        action.accept(batch);
                    } else {
                        waitingTasks.add(action);
                    }
                    return true;
                })
                .thenCompose(_ -> result);
    }

    /** Records the deferred changes of {@code capture} in steps between the batches of apply. */
    void scheduleDeferredChanges(Capture capture) {
        if (deferringCapture == null) {
            var _ = applyExecutor.submit(this::runStep);
        }
        deferringCapture = capture;
    }

    private boolean runStep(Batch batch) {
        Capture capture = deferringCapture;
        if (capture == null || throttle.isCancelled() || (!capture.hasDeferredChanges() && waitingTasks.isEmpty())) {
            deferringCapture = null;
            return false;
        }
        if (capture.hasDeferredChanges()) {
            capture.recordDeferredChanges(batch);
        } else {
            waitingTasks.remove().accept(batch);
        }
        var _ = applyExecutor.submit(this::runStep);
        return true;
    }
}
