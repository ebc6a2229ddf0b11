package io.quorate.sql.session;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.syntax.Statement;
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
        TransactionRole role = TransactionRole.classifyStatement(execution);
        // Frameworks take a failed SAVEPOINT for a failure of the nested block, and continue the outer transaction.
        pending = role == TransactionRole.NONE || execution.getStatement() instanceof Statement.Savepoint;
        if (role == TransactionRole.ROLLS_BACK || (role == TransactionRole.NONE && reported)) {
            return null;
        }
        reported = true;
        return new SqlException(
                ErrorCode.DEADLOCK,
                "The transaction was rolled back because the router lost its node; try restarting transaction");
    }
}
