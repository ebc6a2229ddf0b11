package io.quorate.workload.client;

import java.sql.SQLException;

/** What a client knows about a write after its reply or the loss of its connection. */
public enum WriteOutcome {
    /** The server confirmed the write, so it must take effect exactly once. */
    ACKNOWLEDGED,
    /** The server returned a definite error or the write was never sent, so it must not take effect. */
    REFUSED,
    /** The write may take effect at most once, at any later time. */
    UNKNOWN;

    public static final int NOT_PRIMARY_ERROR = 1290;
    public static final int RESTART_TRANSACTION_ERROR = 1213;
    public static final int OVERLOAD_ERROR = 1637;
    private static final int UNKNOWN_OUTCOME_ERROR = 1180;

    public static WriteOutcome classifyFailure(SQLException failure) {
        if (failure instanceof NotSentException) {
            return REFUSED;
        }
        return failure.getErrorCode() == UNKNOWN_OUTCOME_ERROR || isConnectionFailure(failure) ? UNKNOWN : REFUSED;
    }

    /** Returns whether the write did not happen and may succeed if it is sent again. */
    public static boolean isRetryable(SQLException failure) {
        return failure instanceof NotSentException
                || failure.getErrorCode() == NOT_PRIMARY_ERROR
                || failure.getErrorCode() == RESTART_TRANSACTION_ERROR;
    }

    /** Returns whether the node could not be reached or said that it cannot serve the statement. */
    public static boolean isUnavailable(SQLException failure) {
        return failure.getErrorCode() == NOT_PRIMARY_ERROR || isConnectionFailure(failure);
    }

    private static boolean isConnectionFailure(SQLException failure) {
        String sqlState = failure.getSQLState();
        return failure.getErrorCode() <= 0 || (sqlState != null && sqlState.startsWith("08"));
    }
}
