package io.quorate.sql.transaction;

import io.quorate.schema.SqlException;
import io.quorate.sql.TableHold;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.runtime.Suspension;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the writers of each table, from a transaction's first lock until its entry is applied, so that a schema
 * change is never logged before a write that was encoded for the previous layout. Thread-safe.
 */
public final class WriteGate {
    private static final String TABLE_LOCK_STATE = "Waiting for table metadata lock";
    private static final Executor AFTER_GRACE_PERIOD =
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

    /** The permission of one transaction to write one table. */
    final class Writer {
        final UncommittedRows rows = new UncommittedRows();
        private final long tableId;
        private final LockOwner owner;

        /** A writer keeps this link after it has left, because a traversal may still be at it. */
        private volatile @Nullable Writer older;

        private @Nullable Writer newer;
        private boolean hasLeft;

        /** Set by whichever comes first of the commit and the abort. */
        private final AtomicBoolean decided = new AtomicBoolean();

        private Writer(long tableId, LockOwner owner) {
            this.owner = owner;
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
                unlinkWriter(this);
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
        private final @Nullable LockOwner owner;

        /** Whether other sessions may take shared holds of the table too. */
        private final boolean shared;

        private final Set<Writer> earlierWriters;
        private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();

        Hold(long tableId, @Nullable LockOwner owner, boolean shared) {
            this.tableId = tableId;
            this.owner = owner;
            this.shared = shared;
            earlierWriters = Stream.iterate(newestWriter, Objects::nonNull, writer -> writer.older)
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

        List<LockOwner> listEarlierOwners() {
            synchronized (WriteGate.this) {
                return earlierWriters.stream()
                        .filter(writer -> !writer.decided.get())
                        .map(writer -> writer.owner)
                        .toList();
            }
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

    /** The head of a linked list of all writers, which changes under the monitor and is traversed without it. */
    private volatile @Nullable Writer newestWriter;

    private List<Hold> holds = List.of();

    private final WaitForGraph waits;

    WriteGate(WaitForGraph waits) {
        this.waits = waits;
    }

    /** Holds new writers of a table, and aborts the open transactions that have not begun to commit after 10 ms. */
    public TableHold holdWrites(long tableId) {
        Hold hold = addHold(tableId, null, false);
        AFTER_GRACE_PERIOD.execute(hold::abortOpenWriters);
        return hold;
    }

    /** Waits for the writers of a table, and excludes those of other sessions. Only shared locks can coexist. */
    public TableHold lockTable(
            long tableId, LockOwner session, boolean shared, ExecutionControl control, Duration timeout) {
        control.requireWorker();
        Hold hold = admitSession(tableId, session, shared, control, timeout, () -> addHold(tableId, session, shared));
        try {
            awaitCompletion(session, hold::listEarlierOwners, hold.drained, control, timeout);
            return hold;
        } catch (SqlException e) {
            hold.close();
            throw e;
        }
    }

    Writer enterTable(long tableId, LockOwner session, ExecutionControl control, Duration timeout) {
        return admitSession(tableId, session, false, control, timeout, () -> {
            Writer writer = new Writer(tableId, session);
            Writer previous = newestWriter;
            writer.older = previous;
            if (previous != null) {
                previous.newer = writer;
            }
            newestWriter = writer;
            return writer;
        });
    }

    /** Visits the rows of at least the transactions that write {@code tableId} during the whole call. */
    void forEachWriter(long tableId, Consumer<UncommittedRows> visitor) {
        for (Writer writer = newestWriter; writer != null; writer = writer.older) {
            if (writer.tableId == tableId) {
                visitor.accept(writer.rows);
            }
        }
    }

    private void unlinkWriter(Writer writer) {
        if (writer.hasLeft) {
            return;
        }
        writer.hasLeft = true;
        Writer older = writer.older;
        if (older != null) {
            older.newer = writer.newer;
        }
        if (writer.newer == null) {
            newestWriter = older;
        } else {
            writer.newer.older = older;
        }
        writer.newer = null;
    }

    /** Runs {@code admission} atomically with finding that no hold excludes {@code session}. */
    private <T> T admitSession(
            long tableId,
            LockOwner session,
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
        LockOwner holder = blocker.owner;
        if (holder != null) {
            awaitCompletion(session, () -> List.of(holder), blocker.released, control, timeout);
        }
        throw Suspension.waitFor(blocker.released);
    }

    private void awaitCompletion(
            LockOwner session,
            Supplier<List<LockOwner>> blockers,
            CompletableFuture<?> future,
            ExecutionControl control,
            Duration timeout) {
        while (!future.isDone()) {
            waits.awaitSignal(
                    new WaitForGraph.Wait(session, TABLE_LOCK_STATE, blockers, future.thenApply(_ -> true)),
                    () -> {},
                    control,
                    timeout.toNanos());
        }
    }

    private synchronized Hold addHold(long tableId, @Nullable LockOwner owner, boolean shared) {
        Hold hold = new Hold(tableId, owner, shared);
        holds = Stream.concat(holds.stream(), Stream.of(hold)).toList();
        return hold;
    }
}
