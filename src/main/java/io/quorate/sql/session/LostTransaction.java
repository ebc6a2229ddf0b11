package io.quorate.sql.session;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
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
 * <p>A client that answers error 1213 with ROLLBACK TO SAVEPOINT may ignore the failure of that statement, and continue
 * the outer transaction. The loss is then pending again.
 */
final class LostTransaction {
    private static final Set<String> RELEASE_FUNCTIONS = Set.of("RELEASE_ALL_LOCKS", "RELEASE_LOCK");

    private boolean pending;
    private boolean reported;

    /** Whether a statement that continued the transaction got error 1213, and no transaction has begun or ended since. */
    private boolean aborted;

    boolean isPending() {
        return pending;
    }

    void setPending(boolean isPending) {
        pending = isPending;
        reported = false;
        aborted &= !isPending;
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
            reported = true;
            aborted = role == TransactionRole.NONE;
            return null;
        }
        String message = aborted
                ? "The whole transaction was rolled back, including its savepoints; send ROLLBACK and try restarting transaction"
                : "The transaction was rolled back because the router lost its node; try restarting transaction";
        // A retry can begin with BEGIN, and a pool restores autocommit.
        boolean discardsTransaction = role == TransactionRole.ROLLS_BACK
                || (aborted
                        && role == TransactionRole.COMMITS
                        && (statement instanceof Statement.Begin || statement instanceof Statement.SetVariables));
        // Frameworks take a failed SAVEPOINT for a failure of the nested block, and continue the outer transaction.
        pending = role == TransactionRole.NONE || statement instanceof Statement.Savepoint;
        if (role != TransactionRole.NONE) {
            aborted = role == TransactionRole.CONTINUES;
        }
        if (discardsTransaction || (role == TransactionRole.NONE && (reported || mayRestoreSession(statement)))) {
            return null;
        }
        reported = true;
        return new SqlException(ErrorCode.DEADLOCK, message);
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
