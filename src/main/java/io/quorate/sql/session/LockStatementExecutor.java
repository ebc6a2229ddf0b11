package io.quorate.sql.session;

import io.quorate.schema.SqlException;
import io.quorate.sql.Role;
import io.quorate.sql.ddl.TableName;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import io.quorate.store.ImportTargets;
import java.util.List;
import java.util.stream.Stream;

/** Runs LOCK TABLES, UNLOCK TABLES and FLUSH TABLES. */
record LockStatementExecutor(StatementRunner runner, Execution execution) {
    void lockTables(Statement.LockTables statement) {
        SqlSession session = execution.session;
        boolean onReplica = statement.writeTables().isEmpty() && session.isReplicaSession();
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
        held.unlockTables();
        PlanningContext planning = execution.createPlanningContext(session.services.store.getCatalog());
        List<TableLock> locks = Stream.concat(
                        statement.readTables().stream().map(table -> TableLock.of(table, false, planning)),
                        statement.writeTables().stream().map(table -> TableLock.of(table, true, planning)))
                .toList();
        if (onReplica) {
            lockSnapshot(locks);
            return;
        }
        session.checkRole(Role.WRITER, "LOCK TABLES on the primary");
        if (!statement.writeTables().isEmpty()) {
            held.checkNoGlobalLock();
        }
        held.lockTables(locks, session.requireWritableEpoch(), execution.createLockRequester());
        ImportTargets imports = session.services.store.getImportTargets();
        if (locks.stream().allMatch(lock -> !lock.isExclusive() && imports.isTarget(lock.getDatabase()))) {
            // An import does not wait for locks, and nobody else can write its tables.
            try {
                lockSnapshot(locks);
            } catch (RuntimeException e) {
                held.unlockTables();
                throw e;
            }
        }
    }

    private void lockSnapshot(List<TableLock> locks) {
        SqlSession session = execution.session;
        locks.stream()
                .map(TableLock::getDatabase)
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
        held.unlockAll();
    }

    void flushTables(boolean readLock) {
        SqlSession session = execution.session;
        if (readLock) {
            if (session.isReplicaSession()) {
                throw createReplicaError("FLUSH TABLES WITH READ LOCK");
            }
            session.checkRole(Role.ADMIN, "FLUSH TABLES WITH READ LOCK");
            execution.control.requireWorker();
        }
        commitTransaction();
        if (readLock) {
            runner.confirmRead();
            session.transactions.locks.lockAllTables(session.requireWritableEpoch(), execution.createLockRequester());
        }
    }

    private void commitTransaction() {
        execution.commitImplicitly();
        execution.session.transactions.clearNextCharacteristics();
    }

    private static SqlException createReplicaError(String statement) {
        return SqlException.unsupported(
                statement
                        + " on a replica, which cannot hold writes; use the primary or START TRANSACTION WITH CONSISTENT SNAPSHOT");
    }
}
