package io.quorate.sql;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.language.runtime.Role;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import io.quorate.sql.overload.AdmissionControl;
import io.quorate.sql.session.SlowQueryLog;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.SessionResult;
import io.quorate.transaction.TableHold;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A SQL engine on a real store and a {@link TestLog}, with a database named {@code test} and without migrations. */
public final class TestEngine implements DdlService, AutoCloseable {
    private static final int EVENT_LOOP_COUNT = 2;

    /** Admission control refuses statements only if more sessions are open. */
    private static final int MAX_CONCURRENCY = 2;

    private final Store store;
    private final TestLog log;
    private final SqlEngine engine;
    private final AtomicLong admissionNanos = new AtomicLong();
    private volatile @Nullable IndexedBinaryLog binaryLog;
    private final SuspendingReader reader = new SuspendingReader();
    private final List<ExecutorService> eventLoops =
            Stream.generate(reader::createEventLoop).limit(EVENT_LOOP_COUNT).toList();
    private final Set<CommitTag> migrationTags = ConcurrentHashMap.newKeySet();
    private final List<TestSession> sessions = new ArrayList<>();

    public TestEngine(Path directory) {
        store = Store.open(directory, StoreOptions.forMemory(2L << 30));
        log = new TestLog(store);
        engine = new SqlEngine(
                store,
                reader,
                log,
                this,
                () -> Optional.ofNullable(binaryLog),
                new AdmissionControl(log, MAX_CONCURRENCY, admissionNanos::get, _ -> {}),
                SlowQueryLog.DISABLED);
        CatalogChange creation = new CatalogChange.CreateDatabase(new DatabaseDefinition("test", Collation.DEFAULT));
        changeCatalog(1, new CatalogEntry(List.of(creation), List.of(), null)).join();
    }

    /** Gives the engine a binary log in which the offset of a position is its log index. */
    void enableBinaryLog() {
        binaryLog = new IndexedBinaryLog();
    }

    void advanceAdmissionClock(Duration duration) {
        admissionNanos.addAndGet(duration.toNanos());
    }

    public Store getStore() {
        return store;
    }

    public SqlEngine getEngine() {
        return engine;
    }

    SuspendingReader getReader() {
        return reader;
    }

    /** Makes statements wait for each of their reads, as on a node whose tables do not fit in memory. */
    public void suspendReads() {
        reader.enable();
    }

    public void raiseGroupVersion() {
        CommitService.adaptCallback(
                        callback -> log.submit(log.getWritableEpoch(), GroupVersion.LATEST.encodeEntry(), callback))
                .join();
    }

    /** Pretends that the statement with {@code tag} has started a migration. */
    public void recordMigration(CommitTag tag) {
        migrationTags.add(tag);
    }

    public TestLog getLog() {
        return log;
    }

    public TestSession openSession() {
        return openSession(Role.ADMIN);
    }

    synchronized TestSession openSession(Role role) {
        return openSession(role, sessions.size() + 1L);
    }

    synchronized TestSession openSession(Role role, long connectionId) {
        TestSession session =
                new TestSession(engine, connectionId, role, eventLoops.get(sessions.size() % EVENT_LOOP_COUNT));
        sessions.add(session);
        session.executeAll("USE test");
        return session;
    }

    TableDefinition getTable(String name) {
        return store.getCatalog().getTable("test", name);
    }

    TableHold holdWrites(String tableName) {
        return engine.holdWrites(getTable(tableName).id());
    }

    SessionResult findSessionResult(long sessionId) {
        return store.findSessionResult(sessionId);
    }

    void stepDown() {
        log.stepDown();
        engine.handleStepDown();
    }

    @Override
    public CompletableFuture<Void> changeCatalog(long epoch, CatalogEntry entry) {
        return CommitService.adaptCallback(callback -> log.submit(epoch, entry.encode(), callback));
    }

    @Override
    public Alteration alterTable(
            long epoch, Supplier<TableDefinition> table, String statement, StatementContext context) {
        throw SqlException.unsupported("migrations in TestEngine");
    }

    @Override
    public boolean hasMigration(CommitTag tag) {
        return migrationTags.contains(tag);
    }

    @Override
    public List<TableDefinition> listMigrationTargets() {
        return List.of();
    }

    @Override
    public RowSet listMigrations() {
        return new RowSet(List.of(), List.of());
    }

    @Override
    public void close() {
        sessions.forEach(TestSession::close);
        engine.close();
        eventLoops.forEach(ExecutorService::close);
        store.close();
    }
}
