package io.quorate.sql.session;

import static java.util.Objects.requireNonNullElseGet;

import io.quorate.schema.TableDefinition;
import io.quorate.store.ImportTargets;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.transaction.TableAccess;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.WriteGate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses and opens the snapshots from which one statement reads without locks. */
record SnapshotProvider(Execution execution) {
    /** Opens the transaction's snapshot, unless it has one, at a time when all of {@code tables} may be read. */
    void awaitTransactionSnapshot(List<TableDefinition> tables) {
        SessionTransactions transactions = execution.session.transactions;
        boolean readsOnlyImportSnapshots = true;
        for (TableDefinition table : tables) {
            if (findImportSnapshot(table) == null) {
                readsOnlyImportSnapshots = false;
            } else if (!transactions.hasSnapshot()) {
                // A locking read has no confirmation yet, and later reads use the snapshot that it opens.
                execution.runner.confirmQuery();
            }
        }
        if (readsOnlyImportSnapshots || transactions.hasSnapshot()) {
            awaitReadAccess(tables);
        } else {
            openConsistentSnapshot(tables);
        }
    }

    /** Returns the snapshot of one of the tables of {@link #awaitTransactionSnapshot}. */
    ReadView getSnapshot(TableLayout table) {
        ReadView snapshot = execution.getTransaction().getSnapshot(table);
        Transaction importSnapshot = findImportSnapshot(table.getDefinition());
        if (importSnapshot != null) {
            // The transaction's own snapshot is now open too, which retains importSnapshot until the transaction ends.
            snapshot = importSnapshot.getSnapshot(table);
        }
        ImportedRows.checkSnapshot(
                execution.session.services.store, table.getDefinition().database(), snapshot);
        ShownTables shownTables = findShownTables();
        if (shownTables != null) {
            shownTables.checkColumns(table.getDefinition());
        }
        return snapshot;
    }

    /** Returns whether the session's read lock on {@code table} has a snapshot that a read with shared locks must use. */
    boolean replacesSharedLocks(TableDefinition table) {
        SqlSession session = execution.session;
        // A transaction can outlast the global read lock, and then relies on its row locks.
        return (session.transactions.locks.holdsTableLocks() || !session.isInTransaction())
                && holdsImportSnapshot(table);
    }

    boolean holdsImportSnapshot(TableDefinition table) {
        return execution.session.transactions.holdsSessionLocks() && findImportSnapshot(table) != null;
    }

    void recordShownTable(TableDefinition table) {
        SessionTransactions transactions = execution.session.transactions;
        if (transactions.hasSnapshot()) {
            transactions.shownTables =
                    requireNonNullElseGet(findShownTables(), () -> new ShownTables(execution.getTransaction()));
            transactions.shownTables.addTable(table);
        }
    }

    /** Returns the one of the {@link ImportSnapshots} from which the session must read {@code table}, or null. */
    private @Nullable Transaction findImportSnapshot(TableDefinition table) {
        SessionTransactions transactions = execution.session.transactions;
        SessionLocks locks = transactions.locks;
        if (locks.getSnapshot() != null || (locks.holdsTableLocks() && !locks.holdsOnlyReadLock(table.id()))) {
            return null;
        }
        if (locks.holdsLocks()) {
            transactions.importSnapshots.awaitSnapshot(table.database(), execution.createLockRequester());
        }
        return transactions.importSnapshots.findSnapshot(table.database());
    }

    /** A WRITE lock or an imported transaction can begin between the waits and the snapshot, which is then discarded. */
    private void openConsistentSnapshot(List<TableDefinition> tables) {
        Store store = execution.session.services.store;
        ImportTargets imports = store.getImportTargets();
        WriteGate gate = execution.session.services.getTransactions().getGate();
        ReadValidator validator = execution.runner.validator;
        validator.awaitRowLockHolders(execution, tables);
        while (true) {
            long writeLockCount = gate.getWriteLockCount();
            if (imports.mayHavePartialTransaction(store.getAppliedIndex())) {
                tables.forEach(table ->
                        ImportedRows.awaitWholeTransactions(store, table.database(), execution.createLockRequester()));
            }
            awaitReadAccess(tables);
            if (!validator.awaitTableLockHolders(execution)) {
                continue;
            }
            ReadView snapshot = execution.getTransaction().openSnapshot();
            boolean isConsistent = gate.getWriteLockCount() == writeLockCount;
            for (TableDefinition table : tables) {
                isConsistent &= !imports.hasPartialTransaction(table.database(), snapshot);
            }
            if (isConsistent) {
                validator.recordSnapshotOpening();
                return;
            }
            execution.getTransaction().closeSnapshot();
        }
    }

    private void awaitReadAccess(List<TableDefinition> tables) {
        for (TableDefinition table : tables) {
            execution.awaitAccess(table.id(), TableAccess.PLAIN_READ);
        }
    }

    private @Nullable ShownTables findShownTables() {
        SessionTransactions transactions = execution.session.transactions;
        if (transactions.shownTables != null && !transactions.shownTables.belongsTo(execution.getTransaction())) {
            transactions.shownTables = null;
        }
        return transactions.shownTables;
    }
}
