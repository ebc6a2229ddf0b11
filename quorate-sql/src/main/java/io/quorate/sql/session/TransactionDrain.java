package io.quorate.sql.session;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets multi-statement transactions end before a planned change of primary. Autocommit statements are never delayed,
 * because a router repeats them. Thread-safe.
 *
 * <p>It first waits for the transactions that are open, while new ones begin freely, so that one idle client stalls
 * nobody. It then pauses new transactions, and briefly waits for those that began meanwhile.
 */
public final class TransactionDrain {
    private static final Duration SECOND_PHASE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

    private final Collection<SqlSession> sessions;
    private volatile CompletableFuture<Boolean> pauseEnd = CompletableFuture.completedFuture(true);

    TransactionDrain(Collection<SqlSession> sessions) {
        this.sessions = sessions;
    }

    /** Starts {@code switchover} once no transaction is open, and at most a second after {@code timeout}. */
    public <T> CompletableFuture<T> runWhenDrained(Duration timeout, Supplier<CompletableFuture<T>> switchover) {
        return awaitOpenTransactions(timeout).thenCompose(_ -> {
            CompletableFuture<Boolean> pause = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, MAX_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
            pauseEnd = pause;
            return awaitOpenTransactions(SECOND_PHASE_TIMEOUT)
                    .thenCompose(_ -> switchover.get())
                    .whenComplete((_, _) -> pause.complete(true));
        });
    }

    /** A session publishes its new transaction before it calls this, so it is either paused or awaited. */
    CompletableFuture<?> getPauseEnd() {
        return pauseEnd;
    }

    /** A transaction that outlasts {@code timeout} counts as ended, so that no later phase waits for it again. */
    private CompletableFuture<?> awaitOpenTransactions(Duration timeout) {
        return CompletableFuture.allOf(sessions.stream()
                .map(session -> session.transactions
                        .getTransactionEnd()
                        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS))
                .toArray(CompletableFuture<?>[]::new));
    }
}
