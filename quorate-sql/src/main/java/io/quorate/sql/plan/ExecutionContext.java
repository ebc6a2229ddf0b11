package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.store.ReadView;
import io.quorate.transaction.AutoIncrementSequence;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a plan uses of the session and the transaction in one execution. */
public interface ExecutionContext extends EvaluationContext {
    Transaction getTransaction();

    /** Returns whether the statement locks the rows of {@code table}, and does not read them from a snapshot. */
    boolean locksRows(TableUse table);

    /** Returns the transaction's locks and writes in {@code table}, which it has if the statement locks rows there. */
    @Nullable
    TableWrites findWrites(TableUse table);

    default TableWrites getWrites(TableUse table) {
        return requireNonNull(findWrites(table));
    }

    /** Returns the snapshot for a read without locks. Waits while another session or an import excludes that read. */
    ReadView awaitSnapshot(TableUse table);

    /** Precedes the run of a subquery or a derived table whose rows the execution keeps. */
    void recordCachedRead(PlanNode rows);

    /** Returns whether another transaction has written in a table of which the execution keeps a locking read. */
    boolean hasOutdatedCache();

    /** Makes {@link #validateReads} restart the statement, because a row was written behind a scan during a wait. */
    void recordMissedWrite();

    /** Restarts the statement under its locks, and returns only if that is impossible. */
    void restartForNewReads();

    /** Call it between the selection of a write's rows and their change. It restarts a statement whose reads a lock wait has outdated. */
    void validateReads();

    /** Restarts an INSERT whose generated id another row has taken, and returns only if that is impossible. */
    void restartForNewIds();

    /** Returns a number that rises with {@link #recordWork}. */
    long getWork();

    AutoIncrementSequence getAutoIncrementSequence();

    /** Returns the account for rows that the statement holds in memory. */
    MemoryAccount getMemory();

    Stream<@Nullable Object[]> readSystemTable(String database, String table);

    /** Sets the result of {@link #getOuterRow}. */
    void setOuterRow(int slot, @Nullable Object[] row);

    /** Returns what {@code node} keeps between its runs in this execution. */
    <T> T getNodeState(PlanNode node, Class<T> type, Supplier<T> factory);

    /** Returns the approximate number of rows of a table. It can read from the disk, and so needs a worker. */
    long estimateRowCount(TableLayout table);

    /** Returns the literal rows that follow those in the syntax tree of an INSERT. */
    List<@Nullable Object[]> getAdditionalRows();

    void addNote(SqlException condition);

    int getWarningCount();

    /** Returns the result of {@code test}, or false at its first error, warning or note, which the statement does not get. */
    boolean testWithoutDiagnostics(BooleanSupplier test);

    /** Returns the argument of this statement's last call of LAST_INSERT_ID, or 0. */
    long getAssignedInsertId();

    /** Sets the result of LAST_INSERT_ID() in later statements, provided that this one succeeds. */
    void setGeneratedInsertId(long value);
}
