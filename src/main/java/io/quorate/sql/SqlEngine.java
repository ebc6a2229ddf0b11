package io.quorate.sql;

import io.quorate.schema.TableDefinition;
import io.quorate.sql.session.EngineServices;
import io.quorate.sql.transaction.RowNumbering;
import io.quorate.store.Store;

/** The SQL layer of one node. Thread-safe. */
public final class SqlEngine implements AutoCloseable {

    private final EngineServices services;

    public SqlEngine(Store store, CommitService commitService, DdlService ddlService) {
        services = new EngineServices(store, commitService, ddlService);
    }

    public Session openSession(SessionOptions options) {
        return services.openSession(options);
    }

    /**
     * Holds new writes to a table, and aborts the transactions that are still writing it after 10 ms. Every log entry
     * that changes or drops a table must be submitted and resolved under a drained hold.
     */
    public TableHold holdWrites(long tableId) {
        return services.getTransactions().getGate().holdWrites(tableId);
    }

    /** Prepares to number the rows of {@code table} while this node is the primary of {@code epoch}. */
    public RowNumbering openRowNumbering(TableDefinition table, long epoch) {
        return services.openRowNumbering(table, epoch);
    }

    /** Returns whether transactions and statements hold enough memory to cause long garbage collection pauses. */
    public boolean isMemoryUsageHigh() {
        return services.isMemoryUsageHigh();
    }

    /** Returns whether long statements are queued for a processor. */
    public boolean areWorkersSaturated() {
        return services.areWorkersSaturated();
    }

    /** Ends the lock waits of an epoch that is no longer writable. */
    public void handleStepDown() {
        services.getTransactions().handleStepDown();
    }

    /** Cancels the running statements and stops the worker threads. */
    @Override
    public void close() {
        services.close();
    }
}
