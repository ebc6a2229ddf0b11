package io.quorate.sql.session;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SessionAccess;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.BinaryLog;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.SchemaLock;
import io.quorate.sql.api.StatementContext;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ColumnReferences;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.Scope;
import io.quorate.sql.plan.StatementPlan;
import io.quorate.sql.plan.Subqueries;
import io.quorate.sql.plan.TableUse;
import io.quorate.sql.plan.TableUses;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.SessionResult;
import io.quorate.transaction.AutoIncrementSequence;
import io.quorate.transaction.LockRequester;
import io.quorate.transaction.TableAccess;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import io.quorate.transaction.WriteGate;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to run a statement: its arguments, warnings and memory, and its view of the session. */
final class Execution implements ExecutionContext, StatementContext {
    private static final int EVALUATIONS_PER_WORK_UNIT = 32;
    private static final @Nullable Object[][] NO_OUTER_ROWS = {};

    final SqlSession session;
    final StatementRunner runner;
    final ExecutionControl control;
    final Invocation invocation;
    final Diagnostics diagnostics = new Diagnostics();
    final SessionEffects effects;
    final StatementAdmission admission = new StatementAdmission(this);
    private final StatementMemory memory;
    private final @Nullable CommitTag commitTag;

    private @Nullable Caches caches;
    private @Nullable Object[][] outerRows = NO_OUTER_ROWS;
    private @Nullable SessionSchemaLock schemaLock;
    private boolean strict;
    private boolean throwsWarnings;
    private boolean throwsDiagnostics;
    private int evaluationCount;

    /** The state that point reads and writes never need. */
    private record Caches(
            IdentityHashMap<Evaluator, @Nullable Object> constants,
            Map<List<String>, Supplier<Stream<@Nullable Object[]>>> systemTables,
            IdentityHashMap<PlanNode, Object> nodeStates) {}

    Execution(SqlSession session, StatementRunner runner, Invocation invocation, @Nullable CommitTag commitTag) {
        this.session = session;
        this.runner = runner;
        this.control = runner.control;
        this.memory = runner.memory;
        this.invocation = invocation;
        this.commitTag = commitTag;
        this.effects = new SessionEffects(
                session,
                control,
                runner,
                invocation.source() == null ? null : invocation.source().collation(),
                admission);
    }

    Statement getStatement() {
        return invocation.statement().getParsed().statement();
    }

    StatementPlan getPlan(Statement.DataStatement statement) {
        return resolveNames(() -> invocation.statement().getPlan(statement, session.services.store.getCatalog(), this));
    }

    /** Runs {@code resolution}, and reports a missing table or database only if this node may serve reads. */
    <T> T resolveNames(Supplier<T> resolution) {
        try {
            return resolution.get();
        } catch (SqlException e) {
            if (e.getCode() == ErrorCode.NO_SUCH_TABLE || e.getCode() == ErrorCode.UNKNOWN_DATABASE) {
                checkReplicaReadable();
            }
            throw e;
        }
    }

    PlanningContext createPlanningContext(Catalog catalog) {
        return new PlanningContext(
                catalog,
                session.services.metadata,
                getDatabase(),
                hasSqlMode(SqlMode.ONLY_FULL_GROUP_BY),
                new Binding(this, false),
                invocation.statement().getParsed().assignedVariables(),
                new TableUses(invocation.statement().getTableReferences(), this),
                new Subqueries(),
                new ColumnReferences());
    }

    /** Binds and admits an expression outside a plan, which is evaluated on rows of {@code columns}. */
    Expression bindExpression(List<ResultColumn> columns, Function<ExpressionBinder, Expression> binding) {
        admission.admitExpression();
        PlanningContext planning = createPlanningContext(session.services.store.getCatalog());
        Scope scope = new Scope(planning, Scope.listEntries(null, "", columns), null);
        Expression expression = resolveNames(() -> binding.apply(scope.createBinder("field list")));
        admission.admitTables(planning.tables().listUses());
        return expression;
    }

    Expression bindExpression(Node node) {
        return bindExpression(List.of(), binder -> binder.bindNode(node));
    }

    /** Makes invalid data an error if the session is in strict mode. */
    void enforceStrictMode() {
        if (!strict && isStrictMode() && getWarningCount() > 0) {
            // A constant that planning has computed with a warning must fail when the write uses it.
            getConstantCache().clear();
        }
        strict = isStrictMode();
    }

    @Nullable
    SessionResult createSessionResult(UpdateResult result) {
        return createSessionResult(result, null);
    }

    @Override
    public @Nullable SessionResult createSessionResult(UpdateResult result, @Nullable String droppedDatabase) {
        boolean clearsDatabase = droppedDatabase != null && droppedDatabase.equals(session.getDatabase());
        long lastInsertId = effects.getLastInsertId();
        return commitTag == null
                ? null
                : new SessionResult(
                        commitTag.sessionId(),
                        commitTag.sequence(),
                        result.affectedRows(),
                        result.insertId(),
                        lastInsertId == session.getLastInsertId() ? null : lastInsertId,
                        new ResponseDetails(result.info(), diagnostics, clearsDatabase).encode());
    }

    /** Commits the open transaction before this statement, under the sequence number that precedes its own. */
    void commitImplicitly() {
        // The statement continues after this commit, for hours if it is a migration.
        control.getTrace().finishTrace();
        boolean mayHaveWrites = session.transactions.holdsRowLocks();
        if (mayHaveWrites) {
            control.requireWorker();
        }
        awaitCommit(session.transactions.commit(
                commitTag == null ? null : new SessionResult(commitTag.sessionId(), commitTag.sequence() - 1, 0, 0),
                createLockRequester()));
        session.committedImplicitly |= mayHaveWrites;
    }

    LockRequester createLockRequester() {
        SessionSettings settings = session.state.getSettings();
        return new LockRequester(
                session.transactions.lockOwner,
                control,
                settings.getLockWaitTimeout(),
                settings.getTableLockTimeout(),
                getOptions().user());
    }

    /** A replica discards its tables only while it refuses reads, so a check after a read of the catalog confirms it. */
    void checkReplicaReadable() {
        CommitService commitService = session.services.commitService;
        if (commitService.getWritableEpoch() == CommitService.NO_EPOCH) {
            commitService.checkReadable();
        }
    }

    private Caches getCaches() {
        if (caches == null) {
            caches = new Caches(new IdentityHashMap<>(4), new HashMap<>(), new IdentityHashMap<>(2));
        }
        return caches;
    }

    @Override
    public @Nullable Object getParameter(int index) {
        return invocation.parameters()[index];
    }

    @Override
    public boolean isPreparedStatement() {
        return invocation.source() != null;
    }

    @Override
    public List<@Nullable Object[]> getAdditionalRows() {
        return invocation.additionalRows();
    }

    @Override
    public ZoneId getTimeZone() {
        return session.getTimeZone();
    }

    @Override
    public Instant getStartTime() {
        return runner.getStartTime();
    }

    @Override
    public boolean evaluateWithoutWarnings(Expression condition) {
        throwsWarnings = true;
        try {
            return ExecutionContext.super.evaluateWithoutWarnings(condition);
        } finally {
            throwsWarnings = false;
        }
    }

    @Override
    public boolean testWithoutDiagnostics(BooleanSupplier test) {
        throwsDiagnostics = true;
        try {
            return test.getAsBoolean();
        } catch (SqlException _) {
            return false;
        } finally {
            throwsDiagnostics = false;
        }
    }

    @Override
    public void addWarning(SqlException condition) {
        if (throwsWarnings || throwsDiagnostics) {
            throw condition;
        }
        diagnostics.addCondition(Diagnostics.Level.WARNING, condition);
    }

    @Override
    public void addNote(SqlException condition) {
        if (throwsDiagnostics) {
            throw condition;
        }
        if (session.state.getSettings().isEnabled("sql_notes")) {
            diagnostics.addCondition(Diagnostics.Level.NOTE, condition);
        }
    }

    @Override
    public void reportInvalidData(SqlException condition) {
        if (condition.getCode() == ErrorCode.DIVISION_BY_ZERO && !hasSqlMode(SqlMode.ERROR_FOR_DIVISION_BY_ZERO)) {
            return;
        }
        if (strict) {
            throw condition;
        }
        addWarning(condition);
    }

    @Override
    public int getWarningCount() {
        return diagnostics.getCount();
    }

    @Override
    public Map<Evaluator, @Nullable Object> getConstantCache() {
        return getCaches().constants();
    }

    @Override
    public @Nullable Object[] getOuterRow(int slot) {
        return outerRows[slot];
    }

    @Override
    public void setOuterRow(int slot, @Nullable Object[] row) {
        if (slot >= outerRows.length) {
            outerRows = Arrays.copyOf(outerRows, 2 * slot + 2);
        }
        outerRows[slot] = row;
    }

    @Override
    public <T> T getNodeState(PlanNode node, Class<T> type, Supplier<T> factory) {
        return type.cast(getCaches().nodeStates().computeIfAbsent(node, _ -> factory.get()));
    }

    @Override
    public long estimateRowCount(TableLayout table) {
        if (!control.isOnWorker()) {
            throw control.suspendForBlockingRead();
        }
        try (ReadView view = session.services.store.openReadView()) {
            // The statement is planned again before it reads a table that has changed.
            TableDefinition current =
                    view.getCatalog().findTable(table.getDefinition().id());
            return current == null
                    ? 0
                    : view.getKeyspace(current.primaryKey().keyspaceId()).estimateKeyCount();
        }
    }

    @Override
    public Stream<@Nullable Object[]> readSystemTable(String database, String table) {
        control.requireWorker();
        runner.confirmQuery();
        Supplier<Stream<@Nullable Object[]>> rows = getCaches()
                .systemTables()
                .computeIfAbsent(
                        List.of(database, table), _ -> session.services.metadata.openTable(database, table, this));
        checkReplicaReadable();
        if (DictionaryReads.isDictionaryView(database, table)) {
            session.transactions.recordTableUse();
        }
        return rows.get();
    }

    @Override
    public @Nullable Runnable findMoveToWorker() {
        return control.findMoveToWorker();
    }

    @Override
    public void recordWork(int units) {
        control.recordWork(units);
    }

    @Override
    public long getWork() {
        return control.getWork();
    }

    @Override
    public SessionAccess getSessionAccess() {
        return effects;
    }

    @Override
    public Transaction getTransaction() {
        return session.transactions.getOrBeginTransaction();
    }

    @Override
    public boolean locksRows(TableUse table) {
        return admission.locksRows(table);
    }

    @Override
    public @Nullable TableWrites findWrites(TableUse table) {
        return admission.findWrites(table);
    }

    @Override
    public ReadView awaitSnapshot(TableUse table) {
        return admission.awaitSnapshot(table);
    }

    @Override
    public void recordCachedRead(PlanNode rows) {
        runner.validator.recordCachedRead(this, rows);
    }

    @Override
    public void recordMissedWrite() {
        runner.validator.recordMissedWrite();
    }

    @Override
    public boolean hasOutdatedCache() {
        return runner.validator.hasOutdatedCache();
    }

    @Override
    public void restartForNewReads() {
        runner.validator.restartForNewReads(this);
    }

    @Override
    public void validateReads() {
        runner.validator.validateReads(this);
    }

    @Override
    public void restartForNewIds() {
        runner.validator.restartForNewIds(this);
    }

    @Override
    public void recordShownTable(TableDefinition table) {
        new SnapshotProvider(this).recordShownTable(table);
    }

    @Override
    public SchemaLock getSchemaLock() {
        return requireNonNull(schemaLock);
    }

    SessionSchemaLock lockSchema() {
        schemaLock = new SessionSchemaLock(this);
        return schemaLock;
    }

    void awaitAccess(long tableId, TableAccess access) {
        WriteGate gate = session.services.getTransactions().getGate();
        if (gate.hasHolds()) {
            gate.awaitAccess(tableId, access, createLockRequester());
        }
    }

    @Override
    public long getAutoIncrementStep() {
        return getAutoIncrementSequence().increment();
    }

    @Override
    public AutoIncrementSequence getAutoIncrementSequence() {
        return session.state.getSettings().getAutoIncrementSequence();
    }

    @Override
    public MemoryAccount getMemory() {
        return memory.getRowAccount(
                getStatement() instanceof Statement.Select
                        ? ErrorCode.OUT_OF_SORT_MEMORY
                        : ErrorCode.TRANSACTION_TOO_LARGE);
    }

    @Override
    public StatementMemory getStatementMemory() {
        return memory;
    }

    @Override
    public void recordEvaluations(int count) {
        evaluationCount += count;
        if (evaluationCount >= EVALUATIONS_PER_WORK_UNIT) {
            control.recordWork(evaluationCount / EVALUATIONS_PER_WORK_UNIT - 1);
            evaluationCount %= EVALUATIONS_PER_WORK_UNIT;
            // A worker yields its slot only after a small unit of work.
            control.recordWork(1);
        }
    }

    @Override
    public boolean hasSqlMode(SqlMode mode) {
        return session.state.getSettings().hasSqlMode(mode);
    }

    @Override
    public long getAssignedInsertId() {
        return effects.getAssignedInsertId();
    }

    @Override
    public void setGeneratedInsertId(long value) {
        effects.setLastInsertId(value);
    }

    @Override
    public SessionOptions getOptions() {
        return session.options;
    }

    @Override
    public @Nullable String getDatabase() {
        PreparedStatement.Source source = invocation.source();
        return source == null ? session.getDatabase() : source.database();
    }

    @Override
    public @Nullable CommitTag getCommitTag() {
        return commitTag;
    }

    @Override
    public long requireWritableEpoch() {
        return session.requireWritableEpoch();
    }

    @Override
    public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        return control.awaitResult(future);
    }

    @Override
    public void countOmittedConditions(long count) {
        diagnostics.countOmittedConditions(count);
    }

    @Override
    public boolean isKilled() {
        return control.isKilled();
    }

    @Override
    public void awaitCommit(CompletableFuture<@Nullable Void> commit) {
        control.awaitUninterruptibly(commit);
    }

    @Override
    public LexicalMode getLexicalMode() {
        return invocation.statement().getText().mode();
    }

    @Override
    public SortedMap<String, String> listSystemVariables(boolean global) {
        SortedMap<String, String> variables = new TreeMap<>();
        SystemVariables.listNames()
                .forEach(name -> variables.put(
                        name, SystemVariables.formatValue(name, effects.getSystemVariable(name, global))));
        return variables;
    }

    @Override
    public BinaryLog getBinaryLog() {
        return session.services.binaryLog;
    }

    @Override
    public long getBinlogIndex() {
        return session.getBinlogIndex();
    }

    @Override
    public @Nullable ReadView findBinlogSnapshot() {
        return session.options.role().includes(Role.REPLICATION)
                        && getBinaryLog().findContents().isPresent()
                ? session.transactions.findConsistentSnapshot()
                : null;
    }

    @Override
    public Map<String, Object> listUserVariables() {
        return session.state.listUserVariables();
    }

    @Override
    public List<DigestSummary> listDigests() {
        session.checkRole(Role.ADMIN, "Reading statement digests");
        return session.services.listDigests();
    }

    @Override
    public List<SessionSummary> listSessions() {
        return session.services.sessions.values().stream()
                .filter(session::mayControl)
                .map(SqlSession::createSummary)
                .sorted(Comparator.comparingLong(SessionSummary::connectionId))
                .toList();
    }
}
