package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.transaction.LockRequester;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keeps reads from seeing a part of a source transaction that an import commits in several entries. */
final class ImportedRows {
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

    private ImportedRows() {}

    /** Waits, as for a row lock, until a new snapshot would have only whole transactions in {@code database}. */
    static void awaitWholeTransactions(Store store, String database, LockRequester requester) {
        long startNanos = System.nanoTime();
        while (hasPartialTransaction(store, database)) {
            if (System.nanoTime() - startNanos >= requester.rowLockTimeout().toNanos()) {
                throw new SqlException(
                        ErrorCode.LOCK_WAIT_TIMEOUT,
                        "Lock wait timeout exceeded; the import of database '%s' is within a large transaction"
                                .formatted(database));
            }
            requester.control().awaitCompletion(new CompletableFuture<>(), POLL_INTERVAL_NANOS);
        }
    }

    private static boolean hasPartialTransaction(Store store, String database) {
        try (ReadView view = store.openReadView()) {
            return store.getImportTargets().hasPartialTransaction(database, view);
        }
    }

    /** Throws error 1213 if {@code snapshot} has a part of a transaction in {@code database}. */
    static void checkSnapshot(Store store, String database, ReadView snapshot) {
        if (store.getImportTargets().hasPartialTransaction(database, snapshot)) {
            throw new SqlException(
                    ErrorCode.DEADLOCK,
                    "The snapshot has a part of a large transaction of the import of database '%s'; try restarting transaction"
                            .formatted(database));
        }
    }
}
