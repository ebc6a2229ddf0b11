package io.quorate.store;

import io.quorate.base.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * A read that never blocks its thread (journal/cold-reads.md). It holds what it needs, so the caller may close the view
 * or abandon the lookup at any time. Use it on the thread of its {@code BlockReader}, or after its completion.
 */
public abstract sealed class Lookup permits RowLookup, RangeLookup {
    public enum State {
        /** A disk read is in flight. */
        PENDING,
        /** The result equals that of the view's blocking methods. */
        COMPLETE,
        /** The caller must repeat the read with a blocking method of the view, which also detects damage. */
        NEEDS_BLOCKING_READ
    }

    private State state = State.PENDING;
    private CompletableFuture<?> completion = Futures.COMPLETED;

    Lookup() {}

    public final State getState() {
        return state;
    }

    /** Completes on the thread of the {@code BlockReader} once the state is not {@code PENDING}, and never exceptionally. */
    public final CompletableFuture<?> getCompletion() {
        return completion;
    }

    /** Follows the start of the first disk read. */
    final void createCompletion() {
        completion = new CompletableFuture<>();
    }

    final void signalCompletion() {
        completion.complete(null);
    }

    final void markComplete() {
        state = State.COMPLETE;
    }

    final void requireBlockingRead() {
        state = State.NEEDS_BLOCKING_READ;
    }

    final void checkComplete() {
        if (state != State.COMPLETE) {
            throw new IllegalStateException("the lookup has no result: state=" + state);
        }
    }
}
