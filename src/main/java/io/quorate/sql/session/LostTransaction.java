package io.quorate.sql.session;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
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
        pending = role == TransactionRole.NONE;
        if (role == TransactionRole.ROLLS_BACK || (pending && reported)) {
            return null;
        }
        reported = true;
        return new SqlException(
                ErrorCode.DEADLOCK,
                "The transaction was rolled back because the router lost its node; try restarting transaction");
    }
}
