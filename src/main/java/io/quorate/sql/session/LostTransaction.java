package io.quorate.sql.session;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that ended with an earlier attachment of a router's session, and that its client still considers open.
 *
 * <p>The next statement fails. In MySQL a statement without a table cannot end a transaction, so clients ignore the
 * errors of such statements. The loss therefore stays pending until a statement that depends on the transaction has failed.
 */
final class LostTransaction {
    private boolean pending;
    private boolean reported;

    boolean isPending() {
        return pending;
    }

    void setPending(boolean isPending) {
        pending = isPending;
        reported = false;
    }

    /** Returns the error with which the statement of {@code execution} must fail, or null if it may run. */
    @Nullable
    SqlException reportLoss(Execution execution) {
        if (!pending) {
            return null;
        }
        if (execution.getStatement() instanceof Statement.EndTransaction(boolean commit) && !commit) {
            pending = false;
            return null;
        }
        pending = !dependsOnTransaction(execution);
        if (pending && reported) {
            return null;
        }
        reported = true;
        return new SqlException(
                ErrorCode.DEADLOCK,
                "The transaction was rolled back because the router lost its node; try restarting transaction");
    }

    /** Returns whether the statement would continue or commit a transaction. */
    private static boolean dependsOnTransaction(Execution execution) {
        return switch (execution.getStatement()) {
            case Statement.Select select ->
                select.from() instanceof TableSource.Named table && isUserTable(table, execution);
            case Statement.SetVariables set ->
                set.assignments().stream()
                        .anyMatch(assignment -> assignment.target() instanceof Node.SystemVariable variable
                                && variable.name().equals("autocommit"));
            case Statement.DataStatement _,
                    Statement.Begin _,
                    Statement.EndTransaction _,
                    Statement.Savepoint _,
                    Statement.LockTables _,
                    Statement.UnlockTables _,
                    Statement.FlushTables _,
                    Statement.Ddl _ -> true;
            case Statement.RollbackToSavepoint _,
                    Statement.ReleaseSavepoint _,
                    Statement.SetNextTransaction _,
                    Statement.Do _,
                    Statement.Use _,
                    Statement.Kill _,
                    Statement.ShowWarnings _,
                    Statement.Show _,
                    Statement.Explain _ -> false;
        };
    }

    private static boolean isUserTable(TableSource.Named table, Execution execution) {
        String database = table.database() != null ? table.database() : execution.getDatabase();
        return database != null && !execution.session.services.metadata.isSystemDatabase(database);
    }
}
