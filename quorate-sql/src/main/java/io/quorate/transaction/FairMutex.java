package io.quorate.transaction;

import io.quorate.base.Futures;
import io.quorate.language.runtime.ExecutionControl;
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
            new AtomicReference<>(Futures.COMPLETED);

    public Permit acquirePermit(ExecutionControl control) {
        control.requireWorker();
        CompletableFuture<Permit> permit = requestPermit();
        try {
            return control.awaitResult(permit);
        } catch (RuntimeException e) {
            // Asynchronous, so that a long queue of killed statements does not complete recursively.
            var _ = permit.thenAcceptAsync(Permit::close);
            throw e;
        }
    }

    /** Does not block. The caller must close the permit once it is granted. */
    public CompletableFuture<Permit> requestPermit() {
        CompletableFuture<@Nullable Void> release = new CompletableFuture<>();
        return lastRelease.getAndSet(release).thenApply(_ -> () -> release.complete(null));
    }
}
