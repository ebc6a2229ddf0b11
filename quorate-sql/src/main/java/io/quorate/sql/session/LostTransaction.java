package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that a failover or a schema change has ended, and that its client still considers open.
 *
 * <p>The next statement fails. In MySQL a statement without a table cannot end a transaction, so clients ignore the
 * errors of such statements. The loss therefore stays pending until a statement that depends on the transaction has failed.
 * A statement that restores the session's state succeeds, because drivers and pools do not repeat it.
 *
 * <p>A client may take an error in a nested block for a failure of that block alone, ignore the failure of its ROLLBACK
 * TO SAVEPOINT, and continue the outer transaction. The loss then stays pending until the client ends the transaction.
 */
final class LostTransaction {
    private static final Set<String> RELEASE_FUNCTIONS = Set.of("RELEASE_ALL_LOCKS", "RELEASE_LOCK");

    private boolean pending;
    private boolean reported;

    /** Whether a statement that continued the transaction got error 1213, and no transaction has begun or ended since. */
    private boolean aborted;

    /** Whether the transaction had a savepoint after a table access, or the client has since named a savepoint. */
    private boolean nested;

    boolean isPending() {
        return pending;
    }

    void setPending(boolean isPending) {
        pending = isPending;
        nested &= isPending;
        // The abort of a nested block that another node has reported stays reported.
        reported = nested && aborted;
        aborted &= !isPending || nested;
    }

    boolean isNested() {
        return nested;
    }

    void setNested(boolean isNested) {
        nested = isNested;
    }

    /** Records that the error of {@code statement} has rolled back a transaction with a nested block. */
    void abortNestedBlock(Statement statement, TransactionRole role) {
        if (!endsTransactionExplicitly(statement, role)) {
            pending = true;
            reported = true;
            aborted = true;
            nested = true;
        }
    }

    void setAborted(boolean isAborted) {
        aborted = isAborted;
    }

    /** Returns the error with which the statement of {@code execution} must fail, or null if it may run. */
    @Nullable
    SqlException reportLoss(Execution execution) {
        if (!pending && !aborted) {
            return null;
        }
        Statement statement = execution.getStatement();
        TransactionRole role = TransactionRole.classifyStatement(execution);
        if (!pending) {
            pending = statement instanceof Statement.RollbackToSavepoint;
            nested = pending;
            reported = true;
            aborted = role == TransactionRole.NONE;
            return null;
        }
        String message = aborted
                ? "The whole transaction was rolled back, including its savepoints; send ROLLBACK and try restarting transaction"
                : "The transaction was rolled back because the router lost its node; try restarting transaction";
        boolean endsTransaction = endsTransactionExplicitly(statement, role);
        // A retry can begin with BEGIN, and a pool restores autocommit.
        boolean discardsTransaction = role == TransactionRole.ROLLS_BACK
                || (aborted && endsTransaction && !(statement instanceof Statement.EndTransaction));
        // Frameworks take a failed SAVEPOINT for a failure of the nested block, and continue the outer transaction.
        nested = !endsTransaction
                && (nested
                        || statement instanceof Statement.Savepoint
                        || statement instanceof Statement.RollbackToSavepoint);
        pending = role == TransactionRole.NONE || nested;
        if (role != TransactionRole.NONE) {
            aborted = role == TransactionRole.CONTINUES || nested;
        }
        if (discardsTransaction || (role == TransactionRole.NONE && (reported || mayRestoreSession(statement)))) {
            return null;
        }
        reported = true;
        return new SqlException(ErrorCode.DEADLOCK, message);
    }

    /** DDL and table locks commit too, but a client that sends them need not know that. */
    private static boolean endsTransactionExplicitly(Statement statement, TransactionRole role) {
        return role.endsTransaction()
                && (statement instanceof Statement.EndTransaction
                        || statement instanceof Statement.Begin
                        || statement instanceof Statement.SetVariables);
    }

    private static boolean mayRestoreSession(Statement statement) {
        return switch (statement) {
            case Statement.SetVariables _, Statement.Use _ -> true;
            case Statement.Do(List<Node> expressions) -> expressions.stream().anyMatch(LostTransaction::releasesLock);
            case Statement.Select select -> select.items().stream().anyMatch(item -> releasesLock(item.expression()));
            default -> false;
        };
    }

    private static boolean releasesLock(Node expression) {
        return expression.containsNode(
                node -> node instanceof Node.Call call && RELEASE_FUNCTIONS.contains(call.name()));
    }
}
