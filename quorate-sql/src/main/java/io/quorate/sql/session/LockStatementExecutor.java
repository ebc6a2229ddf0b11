package io.quorate.sql.session;

import io.quorate.base.SqlException;
import io.quorate.language.runtime.Role;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.ddl.TableName;
import io.quorate.sql.plan.PlanningContext;
import java.util.List;
import java.util.stream.Stream;

/** Runs LOCK TABLES, UNLOCK TABLES and FLUSH TABLES. */
record LockStatementExecutor(StatementRunner runner, Execution execution) {
    void lockTables(Statement.LockTables statement) {
        SqlSession session = execution.session;
        boolean onReplica = session.isReplicaSession();
        if (onReplica && !statement.writeTables().isEmpty()) {
            throw createReplicaError("LOCK TABLES ... WRITE");
        }
        if (onReplica && !statement.local()) {
            throw createReplicaError("LOCK TABLES ... READ");
        }
        execution.control.requireWorker();
        TableName.checkDistinct(Stream.concat(statement.readTables().stream(), statement.writeTables().stream())
                .map(this::qualifyAlias)
                .toList());
        commitTransaction();
        runner.confirmRead();
        SessionLocks held = session.transactions.locks;
        held.checkNoGlobalSnapshot();
        session.transactions.unlockTables();
        PlanningContext planning = execution.createPlanningContext(session.services.store.getCatalog());
        List<TableLock> locks = Stream.concat(
                        statement.readTables().stream().map(table -> TableLock.of(table, false, planning)),
                        statement.writeTables().stream().map(table -> TableLock.of(table, true, planning)))
                .toList();
        if (onReplica) {
            lockSnapshot(locks, locks.stream().map(TableLock::getDatabase));
            return;
        }
        if (!statement.writeTables().isEmpty() || session.options.role() != Role.REPLICATION) {
            session.checkRole(Role.WRITER, "LOCK TABLES on the primary");
        }
        if (!statement.writeTables().isEmpty()) {
            held.checkNoGlobalLock();
        }
        held.lockTables(locks, session.requireWritableEpoch(), execution.createLockRequester());
        openImportSnapshots(locks.stream().filter(lock -> !lock.isExclusive()).map(TableLock::getDatabase));
    }

    /** Skips a database whose import is within a source transaction; its first read waits instead. */
    private void openImportSnapshots(Stream<String> databases) {
        databases.distinct().forEach(execution.session.transactions.importSnapshots::tryOpenSnapshot);
    }

    private void lockSnapshot(List<TableLock> locks, Stream<String> databases) {
        SqlSession session = execution.session;
        databases
                .distinct()
                .forEach(database -> ImportedRows.awaitWholeTransactions(
                        session.services.store, database, execution.createLockRequester()));
        session.transactions.locks.lockSnapshot(locks, session.transactions.lockOwner);
    }

    private TableName qualifyAlias(TableSource.Named table) {
        String database = table.database() != null ? table.database() : execution.session.getDatabase();
        return new TableName(TableName.requireDatabase(database), table.alias());
    }

    void unlockTables() {
        SessionLocks held = execution.session.transactions.locks;
        if (held.holdsTableLocks()) {
            commitTransaction();
        }
        if (held.holdsLocks() && held.getSnapshot() == null) {
            // Success means that the locks have held until now, and waiting readers must see the holder's last write.
            runner.confirmRead();
        }
        execution.session.transactions.unlockAll();
    }

    void flushTables(Statement.FlushTables statement) {
        SqlSession session = execution.session;
        boolean readLock = statement.readLock();
        boolean onReplica = session.isReplicaSession();
        if (readLock) {
            if (onReplica && !statement.local()) {
                throw createReplicaError("FLUSH TABLES WITH READ LOCK");
            }
            session.checkRole(Role.REPLICATION, "FLUSH TABLES WITH READ LOCK");
            execution.control.requireWorker();
        }
        commitTransaction();
        if (readLock && onReplica) {
            runner.confirmRead();
            session.transactions.locks.checkNoTableLocks();
            lockSnapshot(List.of(), session.transactions.listDatabaseNames());
        } else if (readLock) {
            runner.confirmRead();
            session.transactions.locks.lockAllTables(session.requireWritableEpoch(), execution.createLockRequester());
            openImportSnapshots(session.transactions.listDatabaseNames());
        }
    }

    private void commitTransaction() {
        execution.commitImplicitly();
        execution.session.transactions.clearNextCharacteristics();
    }

    private static SqlException createReplicaError(String statement) {
        return SqlException.unsupported(
                statement
                        + " on a replica, which cannot hold writes; use the primary or START TRANSACTION WITH CONSISTENT SNAPSHOT (mysqldump --single-transaction)");
    }
}
