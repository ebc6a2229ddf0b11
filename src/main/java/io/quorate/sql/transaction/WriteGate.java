package io.quorate.sql.transaction;

import io.quorate.schema.SqlException;
import io.quorate.sql.TableHold;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.runtime.Suspension;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the writers of each table, from a transaction's first lock until its entry is applied, so that a schema
 * change is never logged before a write that was encoded for the previous layout. Thread-safe.
 */
public final class WriteGate {
    private static final Executor AFTER_GRACE_PERIOD =
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

    /** The permission of one transaction to write one table. */
    final class Writer {
        private final long tableId;

        /** Set by whichever comes first of the commit and the abort. */
        private final AtomicBoolean decided = new AtomicBoolean();

        private Writer(long tableId) {
            this.tableId = tableId;
        }

        /** Valid until {@link #tryBeginCommit} is called. */
        boolean isAborted() {
            return decided.get();
        }

        boolean tryBeginCommit() {
            return !decided.getAndSet(true);
        }

        void leave() {
            List<Hold> currentHolds;
            synchronized (WriteGate.this) {
                writers.remove(this);
                currentHolds = holds;
            }
            for (Hold hold : currentHolds) {
                hold.removeWriter(this);
            }
        }
    }

    private final class Hold implements TableHold {
        private final long tableId;

        /** The session of LOCK TABLES, which may still write, or null for a schema change. */
        private final @Nullable Object owner;

        /** Whether other sessions may take shared holds of the table too. */
        private final boolean shared;

        private final Set<Writer> earlierWriters;
        private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();

        Hold(long tableId, @Nullable Object owner, boolean shared) {
            this.tableId = tableId;
            this.owner = owner;
            this.shared = shared;
            earlierWriters = writers.stream()
                    .filter(writer -> writer.tableId == tableId)
                    .collect(Collectors.toCollection(HashSet::new));
            if (earlierWriters.isEmpty()) {
                drained.complete(null);
            }
        }

        @Override
        public CompletableFuture<@Nullable Void> getDrained() {
            return drained;
        }

        @Override
        public void close() {
            synchronized (WriteGate.this) {
                holds = holds.stream().filter(hold -> !hold.equals(this)).toList();
            }
            released.complete(null);
        }

        void removeWriter(Writer writer) {
            synchronized (WriteGate.this) {
                if (!earlierWriters.remove(writer) || !earlierWriters.isEmpty()) {
                    return;
                }
            }
            drained.complete(null);
        }

        void abortOpenWriters() {
            List<Writer> aborted;
            synchronized (WriteGate.this) {
                aborted = earlierWriters.stream()
                        .filter(writer -> holds.contains(this) && !writer.decided.getAndSet(true))
                        .toList();
            }
            aborted.forEach(Writer::leave);
        }
    }

    private final Set<Writer> writers = new HashSet<>();
    private List<Hold> holds = List.of();

    /** Holds new writers of a table, and aborts the open transactions that have not begun to commit after 10 ms. */
    public TableHold holdWrites(long tableId) {
        Hold hold = addHold(tableId, null, false);
        AFTER_GRACE_PERIOD.execute(hold::abortOpenWriters);
        return hold;
    }

    /** Waits for the writers of a table, and excludes those of other sessions. Only shared locks can coexist. */
    public TableHold lockTable(
            long tableId, Object session, boolean shared, ExecutionControl control, Duration timeout) {
        control.requireWorker();
        Hold hold = admitSession(tableId, session, shared, control, timeout, () -> addHold(tableId, session, shared));
        try {
            awaitCompletion(hold.drained, control, timeout);
            return hold;
        } catch (SqlException e) {
            hold.close();
            throw e;
        }
    }

    Writer enterTable(long tableId, Object session, ExecutionControl control, Duration timeout) {
        return admitSession(tableId, session, false, control, timeout, () -> {
            Writer writer = new Writer(tableId);
            writers.add(writer);
            return writer;
        });
    }

    /** Runs {@code admission} atomically with finding that no hold excludes {@code session}. */
    private <T> T admitSession(
            long tableId,
            Object session,
            boolean shared,
            ExecutionControl control,
            Duration timeout,
            Supplier<T> admission) {
        Hold blocker = null;
        synchronized (this) {
            for (Hold hold : holds) {
                if (hold.tableId == tableId && !session.equals(hold.owner) && !(shared && hold.shared)) {
                    blocker = hold;
                }
            }
            if (blocker == null) {
                return admission.get();
            }
        }
        if (blocker.owner != null) {
            awaitCompletion(blocker.released, control, timeout);
        }
        throw Suspension.waitFor(blocker.released);
    }

    private static void awaitCompletion(CompletableFuture<?> future, ExecutionControl control, Duration timeout) {
        if (!control.awaitCompletion(future, timeout.toNanos())) {
            throw LockTable.createTimeoutError();
        }
    }

    private synchronized Hold addHold(long tableId, @Nullable Object owner, boolean shared) {
        Hold hold = new Hold(tableId, owner, shared);
        holds = Stream.concat(holds.stream(), Stream.of(hold)).toList();
        return hold;
    }
}
