package io.quorate.node.migration;

import io.quorate.migration.Migration;
import io.quorate.migration.Stage;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ALTER TABLE statements that wait for the end of their migrations. Thread-safe. */
final class MigrationWaiters {
    private record Waiter(String id, long epoch, CompletableFuture<@Nullable Void> future) {}

    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

    /** Returns a future that a later {@link #reportChange} or {@link #failEndedEpochs} completes. */
    CompletableFuture<@Nullable Void> addWaiter(String id, long epoch) {
        Waiter waiter = new Waiter(id, epoch, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.future();
    }

    void reportChange(Migration migration) {
        for (Waiter waiter :
                removeWaiters(waiter -> migration.isFinished() && waiter.id().equals(migration.getId()))) {
            if (migration.stage() instanceof Stage.RolledBack rolledBack) {
                waiter.future().completeExceptionally(new SqlException(rolledBack.code(), rolledBack.reason()));
            } else {
                waiter.future().complete(null);
            }
        }
    }

    /** {@code writableEpoch} is read after each waiter, which may belong to an epoch that has only just begun. */
    void failEndedEpochs(LongSupplier writableEpoch) {
        for (Waiter waiter : removeWaiters(waiter -> waiter.epoch() != writableEpoch.getAsLong())) {
            String message = """
                    This node is no longer the primary, and migration %s continues without it; \
                    run 'quorate migration show %1$s' for its outcome""".formatted(waiter.id());
            waiter.future().completeExceptionally(new SqlException(ErrorCode.OUTCOME_UNKNOWN, message));
        }
    }

    private List<Waiter> removeWaiters(Predicate<Waiter> filter) {
        List<Waiter> removed = waiters.stream().filter(filter).toList();
        removed.forEach(waiters::remove);
        return removed;
    }
}
