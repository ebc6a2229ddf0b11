package io.quorate.sql.session;

import io.quorate.base.Futures;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.MemoryAdmission;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.runtime.WorkerSlots;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.BinaryLog;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.api.Session;
import io.quorate.sql.ddl.DdlExecutor;
import io.quorate.sql.metadata.MetadataService;
import io.quorate.sql.overload.AdmissionControl;
import io.quorate.store.Store;
import io.quorate.transaction.AbortedWriter;
import io.quorate.transaction.RowNumbering;
import io.quorate.transaction.StoreReader;
import io.quorate.transaction.TransactionManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The objects that all sessions of a node share. Thread-safe. */
public final class EngineServices {
    /** Running statements, transactions and session state together may use this fraction of the heap. */
    private static final int MEMORY_POOL_DIVISOR = 3;

    private static final double HIGH_MEMORY_POOL_USAGE = 0.1;

    final Store store;
    final StoreReader storeReader;
    final CommitService commitService;
    final DdlExecutor ddl;
    final BinaryLog binaryLog;
    final MetadataService metadata;
    final StatementCache statements = new StatementCache(SqlLimits.MAX_PREPARED_STATEMENT_BYTES);
    final StatementResolver resolver = new StatementResolver(statements);
    final DigestStatistics digests = new DigestStatistics(System::nanoTime);
    final SlowQueryLog slowQueries;
    final NamedLocks namedLocks;
    final AdmissionControl admissionControl;
    final Semaphore memoryPool = MemoryAccount.createPool(Runtime.getRuntime().maxMemory() / MEMORY_POOL_DIVISOR);
    private final int memoryPoolSize = memoryPool.availablePermits();
    final MemoryAdmission admission = new MemoryAdmission(memoryPool);
    final WorkerSlots workerSlots = new WorkerSlots(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), SqlLimits.MAX_QUEUED_STATEMENTS);
    final Map<Long, SqlSession> sessions = new ConcurrentHashMap<>();

    /** A session runs one statement at a time, so the connection limit bounds the number of threads. */
    final ExecutorService workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sql-worker-", 1).daemon().factory());

    private final TransactionDrain drain = new TransactionDrain(sessions.values());
    private final TransactionManager transactions;

    public EngineServices(
            Store store,
            StoreReader storeReader,
            CommitService commitService,
            DdlService ddlService,
            BinaryLog binaryLog,
            AdmissionControl admissionControl,
            SlowQueryLog slowQueries) {
        this.slowQueries = slowQueries;
        this.admissionControl = admissionControl;
        this.binaryLog = binaryLog;
        this.storeReader = storeReader;
        this.store = store;
        this.commitService = commitService;
        namedLocks = new NamedLocks(new LockGrantLog(store, commitService), workers);
        ddl = new DdlExecutor(store, ddlService);
        metadata = new MetadataService(store, ddlService);
        transactions = new TransactionManager(store, commitService, memoryPool, ddlService::mayBeMigrating);
    }

    public boolean isMemoryUsageHigh() {
        return memoryPoolSize - memoryPool.availablePermits() > HIGH_MEMORY_POOL_USAGE * memoryPoolSize;
    }

    public boolean areWorkersSaturated() {
        return workerSlots.hasWaitingWorkers();
    }

    public TransactionManager getTransactions() {
        return transactions;
    }

    public List<DigestSummary> listDigests() {
        return digests.listSummaries();
    }

    public TransactionDrain getDrain() {
        return drain;
    }

    public void handleStepDown() {
        transactions.handleStepDown();
        sessions.values().forEach(SqlSession::closeIfLocksAreLost);
    }

    public RowNumbering openRowNumbering(TableDefinition table, long epoch, byte @Nullable [] resumeKey) {
        return new RowNumbering(transactions, workers, this::releaseLocks, table, epoch, resumeKey);
    }

    private CompletableFuture<?> releaseLocks(AbortedWriter writer) {
        SqlSession session = sessions.get(writer.connectionId());
        return session == null ? Futures.COMPLETED : session.releaseLocks(writer);
    }

    public Session openSession(SessionOptions options) {
        transactions.observeEpoch();
        SqlSession session = new SqlSession(this, options);
        if (sessions.put(options.connectionId(), session) == null) {
            admissionControl.recordSessionStart();
        }
        return session;
    }

    public void close() {
        sessions.values().forEach(SqlSession::cancelStatement);
        workers.shutdown();
    }
}
