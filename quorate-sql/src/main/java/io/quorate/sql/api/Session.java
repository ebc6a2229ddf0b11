package io.quorate.sql.api;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitTag;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.runtime.Role;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.store.payload.SessionResult;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The SQL state of one connection. All methods are called on {@code SessionOptions.eventLoop} and never block. Only
 * {@link #close} and the getters may be called while a statement is running. Methods without a sink throw
 * {@code SqlException}.
 */
public interface Session extends AutoCloseable {
    /** Runs one statement. {@code text} is UTF-8 apart from binary literals, and is retained until the terminal call. */
    void execute(byte[] text, int offset, int length, ResultSink sink);

    /** Runs {@code statement}. Parameters have the Java classes of {@code TypeKind.Family}; the array is retained. */
    void execute(PreparedStatement statement, @Nullable Object[] parameters, ResultSink sink);

    /** Parses and plans {@code text}, which is retained. It runs like a statement, and completes on the event loop. */
    CompletableFuture<PreparedStatement> prepare(byte[] text);

    /** Returns a statement that this session prepared on another node. Its first execution parses it. */
    PreparedStatement restoreStatement(PreparedStatement.Source source, int parameterCount);

    LexicalMode getLexicalMode();

    Role getRole();

    /** Returns the user variables that are not NULL, by lower-case name. */
    Map<String, Object> listUserVariables();

    void useDatabase(String database);

    @Nullable
    String getDatabase();

    /** Has the effect of SET NAMES, for the collation in the client's handshake. */
    void setConnectionCollation(Collation collation);

    /** Adds IGNORE_SPACE to {@code sql_mode}, for the capability of that name in the handshake. */
    void enableIgnoreSpace();

    CharacterSet getClientCharset();

    CharacterSet getConnectionCharset();

    /** Returns {@code character_set_results}; null means that each column keeps its own character set. */
    @Nullable
    CharacterSet getResultsCharset();

    /** Returns the time zone in which TIMESTAMP values are shown. */
    ZoneId getTimeZone();

    /** Returns {@code wait_timeout}, which the caller enforces. */
    Duration getIdleTimeout();

    boolean isInTransaction();

    boolean isAutocommit();

    boolean isNoBackslashEscapes();

    int getWarningCount();

    /** Makes the log entry of the next statement's autocommit write or COMMIT carry {@code tag} and the result. */
    void setCommitTag(CommitTag tag);

    /** Returns whether writes may have been committed implicitly since {@link #setCommitTag}. */
    boolean hasCommittedImplicitly();

    /** Sets whether the client's transaction has ended on another connection, which statements report with error 1213. */
    void setTransactionLost(boolean lost);

    /**
     * Says that the next statement repeats one whose result may have expired. It fails unless it is of a kind that
     * commits nothing. {@link #setCommitTag} revokes this.
     */
    void markEarlierOutcomeUnknown();

    /** Returns whether {@link #markEarlierOutcomeUnknown} was called, and the statement may have committed earlier. */
    boolean isEarlierOutcomeUnknown();

    /** Returns whether the client may still consider a lost transaction open. */
    boolean hasLostTransaction();

    /** Refuses, with error 1290, every later write and DDL statement in an epoch other than {@code epoch}. */
    void requireEpoch(long epoch);

    /** Identifies the router's session, which alone can restore the named locks of this one on another connection. */
    void setRouterSessionId(long sessionId);

    /** Serializes the database, system variables, user variables and named locks. */
    byte[] exportState();

    /** Replaces the state with one from {@link #exportState}; fails if another session holds one of its locks. */
    void importState(byte[] state);

    /**
     * Serializes what any statement can change: ROW_COUNT(), FOUND_ROWS(), the warnings, the characteristics of the next
     * transaction and whether tables are locked.
     */
    byte[] exportStatementState();

    /** Restores a result of {@link #exportStatementState}; fails if the session held table locks. */
    void importStatementState(byte[] state);

    /** Records a statement that has committed on another connection, and returns its response. */
    UpdateResult recoverResult(SessionResult result);

    /** Records the failure of a statement whose transaction has ended on another connection. */
    void recordFailure(SqlException error);

    /** Makes ROW_COUNT() return 0, as after a command that is no statement and is answered with OK. */
    void resetRowCount();

    /** Returns a number that changes whenever the result of {@link #exportState} does. */
    int getStateVersion();

    long getLastInsertId();

    void setLastInsertId(long lastInsertId);

    boolean holdsNamedLocks();

    /** Returns whether the last statement was DDL that passed every check and wait before its execution. */
    boolean hasStartedDdl();

    /** Returns whether there is a transaction or other state that no other node can continue. */
    boolean hasTransactionState();

    /** Rolls back, releases named locks and restores all variables; keeps the database. */
    void reset();

    /** Cancels a running statement, whose sink still gets its terminal call, and then releases everything. */
    @Override
    void close();
}
