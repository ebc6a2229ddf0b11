package io.quorate.sql.api;

import io.quorate.base.SqlException;
import io.quorate.commit.CommitTag;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.payload.SessionResult;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What DDL and metadata statements use of their session. They run on a worker thread, and may block. */
public interface StatementContext {
    /**
     * A session of this node, for SHOW PROCESSLIST; {@code statement} has its literals removed and is null when idle.
     */
    record SessionSummary(
            long connectionId,
            String user,
            String host,
            @Nullable String database,
            long elapsedSeconds,
            @Nullable String statement,
            @Nullable String lockWait) {}

    SessionOptions getOptions();

    @Nullable
    String getDatabase();

    ZoneId getTimeZone();

    Instant getStartTime();

    /** Returns {@code auto_increment_increment}. */
    long getAutoIncrementStep();

    @Nullable
    CommitTag getCommitTag();

    /** Returns what a router needs to recover {@code result} and the warnings so far, or null in a direct session. */
    @Nullable
    SessionResult createSessionResult(UpdateResult result, @Nullable String droppedDatabase);

    /** Returns the epoch in which the statement may write, or throws error 1290. */
    long requireWritableEpoch();

    /** Returns the lock with which a DDL statement starts. */
    SchemaLock getSchemaLock();

    /** Adds a condition of level Note, as for IF EXISTS. */
    void addNote(SqlException condition);

    void addWarning(SqlException condition);

    int getWarningCount();

    /** Raises the warning count by conditions that SHOW WARNINGS does not list. */
    void countOmittedConditions(long count);

    /** Returns whether KILL, and not a disconnection or shutdown, has interrupted the statement. */
    boolean isKilled();

    /** Counts {@code units} scanned rows, and throws if the statement must stop. */
    void recordWork(int units);

    StatementMemory getStatementMemory();

    /** Waits for {@code future} and rethrows its {@code SqlException}; throws error 1317 on KILL or disconnection. */
    <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future);

    /** Like {@link #awaitResult} for a submitted log entry, whose outcome is awaited even after KILL. */
    void awaitCommit(CompletableFuture<@Nullable Void> commit);

    LexicalMode getLexicalMode();

    boolean hasSqlMode(SqlMode mode);

    default boolean isStrictMode() {
        return hasSqlMode(SqlMode.STRICT_TRANS_TABLES) || hasSqlMode(SqlMode.STRICT_ALL_TABLES);
    }

    /** Records that SHOW CREATE TABLE prints {@code table}. */
    void recordShownTable(TableDefinition table);

    /** Returns the system variables as SHOW VARIABLES prints them. */
    SortedMap<String, String> listSystemVariables(boolean global);

    BinaryLog getBinaryLog();

    /** Returns the log index of the transaction's consistent snapshot, or without one the latest that a read would see. */
    long getBinlogIndex();

    /** Returns the consistent snapshot whose position in the binary log the client can have, or null. The caller must not close it. */
    @Nullable
    ReadView findBinlogSnapshot();

    /** Returns the user variables that are not NULL. */
    Map<String, Object> listUserVariables();

    /** Returns the sessions that this session's role may see. */
    List<SessionSummary> listSessions();

    /** Returns the totals of all accounts' statements on this node, or throws error 1142 unless the role is admin. */
    List<DigestSummary> listDigests();

    default ForeignKeyMode getForeignKeyMode() {
        return ForeignKeyMode.ofSession("ON".equals(listSystemVariables(false).get("foreign_key_checks")));
    }
}
