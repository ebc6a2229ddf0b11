package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.migration.pacing.Throttle;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The inputs and services that stay the same across the attempts of one build. */
record BuildEnvironment(
        Store store,
        ApplyExecutor applyExecutor,
        ShadowLayout layout,
        BuildLimits limits,
        Throttle throttle,
        Runnable changeListener,
        TaskRunner taskRunner) {
    private static final long CANCELLATION_POLL_MILLIS = 10;

    ShadowPlan plan() {
        return layout.plan();
    }

    BuildEnvironment withApplyExecutor(ApplyExecutor executor) {
        return new BuildEnvironment(store, executor, layout, limits, throttle, changeListener, taskRunner);
    }

    /** Submits {@code task}, which is skipped if the build is cancelled before it starts. */
    <T> CompletableFuture<T> submitToApplyThread(Function<Batch, T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = applyExecutor.submit(batch -> {
            if (!throttle.isCancelled()) {
                T value = task.apply(batch);
                batch.runAfterWrite(() -> result.complete(value));
            }
            return true;
        });
        return result;
    }

    /** Returns the result of {@code task} once its batch is written. Cancellation ends the wait. */
    <T> T callOnApplyThread(Function<Batch, T> task) {
        return awaitResult(submitToApplyThread(task));
    }

    <T> T awaitResult(CompletableFuture<T> result) {
        while (true) {
            try {
                return result.get(CANCELLATION_POLL_MILLIS, MILLISECONDS);
            } catch (TimeoutException e) {
                throttle.checkNotCancelled();
            } catch (ExecutionException | InterruptedException e) {
                throw new CancellationException("the wait for the apply thread ended with " + e);
            }
        }
    }

    /** Runs {@code step} until it returns false, each time with its own batch. The apply thread queues the repetitions. */
    void repeatOnApplyThread(Predicate<Batch> step) {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        submitRepetition(step, completion);
        awaitResult(completion);
    }

    private void submitRepetition(Predicate<Batch> step, CompletableFuture<Boolean> completion) {
        var _ = submitToApplyThread(batch -> {
            batch.runAfterWrite(
                    step.test(batch) ? () -> submitRepetition(step, completion) : () -> completion.complete(true));
            return true;
        });
    }

    void runOnApplyThread(Consumer<Batch> task) {
        callOnApplyThread(batch -> {
            task.accept(batch);
            return true;
        });
    }
}
