package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.store.ReadView;
import io.quorate.transaction.AutoIncrementSequence;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a plan uses of the session and the transaction in one execution. */
public interface ExecutionContext extends EvaluationContext {
    Transaction getTransaction();

    /** Checks that the session may write, and passes the write gate of {@code table}. */
    TableWrites openWrites(TableLayout table, boolean exclusive);

    /** Returns the snapshot for a read without locks. Waits while another session or an import excludes that read. */
    ReadView awaitSnapshot(TableLayout table);

    /** Returns whether the session's read lock on {@code table} has a snapshot that a read with shared locks must use. */
    boolean replacesSharedLocksWithSnapshot(TableLayout table);

    AutoIncrementSequence getAutoIncrementSequence();

    /** Returns the account for rows that the statement holds in memory. */
    MemoryAccount getMemory();

    List<@Nullable Object[]> readSystemTable(String database, String table);

    /** Returns the current rows of the queries that enclose a subquery, outermost first. */
    List<@Nullable Object[]> getOuterRows();

    /** Returns the literal rows that follow those in the syntax tree of an INSERT. */
    List<@Nullable Object[]> getAdditionalRows();

    void addNote(SqlException condition);

    int getWarningCount();

    /** Returns the argument of this statement's last call of LAST_INSERT_ID, or 0. */
    long getAssignedInsertId();

    /** Sets the result of LAST_INSERT_ID() in later statements, provided that this one succeeds. */
    void setGeneratedInsertId(long value);
}
