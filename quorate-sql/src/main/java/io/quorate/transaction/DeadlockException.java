package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;

/** A cycle of lock waits. Failovers and schema changes have the same error code. */
public final class DeadlockException extends SqlException {
    private static final long serialVersionUID = 1;

    DeadlockException() {
        super(ErrorCode.DEADLOCK, "Deadlock found when trying to get lock; try restarting transaction");
    }
}
