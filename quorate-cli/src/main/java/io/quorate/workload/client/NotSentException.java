package io.quorate.workload.client;

import java.sql.SQLException;

/** A failure before the statement, or the COMMIT of its transaction, was sent. */
public final class NotSentException extends SQLException {
    private static final long serialVersionUID = 1;

    NotSentException(SQLException cause) {
        super(cause.getMessage(), cause.getSQLState(), cause.getErrorCode(), cause);
    }
}
