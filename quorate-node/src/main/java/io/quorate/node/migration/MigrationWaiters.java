package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.ConversionNoteScan;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Stage;
import io.quorate.migration.pacing.Pacer;
import io.quorate.store.Store;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ALTER TABLE statements that wait for the end of their migrations. Thread-safe. */
final class MigrationWaiters {
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private final Store store;
    private final Pacer pacer;

    MigrationWaiters(Store store, Pacer pacer) {
        this.store = store;
        this.pacer = pacer;
    }

    /** The migration need not exist yet. */
    Waiter addWaiter(String id, long epoch) {
        Waiter waiter = new Waiter(id, epoch);
        waiters.add(waiter);
        return waiter;
    }

    /** Call it on the apply thread, so that the scans for notes begin before the cut-over. */
    void startNoteScans(Migration migration) {
        streamWaiters(migration).forEach(waiter -> waiter.startNoteScan(migration));
    }

    void reportChange(Migration migration) {
        streamWaiters(migration).forEach(waiter -> {
            if (migration.stage() instanceof Stage.RolledBack rolledBack) {
                waiter.end.completeExceptionally(new SqlException(rolledBack.code(), rolledBack.reason()));
            } else if (migration.stage() instanceof Stage.Completed completed) {
                waiter.end.complete(completed);
            }
        });
    }

    /** {@code writableEpoch} is read after each waiter, which may belong to an epoch that has only just begun. */
    void failEndedEpochs(LongSupplier writableEpoch) {
        for (Waiter waiter : waiters) {
            if (waiter.epoch != writableEpoch.getAsLong()) {
                waiter.end.completeExceptionally(
                        waiter.createDetachedError("This node is no longer the primary", null));
            }
        }
    }

    private Stream<Waiter> streamWaiters(Migration migration) {
        return waiters.stream().filter(waiter -> waiter.id.equals(migration.getId()));
    }

    /** One waiting statement. */
    final class Waiter implements AutoCloseable {
        private final String id;
        private final long epoch;
        private final CompletableFuture<Stage.Completed> end = new CompletableFuture<>();
        private @Nullable ConversionNoteScan scan;
        private CompletableFuture<ConversionNoteScan.Notes> notes =
                CompletableFuture.completedFuture(ConversionNoteScan.Notes.NONE);

        private Waiter(String id, long epoch) {
            this.id = id;
            this.epoch = epoch;
        }

        /** Returns the future that {@link #reportChange} or {@link #failEndedEpochs} completes. */
        CompletableFuture<Stage.Completed> getEnd() {
            return end;
        }

        synchronized CompletableFuture<ConversionNoteScan.Notes> getNotes() {
            return notes;
        }

        SqlException createDetachedError(String reason, @Nullable SqlException cause) {
            return new SqlException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "%s, and migration %s continues; run 'quorate migration show %2$s' for its outcome"
                            .formatted(reason, id),
                    cause);
        }

        private synchronized void startNoteScan(Migration migration) {
            MigrationPlan plan = migration.findPlan().orElse(null);
            if (scan == null && plan != null && waiters.contains(this)) {
                scan = new ConversionNoteScan(
                        store, pacer, plan, migration.spec().zone());
                notes = scan.start();
            }
        }

        @Override
        public synchronized void close() {
            waiters.remove(this);
            if (scan != null) {
                scan.cancel();
            }
        }
    }
}
