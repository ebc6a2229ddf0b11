package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.store.Store;
import io.quorate.transaction.LockOwner;
import io.quorate.transaction.LockRequester;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.TransactionManager;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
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

    Optional<Transaction> findAnySnapshot() {
        return snapshotsByDatabase.values().stream().findAny();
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

    /** Opens the missing snapshots of {@code databases}. Returns the log index of all snapshots, or throws error 1236 if there is no such index. */
    OptionalLong findCommonIndex(Stream<String> databases) {
        boolean isComplete = databases.allMatch(this::tryOpenSnapshot);
        long[] indexes = snapshotsByDatabase.values().stream()
                .mapToLong(snapshot -> snapshot.openSnapshot().getAppliedIndex())
                .distinct()
                .toArray();
        if (!isComplete || indexes.length > 1) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "The read lock has no position in the binary log, because an import is within a large transaction or"
                            + " has written since the lock was taken; try again, or use mysqldump --set-gtid-purged=OFF");
        }
        return Arrays.stream(indexes).findFirst();
    }

    void closeSnapshots() {
        snapshotsByDatabase.values().forEach(Transaction::rollback);
        snapshotsByDatabase.clear();
    }
}
