package io.quorate.sql.session;

import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.BinaryLog;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.api.Session;
import io.quorate.sql.overload.AdmissionControl;
import io.quorate.store.Store;
import io.quorate.transaction.DirectStoreReader;
import io.quorate.transaction.FairMutex;
import io.quorate.transaction.HoldKind;
import io.quorate.transaction.RowNumbering;
import io.quorate.transaction.StoreReader;
import io.quorate.transaction.TableHold;
import io.quorate.transaction.WriteGate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The SQL layer of one node. Thread-safe. */
public final class SqlEngine implements AutoCloseable {
    /** How long a switchover waits for the transactions that are open when it is requested. */
    public static final Duration MAX_TRANSACTION_DRAIN = Duration.ofSeconds(5);

    private final EngineServices services;
    private final DdlService ddlService;

    public SqlEngine(Store store, CommitService commitService, DdlService ddlService) {
        this(store, new DirectStoreReader(store), commitService, ddlService);
    }

    public SqlEngine(Store store, StoreReader storeReader, CommitService commitService, DdlService ddlService) {
        this(store, storeReader, commitService, ddlService, BinaryLog.NONE);
    }

    public SqlEngine(
            Store store,
            StoreReader storeReader,
            CommitService commitService,
            DdlService ddlService,
            BinaryLog binaryLog) {
        this(
                store,
                storeReader,
                commitService,
                ddlService,
                binaryLog,
                new AdmissionControl(commitService),
                SlowQueryLog.DISABLED);
    }

    public SqlEngine(
            Store store,
            StoreReader storeReader,
            CommitService commitService,
            DdlService ddlService,
            BinaryLog binaryLog,
            AdmissionControl admissionControl,
            SlowQueryLog slowQueries) {
        services = new EngineServices(
                store, storeReader, commitService, ddlService, binaryLog, admissionControl, slowQueries);
        this.ddlService = ddlService;
    }

    public AdmissionControl getAdmissionControl() {
        return services.admissionControl;
    }

    public List<DigestSummary> listDigests() {
        return services.listDigests();
    }

    /** See {@link DdlService#hasMigration}. */
    public boolean hasMigration(CommitTag tag) {
        return ddlService.hasMigration(tag);
    }

    /** Returns whether a migration has started its build and has not finished. */
    public boolean hasRunningMigration() {
        return !ddlService.listMigrationTargets().isEmpty();
    }

    public Session openSession(SessionOptions options) {
        return services.openSession(options);
    }

    /**
     * Holds new writes to a table, and aborts the transactions that are still writing it after 10 ms. Every log entry
     * that changes or drops a table must be submitted and resolved under a drained hold.
     */
    public TableHold holdWrites(long tableId) {
        return services.getTransactions().holdWrites(tableId, null);
    }

    /** Like {@link #holdWrites} for a change that keeps all encoded rows and keys valid. It aborts no transaction. */
    public TableHold holdCommits(long tableId) {
        return services.getTransactions().holdCommits(tableId);
    }

    /** See {@link WriteGate#holdRelatedTable}. */
    public TableHold holdRelatedTable(long tableId, HoldKind kind, long migratedTableId) {
        return services.getTransactions().getGate().holdRelatedTable(tableId, kind, migratedTableId);
    }

    /** See {@link WriteGate#admitChildMigrations}. */
    public void admitChildMigrations(long childId, long parentId) {
        services.getTransactions().getGate().admitChildMigrations(childId, parentId);
    }

    /** Completes once the commits that a table has in progress are applied or have failed. Delays no write. */
    public CompletableFuture<@Nullable Void> awaitCommits(long tableId) {
        return services.getTransactions().getGate().awaitCommits(tableId);
    }

    /** Returns whether a schema change or a session holds any table. */
    public boolean hasTableHolds() {
        return services.getTransactions().getGate().hasHolds();
    }

    /** Holds the commits of large transactions in all tables. Each of them can occupy apply for seconds. */
    public TableHold holdLargeCommits() {
        return services.getTransactions().holdLargeCommits();
    }

    /** Runs {@code action} on a virtual thread, and holds the {@code SchemaLock} until its result completes. */
    public <T extends @Nullable Object> CompletableFuture<T> runWithSchemaLock(Supplier<CompletableFuture<T>> action) {
        CompletableFuture<FairMutex.Permit> permit =
                services.getTransactions().getGate().getSchemaMutex().requestPermit();
        return permit.thenComposeAsync(_ -> action.get(), Thread::startVirtualThread)
                .whenComplete((_, _) -> permit.join().close());
    }

    /** Starts {@code switchover} once the open transactions have ended, or shortly after {@code timeout}. */
    public <T> CompletableFuture<T> runAfterOpenTransactions(
            Duration timeout, Supplier<CompletableFuture<T>> switchover) {
        return services.getDrain().runWhenDrained(timeout, switchover);
    }

    /** Prepares to number the rows of {@code table} while this node is the primary of {@code epoch}. */
    public RowNumbering openRowNumbering(TableDefinition table, long epoch, byte @Nullable [] resumeKey) {
        return services.openRowNumbering(table, epoch, resumeKey);
    }

    /** Returns whether transactions and statements hold enough memory to cause long garbage collection pauses. */
    public boolean isMemoryUsageHigh() {
        return services.isMemoryUsageHigh();
    }

    /** Returns whether long statements are queued for a processor. */
    public boolean areWorkersSaturated() {
        return services.areWorkersSaturated();
    }

    /** Ends the lock waits of an epoch that is no longer writable, and the sessions that held table locks in it. */
    public void handleStepDown() {
        services.handleStepDown();
    }

    /** Cancels the running statements and stops the worker threads. */
    @Override
    public void close() {
        services.close();
    }
}
