package io.quorate.sql.session;

import io.quorate.language.runtime.Suspension;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.SchemaLock;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.FairMutex;
import io.quorate.transaction.LockOwner;
import io.quorate.transaction.TableAccess;
import io.quorate.transaction.TableHold;
import io.quorate.transaction.TransactionManager;
import io.quorate.transaction.WriteGate;
import java.util.ArrayList;
import java.util.List;

/** The {@link SchemaLock} of one attempt of a DDL statement. The constructor waits for it. */
final class SessionSchemaLock implements SchemaLock, AutoCloseable {
    private final Execution execution;
    private final TransactionManager manager;
    private final WriteGate gate;
    private final LockOwner owner;
    private final FairMutex.Permit permit;

    SessionSchemaLock(Execution execution) {
        this.execution = execution;
        manager = execution.session.services.getTransactions();
        gate = manager.getGate();
        owner = execution.session.transactions.lockOwner;
        permit = gate.getSchemaMutex().acquirePermit(execution.control);
    }

    @Override
    public void checkAccess(List<TableDefinition> tables) {
        restartIfLocked(WriteGate.NO_TABLE);
        Catalog catalog = execution.session.services.store.getCatalog();
        for (TableDefinition table : tables) {
            execution.session.transactions.locks.checkTableLock(
                    table.name(), lock -> lock.followTable(catalog, table), true);
            restartIfLocked(table.id());
        }
    }

    @Override
    public void awaitRelatedTables(List<Long> tableIds) {
        tableIds.forEach(this::restartIfLocked);
    }

    private void restartIfLocked(long tableId) {
        if (gate.isAccessDelayed(tableId, TableAccess.DDL_STATEMENT, owner)) {
            release();
            execution.awaitAccess(tableId, TableAccess.DDL_STATEMENT);
            throw Suspension.planAgain();
        }
    }

    @Override
    public void runWithWritesHeld(List<TableDefinition> tables, List<Long> relatedIds, Runnable action) {
        List<TableHold> holds = new ArrayList<>();
        try {
            if (!tables.isEmpty()) {
                // A large transaction is applied before the holds begin, so that the held writes do not wait for it.
                holds.add(manager.holdLargeCommits());
                execution.awaitResult(holds.getFirst().getDrained());
            }
            tables.forEach(table -> holds.add(manager.holdWrites(table.id(), owner)));
            relatedIds.forEach(tableId -> holds.add(manager.holdCommits(tableId, owner)));
            holds.forEach(hold -> execution.awaitResult(hold.getDrained()));
            action.run();
            execution.session.transactions.locks.releaseDroppedTables();
        } finally {
            holds.forEach(TableHold::close);
        }
    }

    @Override
    public void admitMigrations(TableDefinition table) {
        gate.admitMigrations(table.id(), owner);
    }

    @Override
    public void release() {
        permit.close();
    }

    @Override
    public void close() {
        gate.excludeMigrations(owner);
        release();
    }
}
