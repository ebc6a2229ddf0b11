package io.quorate.language.runtime;

import io.quorate.base.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Abandons an attempt to run a statement, which has had no effect yet, so that it is run again from its start. */
public final class Suspension extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient @Nullable CompletableFuture<?> condition;

    private Suspension(@Nullable CompletableFuture<?> condition) {
        super(null, null, false, false);
        this.condition = condition;
    }

    /** The next attempt starts when {@code condition} completes, which must happen within a bounded time. */
    public static Suspension waitFor(CompletableFuture<?> condition) {
        return new Suspension(condition);
    }

    /** The next attempt starts at once, with a plan for the current catalog. */
    public static Suspension planAgain() {
        return new Suspension(Futures.COMPLETED);
    }

    static Suspension moveToWorker() {
        return new Suspension(null);
    }

    /** Returns null if the next attempt needs a worker thread. */
    public @Nullable CompletableFuture<?> getCondition() {
        return condition;
    }
}
