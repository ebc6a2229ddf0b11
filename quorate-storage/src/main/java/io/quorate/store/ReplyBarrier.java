package io.quorate.store;

import java.util.concurrent.CompletableFuture;

/** Delays the reply to one commit for a reason that is known only once its entry is applied. */
@FunctionalInterface
public interface ReplyBarrier {
    /** Returns a future that completes when the client may be answered. Call it, on any thread, after the apply. */
    CompletableFuture<?> awaitRelease();
}
