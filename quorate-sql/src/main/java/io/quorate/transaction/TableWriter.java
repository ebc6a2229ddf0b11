package io.quorate.transaction;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The use of one table by one transaction, from its first lock until its entry is applied. Thread-safe. */
final class TableWriter {
    enum State {
        OPEN,
        COMMITTING,

        /** A schema change has ended the transaction, which finds that out when it next uses the table. */
        ABORTED
    }

    /** A linked list that changes under the monitor of the {@link WriteGate}, and is traversed without it. */
    static final class Registry {
        private volatile @Nullable TableWriter newest;

        /** A traversal from here finds every writer that is in the list for its whole duration. */
        @Nullable
        TableWriter getNewest() {
            return newest;
        }

        void addWriter(TableWriter writer) {
            TableWriter previous = newest;
            writer.older = previous;
            if (previous != null) {
                previous.newer = writer;
            }
            newest = writer;
        }

        void removeWriter(TableWriter writer) {
            if (writer.removed) {
                return;
            }
            writer.removed = true;
            TableWriter older = writer.older;
            if (older != null) {
                older.newer = writer.newer;
            }
            if (writer.newer == null) {
                newest = older;
            } else {
                writer.newer.older = older;
            }
            writer.newer = null;
        }
    }

    final UncommittedRows rows = new UncommittedRows();
    final long tableId;
    final LockOwner owner;

    /** False while the transaction has taken only shared locks in the table. Set under the gate's monitor. */
    boolean exclusive;

    /** True once the transaction's entry is queued for the log. */
    volatile boolean isSubmitted;

    private final AtomicReference<State> state = new AtomicReference<>(State.OPEN);

    /** A removed writer keeps this link, because a traversal may still be at it. */
    private volatile @Nullable TableWriter older;

    private @Nullable TableWriter newer;
    private boolean removed;

    TableWriter(long tableId, LockOwner owner) {
        this.tableId = tableId;
        this.owner = owner;
    }

    @Nullable
    TableWriter getOlder() {
        return older;
    }

    /** Call it under the gate's monitor. */
    boolean isRemoved() {
        return removed;
    }

    boolean hasState(State expected) {
        return state.get() == expected;
    }

    boolean changeState(State expected, State next) {
        return state.compareAndSet(expected, next);
    }
}
