package io.quorate.transaction;

import io.quorate.language.runtime.Suspension;
import io.quorate.transaction.TableWriter.State;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writers of each table with its schema changes and table locks, so that a schema change is never logged
 * before a write that was encoded for the previous layout. Thread-safe.
 */
public final class WriteGate {
    /** The table id of a hold or an access that concerns every table. */
    public static final long ALL_TABLES = -1;

    /** The table id of an access that only a hold of {@link #ALL_TABLES} delays. */
    public static final long NO_TABLE = -2;

    private static final Executor AFTER_GRACE_PERIOD =
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

    private final class Hold implements TableHold {
        private final HoldKind kind;
        private final LongSupplier tableId;

        /** The session that holds a lock, or null for a schema change. */
        private final @Nullable LockOwner owner;

        private final Set<TableWriter> earlierWriters = new HashSet<>();
        private final Set<TableWriter> unsubmittedWriters = new HashSet<>();
        private final CompletableFuture<@Nullable Void> submitted = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();

        /** The tables whose migrations pass this lock. Changed under the gate's monitor. */
        private volatile Set<Long> admittedTableIds = Set.of();

        /** The owner of the node's own transactions that may write during this hold. Set before the hold begins. */
        private @Nullable LockOwner admittedOwner;

        private volatile boolean hasGracePeriodEnded;
        private boolean closed;

        Hold(HoldKind kind, LongSupplier tableId, @Nullable LockOwner owner) {
            this.kind = kind;
            this.tableId = tableId;
            this.owner = owner;
        }

        @Override
        public CompletableFuture<@Nullable Void> getDrained() {
            return drained;
        }

        @Override
        public CompletableFuture<@Nullable Void> getSubmitted() {
            return submitted;
        }

        @Override
        public void close() {
            synchronized (WriteGate.this) {
                closed = true;
                holds = holds.stream().filter(hold -> !hold.equals(this)).toList();
            }
            released.complete(null);
        }

        /** Returns null if this hold has begun, and otherwise the one that delays it. Those of {@code session} do not. */
        @Nullable
        Hold tryBegin(@Nullable LockOwner session, long migratedTableId) {
            synchronized (WriteGate.this) {
                Hold blocker = kind.acquisition == null
                        ? null
                        : findBlocker(tableId.getAsLong(), kind.acquisition, session, migratedTableId);
                if (blocker != null || closed) {
                    return blocker;
                }
                // A writer sets its state before it reads the holds, so one of the two sees the other.
                holds = Stream.concat(holds.stream(), Stream.of(this)).toList();
                if (kind.delaysAccess(TableAccess.PLAIN_READ)) {
                    writeLockCount.incrementAndGet();
                }
                for (TableWriter writer = writers.getNewest(); writer != null; writer = writer.getOlder()) {
                    if (coversTable(writer.tableId) && kind.awaitsWriter(writer)) {
                        earlierWriters.add(writer);
                        if (!writer.isSubmitted) {
                            unsubmittedWriters.add(writer);
                        }
                    }
                }
            }
            completeReachedStages();
            return null;
        }

        /** Call it without the gate's monitor, and only once the hold has begun. */
        private void completeReachedStages() {
            boolean isSubmitted;
            boolean isDrained;
            synchronized (WriteGate.this) {
                isSubmitted = unsubmittedWriters.isEmpty();
                isDrained = earlierWriters.isEmpty();
            }
            if (isSubmitted) {
                submitted.complete(null);
            }
            if (isDrained) {
                drained.complete(null);
            }
        }

        void beginSchemaChange(@Nullable LockOwner session, long migratedTableId) {
            CompletableFuture<?> admission = nextAdmission;
            Hold blocker = tryBegin(session, migratedTableId);
            if (blocker != null) {
                var _ = CompletableFuture.anyOf(blocker.released, admission)
                        .thenRun(() -> beginSchemaChange(session, migratedTableId));

            } else if (kind == HoldKind.SCHEMA_CHANGE) {
                AFTER_GRACE_PERIOD.execute(this::abortOpenWriters);
            }
        }

        /** {@code requester} is null for the hold of a migration. */
        boolean exemptsRequester(@Nullable LockOwner requester, long migratedTableId) {
            return (requester != null && (requester.equals(owner) || requester.equals(admittedOwner)))
                    || ((requester == null || !requester.isSession()) && admittedTableIds.contains(migratedTableId));
        }

        boolean coversTable(long otherTableId) {
            long heldTableId = tableId.getAsLong();
            return heldTableId == otherTableId || heldTableId == ALL_TABLES || otherTableId == ALL_TABLES;
        }

        void removeWriter(TableWriter writer) {
            synchronized (WriteGate.this) {
                if (!earlierWriters.remove(writer)) {
                    return;
                }
                unsubmittedWriters.remove(writer);
            }
            completeReachedStages();
        }

        void recordSubmission(TableWriter writer) {
            synchronized (WriteGate.this) {
                if (!unsubmittedWriters.remove(writer)) {
                    return;
                }
            }
            completeReachedStages();
        }

        /** The session of a committing writer may already wait in its next transaction. */
        List<LockOwner> listOpenOwners() {
            synchronized (WriteGate.this) {
                return earlierWriters.stream()
                        .filter(writer -> writer.hasState(State.OPEN))
                        .map(writer -> writer.owner)
                        .toList();
            }
        }

        void abortOpenWriters() {
            hasGracePeriodEnded = true;
            List<TableWriter> aborted;
            synchronized (WriteGate.this) {
                aborted = earlierWriters.stream()
                        .filter(writer -> !closed && writer.changeState(State.OPEN, State.ABORTED))
                        .toList();
                aborted.stream().filter(writer -> !writer.isRemoved()).forEach(abortedWriters::add);
                aborted.forEach(writers::removeWriter);
            }
            aborted.forEach(WriteGate.this::removeFromHolds);
        }
    }

    private final WaitForGraph waits;
    private final Runnable primaryCheck;
    private final TableWriter.Registry writers = new TableWriter.Registry();
    private final Set<TableWriter> abortedWriters = new HashSet<>();
    private final FairMutex schemaMutex = new FairMutex();
    private final AtomicLong writeLockCount = new AtomicLong();
    private volatile List<Hold> holds = List.of();

    /** Completes when a lock next admits the migrations of a table. */
    private volatile CompletableFuture<@Nullable Void> nextAdmission = new CompletableFuture<>();

    /** {@code primaryCheck} throws unless this node is the primary. */
    WriteGate(WaitForGraph waits, Runnable primaryCheck) {
        this.primaryCheck = primaryCheck;
        this.waits = waits;
    }

    /** Returns the mutex behind {@link io.quorate.sql.api.SchemaLock}. No table lock begins while a DDL statement has it. */
    public FairMutex getSchemaMutex() {
        return schemaMutex;
    }

    /**
     * Holds a table for a schema change, once it has no hold other than the locks of {@code session}, which is null for
     * a migration. {@link HoldKind#SCHEMA_CHANGE} then aborts the open transactions that have not begun to commit after
     * 10 ms.
     */
    TableHold holdTable(long tableId, HoldKind kind, @Nullable LockOwner session) {
        Hold hold = new Hold(kind, () -> tableId, null);
        hold.beginSchemaChange(session, tableId);
        return hold;
    }

    /** Holds a table that a foreign key relates to the table {@code migratedTableId}, for that table's cut-over. */
    public TableHold holdRelatedTable(long tableId, HoldKind kind, long migratedTableId) {
        Hold hold = new Hold(kind, () -> tableId, null);
        hold.beginSchemaChange(null, migratedTableId);
        return hold;
    }

    /** Holds a table as for a {@link HoldKind#SCHEMA_CHANGE} of a migration, except for the transactions of {@code owner}. */
    TableHold holdOtherWriters(long tableId, LockOwner owner) {
        Hold hold = new Hold(HoldKind.SCHEMA_CHANGE, () -> tableId, null);
        hold.admittedOwner = owner;
        hold.beginSchemaChange(null, tableId);
        return hold;
    }

    synchronized List<AbortedWriter> listAbortedWriters(long tableId) {
        return abortedWriters.stream()
                .filter(writer -> writer.tableId == tableId)
                .map(writer -> new AbortedWriter(writer.owner.getConnectionId(), () -> holdsLocks(writer)))
                .toList();
    }

    private synchronized boolean holdsLocks(TableWriter abortedWriter) {
        return abortedWriters.contains(abortedWriter);
    }

    /** Completes once the commits that a table has in progress are applied or have failed. */
    public CompletableFuture<@Nullable Void> awaitCommits(long tableId) {
        TableHold barrier = holdTable(tableId, HoldKind.COMMIT_BARRIER, null);
        return barrier.getDrained().thenRun(barrier::close);
    }

    /**
     * Lets the cut-overs and row numbering of a table pass all locks of {@code session}. Its ALTER TABLE waits for its own
     * migration and for those that are queued before it. Only the session's statement may call this.
     */
    public void admitMigrations(long tableId, LockOwner session) {
        addAdmission(tableId, hold -> session.equals(hold.owner));
    }

    /** Lets the migrations of a child pass the locks that admit those of its parent, whose cut-over waits for them. */
    public void admitChildMigrations(long childId, long parentId) {
        addAdmission(childId, hold -> hold.admittedTableIds.contains(parentId));
    }

    private void addAdmission(long tableId, Predicate<Hold> filter) {
        CompletableFuture<@Nullable Void> admission;
        synchronized (this) {
            for (Hold hold : holds) {
                if (filter.test(hold)) {
                    hold.admittedTableIds = Stream.concat(hold.admittedTableIds.stream(), Stream.of(tableId))
                            .collect(Collectors.toSet());
                }
            }
            admission = nextAdmission;
            nextAdmission = new CompletableFuture<>();
        }
        admission.complete(null);
    }

    /** Ends {@link #admitMigrations}. */
    public synchronized void excludeMigrations(LockOwner session) {
        for (Hold hold : holds) {
            if (session.equals(hold.owner)) {
                hold.admittedTableIds = Set.of();
            }
        }
    }

    /** Takes a lock for a session, and waits until the writes that conflict with it are applied or rolled back. {@code tableId} returns the present id on any thread. */
    public TableHold lockTable(LongSupplier tableId, HoldKind kind, LockRequester requester) {
        Hold hold = new Hold(kind, tableId, requester.owner());
        Hold blocker;
        try (var _ = schemaMutex.acquirePermit(requester.control())) {
            blocker = hold.tryBegin(requester.owner(), NO_TABLE);
        }
        if (blocker != null) {
            throw restartAfter(blocker, requester);
        }
        try {
            awaitCompletion(hold.drained, hold, hold::listOpenOwners, requester, primaryCheck);
            return hold;
        } catch (RuntimeException e) {
            hold.close();
            throw e;
        }
    }

    /** Returns once no hold delays {@code access}. */
    public void awaitAccess(long tableId, TableAccess access, LockRequester requester) {
        // A plain read needs no primary, and a step-down soon ends the session that holds the lock.
        Runnable epochCheck = access == TableAccess.PLAIN_READ ? () -> {} : primaryCheck;
        Hold blocker;
        while ((blocker = findBlocker(tableId, access, requester.owner())) != null) {
            awaitRelease(blocker, requester, epochCheck);
        }
    }

    public boolean isAccessDelayed(long tableId, TableAccess access, LockOwner session) {
        return findBlocker(tableId, access, session) != null;
    }

    /** Returns the number of holds that have begun to delay plain reads. A hold delays them before it is counted. */
    public long getWriteLockCount() {
        return writeLockCount.get();
    }

    /** Returns true if a commit that has released its locks in a table may be missing from a new read view. */
    public boolean hasUnappliedCommit(long tableId) {
        return hasCommittingWriter(writer -> writer.tableId == tableId);
    }

    boolean hasCommittingWriter(Predicate<TableWriter> filter) {
        for (TableWriter writer = writers.getNewest(); writer != null; writer = writer.getOlder()) {
            if (filter.test(writer) && writer.hasState(State.COMMITTING)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasHolds() {
        return !holds.isEmpty();
    }

    TableWriter enterTable(long tableId, boolean exclusive, LockRequester requester) {
        TableWriter writer = new TableWriter(tableId, requester.owner());
        writer.exclusive = exclusive;
        TableAccess access = exclusive ? TableAccess.FIRST_WRITE : TableAccess.FIRST_SHARED_LOCK;
        Hold blocker;
        synchronized (this) {
            blocker = findBlocker(tableId, access, writer.owner);
            if (blocker == null) {
                writers.addWriter(writer);
                return writer;
            }
        }
        throw restartAfter(blocker, requester);
    }

    /** Precedes each later statement that writes or takes exclusive locks. */
    void awaitWriteAccess(TableWriter writer, LockRequester requester) {
        while (!writer.exclusive) {
            Hold blocker;
            synchronized (this) {
                blocker = holds.stream()
                        .filter(hold -> hold.kind == HoldKind.TABLE_READ_LOCK && hold.coversTable(writer.tableId))
                        .findFirst()
                        .orElse(null);
                writer.exclusive = blocker == null;
            }
            if (blocker != null) {
                awaitRelease(blocker, requester, primaryCheck);
            }
        }
        awaitAccess(writer.tableId, TableAccess.LATER_WRITE, requester);
    }

    /** Returns whether a writer, which is in the state COMMITTING, may submit its entry. */
    boolean mayCommit(TableWriter writer) {
        return findBlocker(writer.tableId, TableAccess.COMMIT, writer.owner) == null;
    }

    /** Records that the entry of {@code writer} precedes every entry that is submitted from now on. */
    void recordSubmission(TableWriter writer) {
        // Set before the holds are read, so that a hold that is just beginning either sees it or is seen.
        writer.isSubmitted = true;
        for (Hold hold : holds) {
            hold.recordSubmission(writer);
        }
    }

    /** Makes a writer that has submitted nothing open again. */
    void cancelCommit(TableWriter writer) {
        if (!writer.changeState(State.COMMITTING, State.OPEN)) {
            return;
        }
        for (Hold hold : holds) {
            if (hold.hasGracePeriodEnded) {
                hold.abortOpenWriters();
            } else if (!hold.kind.awaitsWriter(writer)) {
                hold.removeWriter(writer);
            }
        }
    }

    void leaveTable(TableWriter writer) {
        synchronized (this) {
            writers.removeWriter(writer);
            if (writer.hasState(State.ABORTED)) {
                abortedWriters.remove(writer);
            }
        }
        removeFromHolds(writer);
    }

    private void removeFromHolds(TableWriter writer) {
        for (Hold hold : holds) {
            hold.removeWriter(writer);
        }
    }

    /** Visits the rows of at least the transactions that write {@code tableId} during the whole call. */
    void forEachWriter(long tableId, Consumer<UncommittedRows> visitor) {
        for (TableWriter writer = writers.getNewest(); writer != null; writer = writer.getOlder()) {
            if (writer.tableId == tableId) {
                visitor.accept(writer.rows);
            }
        }
    }

    private @Nullable Hold findBlocker(long tableId, TableAccess access, @Nullable LockOwner session) {
        return findBlocker(tableId, access, session, tableId);
    }

    private @Nullable Hold findBlocker(
            long tableId, TableAccess access, @Nullable LockOwner session, long migratedTableId) {
        for (Hold hold : holds) {
            if (hold.coversTable(tableId)
                    && hold.kind.delaysAccess(access)
                    && !hold.exemptsRequester(session, migratedTableId)
                    && (access != TableAccess.PLAIN_READ || hold.drained.isDone())) {
                return hold;
            }
        }
        return null;
    }

    /** The restart releases the statement's other table locks, for which a schema change may be waiting. */
    private Suspension restartAfter(Hold hold, LockRequester requester) {
        if (hold.owner != null) {
            awaitRelease(hold, requester, primaryCheck);
        }
        return Suspension.waitFor(hold.released);
    }

    /** A schema change ends within a commit round trip, so only a session's lock has a timeout. */
    private void awaitRelease(Hold hold, LockRequester requester, Runnable epochCheck) {
        LockOwner holder = hold.owner;
        if (holder == null) {
            requester.control().awaitOrSuspend(hold.released);
        } else {
            awaitCompletion(
                    hold.released,
                    hold,
                    () -> hold.released.isDone() ? List.of() : List.of(holder),
                    requester,
                    epochCheck);
        }
    }

    private void awaitCompletion(
            CompletableFuture<?> future,
            Hold hold,
            Supplier<List<LockOwner>> blockers,
            LockRequester requester,
            Runnable epochCheck) {
        String state = hold.kind == HoldKind.GLOBAL_READ_LOCK
                ? "Waiting for global read lock"
                : "Waiting for table metadata lock";
        while (!future.isDone()) {
            waits.awaitSignal(
                    new WaitForGraph.Wait(requester.owner(), state, blockers, future.thenApply(_ -> true)),
                    epochCheck,
                    requester.control(),
                    requester.tableLockTimeout().toNanos());
        }
    }
}
