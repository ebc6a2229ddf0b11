package io.quorate.sql.session;

import io.quorate.store.Store;
import io.quorate.transaction.LockOwner;
import io.quorate.transaction.LockRequester;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionManager;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An import does not wait for read locks, so their holder reads one snapshot of each imported database. */
final class ImportSnapshots {
    private final TransactionManager manager;
    private final Store store;
    private final LockOwner owner;
    private final Map<String, Transaction> snapshotsByDatabase = new HashMap<>();

    ImportSnapshots(TransactionManager manager, Store store, LockOwner owner) {
        this.manager = manager;
        this.store = store;
        this.owner = owner;
    }

    @Nullable
    Transaction findSnapshot(String database) {
        return snapshotsByDatabase.get(database);
    }

    /** Returns false if {@code database} needs a snapshot, and a new one would have a part of a source transaction. */
    boolean tryOpenSnapshot(String database) {
        if (snapshotsByDatabase.containsKey(database)
                || !store.getImportTargets().isTarget(database)) {
            return true;
        }
        Transaction snapshot = new Transaction(manager, owner, true, true);
        if (store.getImportTargets().hasPartialTransaction(database, snapshot.openSnapshot())) {
            snapshot.rollback();
            return false;
        }
        snapshotsByDatabase.put(database, snapshot);
        return true;
    }

    void awaitSnapshot(String database, LockRequester requester) {
        while (!tryOpenSnapshot(database)) {
            ImportedRows.awaitWholeTransactions(store, database, requester);
        }
    }

    /** Returns the log indexes of the open snapshots. */
    LongStream listIndexes() {
        return snapshotsByDatabase.values().stream()
                .mapToLong(snapshot -> snapshot.openSnapshot().getAppliedIndex());
    }

    void closeSnapshots() {
        snapshotsByDatabase.values().forEach(Transaction::rollback);
        snapshotsByDatabase.clear();
    }
}
