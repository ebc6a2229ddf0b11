package io.quorate.sql.transaction;

import io.quorate.sql.runtime.ExecutionControl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A mutex that statements acquire in order of arrival. A waiting statement can be killed. Thread-safe. */
public final class FairMutex {
    /** Closing it again has no effect. */
    public interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private final AtomicReference<CompletableFuture<@Nullable Void>> lastRelease =
            new AtomicReference<>(ExecutionControl.COMPLETED);

    public Permit acquirePermit(ExecutionControl control) {
        control.requireWorker();
        CompletableFuture<@Nullable Void> release = new CompletableFuture<>();
        CompletableFuture<@Nullable Void> previousRelease = lastRelease.getAndSet(release);
        try {
            control.awaitResult(previousRelease);
        } catch (RuntimeException e) {
            // Asynchronous, so that a long queue of killed statements does not complete recursively.
            var _ = previousRelease.thenRunAsync(() -> release.complete(null));
            throw e;
        }
        return () -> release.complete(null);
    }
}
