package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.sql.api.StatementContext;
import io.quorate.sql.api.UpdateResult;
import io.quorate.store.payload.SessionResult;
import io.quorate.transaction.AbortedWriter;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Session}. While a statement runs, only the thread that runs it changes the state. */
final class SqlSession implements Session {
    private static final long ANY_EPOCH = -1;

    /** Only the end of its connection stops every statement, as one whose client reads no result. */
    private static final long ABORTED_STATEMENT_TIMEOUT_SECONDS = 5;

    final EngineServices services;
    final SessionOptions options;
    final SessionState state;
    final SessionTransactions transactions;
    final LostTransaction lostTransaction = new LostTransaction();
    Diagnostics diagnostics = new Diagnostics();
    long previousRowCount = -1;
    long previousFoundRows;
    boolean ddlStarted;
    boolean committedImplicitly;
    boolean earlierOutcomeUnknown;

    /** Whether the last SET autocommit failed to enable it. A pool hands such a connection out as if it had succeeded. */
    boolean autocommitResetFailed;

    /** 0 in a direct session. */
    long routerSessionId;

    private final MemoryAccount diagnosticsMemory;
    private volatile @Nullable StatementRunner runner;
    private volatile long lastActivityMillis = System.currentTimeMillis();
    private SessionSettings initialSettings = SessionSettings.DEFAULTS;
    private @Nullable CommitTag commitTag;
    private long requiredEpoch = ANY_EPOCH;
    /** The last epoch in which this session has found its node to be the primary, or {@code NO_EPOCH}. */
    private long lastPrimaryEpoch;

    private long lastInsertId;
    private boolean isLockReleasePending;
    private boolean closed;

    SqlSession(EngineServices services, SessionOptions options) {
        this.services = services;
        this.options = options;
        lastPrimaryEpoch = services.commitService.getWritableEpoch();
        this.state = new SessionState(services.memoryPool);
        diagnosticsMemory = new MemoryAccount(
                services.memoryPool, Long.MAX_VALUE, ErrorCode.OUT_OF_RESOURCES, "Cannot keep the warnings");
        this.transactions = new SessionTransactions(services, state, options, this::isReplicaSession);
    }

    @Override
    public void execute(byte[] text, int offset, int length, ResultSink sink) {
        startStatement(
                started -> services.resolver.resolveText(text, offset, length, getLexicalMode(), started),
                length,
                null,
                sink);
    }

    @Override
    public void execute(PreparedStatement statement, @Nullable Object[] parameters, ResultSink sink) {
        startStatement(
                started -> ((SessionStatement) statement).createInvocation(parameters, started),
                measureBytes(parameters),
                null,
                sink);
    }

    private static long measureBytes(@Nullable Object[] parameters) {
        long byteCount = 0;
        for (Object parameter : parameters) {
            byteCount += Integer.BYTES + MemoryAccount.getStringLength(parameter);
        }
        return byteCount;
    }

    private void startStatement(
            Function<StatementRunner, Invocation> resolver,
            long statementBytes,
            @Nullable SessionStatement preparation,
            ResultSink sink) {
        if (runner != null || closed) {
            throw new IllegalStateException(
                    "session " + options.connectionId() + " is closed or is running a statement");
        }
        StatementRunner started = new StatementRunner(this, resolver, statementBytes, preparation, commitTag, sink);
        commitTag = null;
        committedImplicitly &= routerSessionId != 0;
        lastActivityMillis = System.currentTimeMillis();
        ddlStarted = false;
        runner = started;
        started.start();
    }

    /** Returns whether statements of other sessions can be waiting for this session. */
    boolean holdsLocks() {
        return transactions.holdsLocks() || holdsNamedLocks();
    }

    /** Called on the event loop directly before the terminal call of the statement. */
    void finishStatement() {
        transactions.lockOwner.resetDeadlockCount();
        observeEpoch();
        runner = null;
        if (closed) {
            releaseResources();
        } else if (isLockReleasePending) {
            isLockReleasePending = false;
            transactions.releaseLocksIfAborted();
        }
    }

    /** Releases the locks of {@code writer} once no statement is running. Completes when that is done or arranged. Thread-safe. */
    CompletableFuture<?> releaseLocks(AbortedWriter writer) {
        return CompletableFuture.runAsync(
                () -> {
                    if (runner == null) {
                        transactions.releaseLocksIfAborted();
                        return;
                    }
                    isLockReleasePending = true;
                    CompletableFuture.delayedExecutor(
                                    ABORTED_STATEMENT_TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run)
                            .execute(() -> {
                                if (writer.holdsLocks().getAsBoolean()) {
                                    options.closeConnection().run();
                                }
                            });
                },
                options.eventLoop());
    }

    @Override
    public CompletableFuture<PreparedStatement> prepare(byte[] text) {
        PreparedStatement.Source source = new PreparedStatement.Source(
                text, getDatabase(), getLexicalMode(), state.getSettings().getConnectionCollation());
        SessionStatement statement = new SessionStatement(services.resolver, source, 0);
        PreparationSink sink = new PreparationSink(statement, new CompletableFuture<>());
        startStatement(started -> statement.createInvocation(null, started), text.length, statement, sink);
        return sink.result();
    }

    @Override
    public PreparedStatement restoreStatement(PreparedStatement.Source source, int parameterCount) {
        return new SessionStatement(services.resolver, source, parameterCount);
    }

    @Override
    public LexicalMode getLexicalMode() {
        return state.getSettings().getLexicalMode();
    }

    /** Returns the last epoch in which this session has found its node to be the primary, or {@code NO_EPOCH}. */
    private long observeEpoch() {
        lastPrimaryEpoch = Math.max(lastPrimaryEpoch, services.commitService.getWritableEpoch());
        return lastPrimaryEpoch;
    }

    /**
     * Returns the epoch in which a read must be confirmed, or {@code NO_EPOCH} on a replica that may serve it. A direct
     * session that has been on a primary never reads as on a replica: the confirmation of an ended epoch fails.
     */
    long getReadEpoch() {
        if (isRoutedForWrites()) {
            return requireWritableEpoch();
        }
        long epoch = isRoutedForReads() ? services.commitService.getWritableEpoch() : observeEpoch();
        if (epoch == CommitService.NO_EPOCH) {
            services.commitService.checkReadable();
        }
        return epoch;
    }

    /** Returns whether this node is a replica, or stands in for one at a router's read address. */
    boolean isReplicaSession() {
        return requiredEpoch == ANY_EPOCH ? observeEpoch() == CommitService.NO_EPOCH : isRoutedForReads();
    }

    boolean isRoutedForWrites() {
        return requiredEpoch > CommitService.NO_EPOCH;
    }

    /** Returns whether the client is connected to a router's read address. */
    boolean isRoutedForReads() {
        return requiredEpoch == CommitService.NO_EPOCH;
    }

    long requireWritableEpoch() {
        long epoch = services.commitService.getWritableEpoch();
        if (epoch == CommitService.NO_EPOCH) {
            throw services.commitService.createWriteRefusal();
        }
        if (requiredEpoch != ANY_EPOCH && requiredEpoch != epoch) {
            throw new SqlException(
                    ErrorCode.WRITE_REFUSED,
                    requiredEpoch == CommitService.NO_EPOCH
                            ? "This connection is read-only; send writes to the router's write address"
                            : "This connection was opened in epoch " + requiredEpoch + ", and the current epoch is "
                                    + epoch + "; reconnect");
        }
        return epoch;
    }

    /** Throws unless the account has {@code role}; {@code operation} names the statement in the error. */
    void checkRole(Role role, String operation) {
        if (!options.role().includes(role)) {
            throw new SqlException(
                    ErrorCode.TABLE_ACCESS_DENIED,
                    "%s denied to user '%s'@'%s': it needs the %s role"
                            .formatted(
                                    operation,
                                    options.user(),
                                    options.host(),
                                    role.name().toLowerCase(Locale.ROOT)));
        }
    }

    /** Closes the connection, and returns true, if a change of primary has ended its table locks. Thread-safe. */
    boolean closeIfLocksAreLost() {
        boolean lost = transactions.locks.hasLostLocks(services.commitService);
        if (lost) {
            options.closeConnection().run();
        }
        return lost;
    }

    /** Returns the log index that the position of the binary log refers to: that of a consistent snapshot, or the latest. */
    long getBinlogIndex() {
        return transactions.findConsistentSnapshotIndex().orElseGet(services.commitService::getVisibleIndex);
    }

    @Override
    public Role getRole() {
        return options.role();
    }

    @Override
    public Map<String, Object> listUserVariables() {
        return state.listUserVariables();
    }

    boolean mayControl(SqlSession other) {
        return options.role() == Role.ADMIN || options.user().equals(other.options.user());
    }

    /** Thread-safe. */
    void killStatement() {
        StatementRunner running = runner;
        if (running != null) {
            running.kill();
        }
    }

    /** Thread-safe. */
    void cancelStatement() {
        StatementRunner running = runner;
        if (running != null) {
            running.cancel();
        }
    }

    /** Thread-safe. */
    StatementContext.SessionSummary createSummary() {
        StatementRunner running = runner;
        return new StatementContext.SessionSummary(
                options.connectionId(),
                options.user(),
                options.host(),
                getDatabase(),
                TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis() - lastActivityMillis),
                running == null ? null : running.describeStatement(),
                services.getTransactions().describeWait(transactions.lockOwner));
    }

    @Override
    public void useDatabase(String database) {
        if (!services.metadata.isSystemDatabase(database)
                && services.store.getCatalog().findDatabase(database) == null) {
            // A node that is still catching up cannot tell whether the database exists.
            getReadEpoch();
            throw SqlException.unknownDatabase(database);
        }
        state.setDatabase(database);
    }

    @Override
    public @Nullable String getDatabase() {
        return state.getDatabase();
    }

    @Override
    public void setConnectionCollation(Collation collation) {
        Text characterSet = Text.of(collation.getCharacterSet().getSqlName());
        // As in MySQL, a reset restores the server's character set, and not that of the handshake.
        state.setSettings(state.getSettings()
                .withValue("character_set_client", characterSet)
                .withValue("character_set_results", characterSet)
                .withValue("collation_connection", Text.of(collation.getSqlName())));
    }

    @Override
    public void enableIgnoreSpace() {
        Text sqlMode = Text.of(state.getSettings().getValue("sql_mode") + ",IGNORE_SPACE");
        initialSettings = initialSettings.withValue("sql_mode", sqlMode);
        state.setSettings(state.getSettings().withValue("sql_mode", sqlMode));
    }

    @Override
    public CharacterSet getClientCharset() {
        return state.getSettings().getClientCharset();
    }

    @Override
    public CharacterSet getConnectionCharset() {
        return state.getSettings().getConnectionCollation().getCharacterSet();
    }

    @Override
    public @Nullable CharacterSet getResultsCharset() {
        return state.getSettings().getResultsCharset();
    }

    @Override
    public ZoneId getTimeZone() {
        return state.getSettings().getTimeZone();
    }

    @Override
    public Duration getIdleTimeout() {
        return state.getSettings().getIdleTimeout();
    }

    @Override
    public boolean isInTransaction() {
        return transactions.isMultiStatement();
    }

    @Override
    public boolean isAutocommit() {
        return state.getSettings().isAutocommit();
    }

    @Override
    public boolean isNoBackslashEscapes() {
        return state.getSettings().getLexicalMode().noBackslashEscapes();
    }

    @Override
    public int getWarningCount() {
        return diagnostics.getCount();
    }

    @Override
    public void setCommitTag(CommitTag tag) {
        commitTag = tag;
        committedImplicitly = false;
        earlierOutcomeUnknown = false;
    }

    @Override
    public void markEarlierOutcomeUnknown() {
        earlierOutcomeUnknown = true;
    }

    @Override
    public boolean isEarlierOutcomeUnknown() {
        return earlierOutcomeUnknown;
    }

    @Override
    public boolean hasCommittedImplicitly() {
        return committedImplicitly;
    }

    /** A client without a router could not tell error 1290 after an implicit commit from one before it. */
    SqlException convertRefusalAfterCommit(SqlException error) {
        return committedImplicitly && error.getCode() == ErrorCode.WRITE_REFUSED
                ? new SqlException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The open transaction was committed, but the statement was not executed: " + error.getMessage())
                : error;
    }

    @Override
    public void setTransactionLost(boolean lost) {
        lostTransaction.setPending(lost);
    }

    @Override
    public boolean hasLostTransaction() {
        return lostTransaction.isPending();
    }

    @Override
    public void requireEpoch(long epoch) {
        requiredEpoch = epoch;
    }

    @Override
    public void setRouterSessionId(long sessionId) {
        routerSessionId = sessionId;
    }

    @Override
    public byte[] exportState() {
        return state.encodeState(services.namedLocks.listLocks(this));
    }

    @Override
    public void importState(byte[] encoded) {
        state.decodeState(encoded, locks -> services.namedLocks.restoreLocks(this, locks));
    }

    @Override
    public byte[] exportStatementState() {
        return StatementStateCodec.encodeState(this);
    }

    @Override
    public void importStatementState(byte[] encoded) {
        StatementStateCodec.decodeState(encoded, this);
        lostTransaction.setAborted(diagnostics.hasError(ErrorCode.DEADLOCK));
    }

    @Override
    public UpdateResult recoverResult(SessionResult result) {
        if (result.lastInsertId() != null) {
            setLastInsertId(result.lastInsertId());
        }
        ResponseDetails details = ResponseDetails.decode(result.details());
        UpdateResult update = new UpdateResult(result.affectedRows(), result.insertId(), details.summary());
        if (details.clearsDatabase()) {
            state.setDatabase(null);
        }
        transactions.reset();
        recordResult(details.diagnostics(), update, null);
        return update;
    }

    @Override
    public void recordFailure(SqlException error) {
        transactions.reset();
        recordResult(new Diagnostics(), null, error);
    }

    @Override
    public void resetRowCount() {
        previousRowCount = 0;
    }

    /** Sets what ROW_COUNT() and SHOW WARNINGS report of the last statement. */
    void recordResult(Diagnostics conditions, @Nullable UpdateResult update, @Nullable SqlException error) {
        previousRowCount = update == null || error != null ? -1 : update.affectedRows();
        if (error != null) {
            conditions.addCondition(Diagnostics.Level.ERROR, error);
        }
        setDiagnostics(conditions);
    }

    void setDiagnostics(Diagnostics conditions) {
        diagnostics = conditions;
        diagnosticsMemory.releaseAll();
        try {
            diagnosticsMemory.addBytes(conditions.estimateBytes());
        } catch (SqlException e) {
            diagnostics = conditions.createExcerpt();
        }
    }

    @Override
    public int getStateVersion() {
        return state.getVersion();
    }

    @Override
    public long getLastInsertId() {
        return lastInsertId;
    }

    @Override
    public void setLastInsertId(long value) {
        lastInsertId = value;
    }

    @Override
    public boolean hasStartedDdl() {
        return ddlStarted;
    }

    @Override
    public boolean holdsNamedLocks() {
        return services.namedLocks.holdsLocks(this);
    }

    @Override
    public boolean hasTransactionState() {
        return isInTransaction() || transactions.holdsSessionLocks();
    }

    @Override
    public void reset() {
        releaseResources();
        lostTransaction.setPending(false);
        lostTransaction.setAborted(false);
        autocommitResetFailed = false;
        state.setSettings(initialSettings);

        previousRowCount = 0;
        previousFoundRows = 0;
        lastInsertId = 0;
    }

    @Override
    public void close() {
        closed = true;
        if (services.sessions.remove(options.connectionId(), this)) {
            services.admissionControl.recordSessionEnd();
        }
        if (runner == null) {
            releaseResources();
        } else {
            cancelStatement();
        }
    }

    private void releaseResources() {
        transactions.reset();
        state.clearUserVariables();
        setDiagnostics(new Diagnostics());
        services.namedLocks.releaseAll(this);
    }
}
