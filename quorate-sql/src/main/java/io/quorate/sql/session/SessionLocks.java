package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.Suspension;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.HoldKind;
import io.quorate.transaction.LockOwner;
import io.quorate.transaction.LockRequester;
import io.quorate.transaction.TableHold;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionManager;
import io.quorate.transaction.WriteGate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one session holds by LOCK TABLES and FLUSH TABLES WITH READ LOCK. */
final class SessionLocks {
    private final TransactionManager manager;
    private final Store store;
    private final List<TableHold> tableHolds = new ArrayList<>();
    private final Map<TableLock, TableHold> holdsByLock = new HashMap<>();
    private List<TableLock> tableLocks = List.of();

    /** The session, while it has {@link #tableHolds}. */
    private @Nullable LockOwner holder;

    private @Nullable TableHold globalHold;

    /** What the session reads on a replica under LOCK TABLES ... READ LOCAL, or under FLUSH LOCAL without table locks. */
    private @Nullable Transaction snapshot;

    /** The epoch in which the holds were taken, or NO_EPOCH if there are none. */
    private volatile long epoch = CommitService.NO_EPOCH;

    SessionLocks(TransactionManager manager, Store store) {
        this.store = store;
        this.manager = manager;
    }

    boolean holdsTableLocks() {
        return !tableLocks.isEmpty();
    }

    boolean holdsLocks() {
        return holdsTableLocks() || globalHold != null || holdsGlobalSnapshot();
    }

    boolean holdsGlobalLock() {
        return globalHold != null;
    }

    private boolean holdsGlobalSnapshot() {
        return snapshot != null && !holdsTableLocks();
    }

    /** Ends FLUSH LOCAL TABLES WITH READ LOCK on a replica, and returns its open snapshot. Returns null without that lock. */
    @Nullable
    Transaction takeGlobalSnapshot() {
        if (!holdsGlobalSnapshot()) {
            return null;
        }
        Transaction taken = snapshot;
        snapshot = null;
        return taken;
    }

    void checkNoGlobalSnapshot() {
        if (holdsGlobalSnapshot()) {
            throw createLockedTablesError();
        }
    }

    void checkNoTableLocks() {
        if (holdsTableLocks() || snapshot != null) {
            throw createLockedTablesError();
        }
    }

    private static SqlException createLockedTablesError() {
        return new SqlException(
                ErrorCode.TABLES_ARE_LOCKED,
                "Can't execute the given command because you have active locked tables or an active transaction");
    }

    /** Returns whether LOCK TABLES has locked the table {@code tableId}, and only for reading. */
    boolean holdsOnlyReadLock(long tableId) {
        var catalog = store.getCatalog();
        List<TableLock> matching = tableLocks.stream()
                .filter(lock -> lock.findTableId(catalog) == tableId)
                .toList();
        return !matching.isEmpty() && matching.stream().noneMatch(TableLock::isExclusive);
    }

    /** Returns whether another primary may have accepted the writes that the locks were to exclude. Thread-safe. */
    boolean hasLostLocks(CommitService commitService) {
        long lockEpoch = epoch;
        return lockEpoch != CommitService.NO_EPOCH && lockEpoch != commitService.getWritableEpoch();
    }

    @Nullable
    Transaction getSnapshot() {
        return snapshot;
    }

    /** Under LOCK TABLES, throws unless a lock that {@code matcher} accepts has a sufficient mode. */
    void checkTableLock(String name, Predicate<TableLock> matcher, boolean exclusive) {
        if (!holdsTableLocks()) {
            return;
        }
        if (tableLocks.stream().noneMatch(matcher)) {
            throw new SqlException(ErrorCode.TABLE_NOT_LOCKED, "Table '" + name + "' was not locked with LOCK TABLES");
        }
        if (exclusive && tableLocks.stream().filter(matcher).noneMatch(TableLock::isExclusive)) {
            throw new SqlException(
                    ErrorCode.TABLE_NOT_LOCKED_FOR_WRITE,
                    "Table '" + name + "' was locked with a READ lock and can't be updated");
        }
    }

    void checkNoGlobalLock() {
        if (globalHold != null || holdsGlobalSnapshot()) {
            throw new SqlException(
                    ErrorCode.CONFLICTING_READ_LOCK,
                    "Can't execute the query because you have a conflicting read lock");
        }
    }

    /** Makes the session read one snapshot until {@link #unlockTables}, without blocking any writer. */
    void lockSnapshot(List<TableLock> locks, LockOwner owner) {
        tableLocks = locks;
        snapshot = new Transaction(manager, owner, true, true);
        snapshot.openSnapshot();
    }

    /** Locking in the order of the table ids avoids deadlocks between two such statements. */
    void lockTables(List<TableLock> locks, long writableEpoch, LockRequester requester) {
        var catalog = store.getCatalog();
        try {
            Map<Long, Boolean> implicitLocks = ImplicitTableLocks.findTables(locks, catalog);
            Map<Long, Boolean> isExclusiveByTableId = new TreeMap<>(implicitLocks);
            Map<Long, TableLock> locksByTableId = new HashMap<>();
            for (TableLock lock : locks) {
                isExclusiveByTableId.merge(lock.findTableId(catalog), lock.isExclusive(), Boolean::logicalOr);
                locksByTableId.merge(lock.findTableId(catalog), lock, (first, _) -> first);
            }
            holder = requester.owner();
            isExclusiveByTableId.forEach((tableId, exclusive) -> {
                TableLock lock = locksByTableId.get(tableId);
                tableHolds.add(manager.getGate()
                        .lockTable(
                                () -> lock == null ? tableId : lock.findTableId(store.getCatalog()),
                                exclusive ? HoldKind.TABLE_WRITE_LOCK : HoldKind.TABLE_READ_LOCK,
                                requester));
                if (lock != null) {
                    holdsByLock.put(lock, tableHolds.getLast());
                }
            });
            if (!locks.stream().allMatch(lock -> lock.hasSameTable(store.getCatalog()))
                    || !implicitLocks.equals(ImplicitTableLocks.findTables(locks, store.getCatalog()))) {
                throw Suspension.planAgain();
            }

        } catch (RuntimeException e) {
            unlockTables();
            throw e;
        }
        tableLocks = locks;
        if (globalHold == null) {
            epoch = writableEpoch;
        }
    }

    /** Follows a DDL statement of the holder. As in MySQL, a dropped table loses its lock, and the last one ends LOCK TABLES. */
    void releaseDroppedTables() {
        Catalog catalog = store.getCatalog();
        List<TableLock> remaining = new ArrayList<>();
        for (TableLock lock : tableLocks) {
            TableDefinition table = catalog.findTable(lock.findTableId(catalog));
            if (table != null && lock.followTable(catalog, table)) {
                remaining.add(lock);
            } else if (holdsByLock.containsKey(lock)) {
                holdsByLock.remove(lock).close();
            }
        }
        if (remaining.isEmpty() && holdsTableLocks()) {
            unlockTables();
        }
        tableLocks = remaining;
    }

    void lockAllTables(long writableEpoch, LockRequester requester) {
        checkNoTableLocks();
        if (globalHold == null) {
            globalHold = manager.getGate().lockTable(() -> WriteGate.ALL_TABLES, HoldKind.GLOBAL_READ_LOCK, requester);
            epoch = writableEpoch;
        }
    }

    /** Ends LOCK TABLES, and keeps the global read lock. */
    void unlockTables() {
        if (globalHold == null) {
            epoch = CommitService.NO_EPOCH;
        }
        if (holder != null) {
            manager.prepareTableUnlock(holder);
            holder = null;
        }
        tableHolds.forEach(TableHold::close);
        tableHolds.clear();
        holdsByLock.clear();
        tableLocks = List.of();
        if (snapshot != null) {
            snapshot.rollback();
            snapshot = null;
        }
    }

    void unlockAll() {
        if (globalHold != null) {
            globalHold.close();
            globalHold = null;
        }
        unlockTables();
    }
}
