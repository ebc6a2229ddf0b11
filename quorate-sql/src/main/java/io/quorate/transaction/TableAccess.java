package io.quorate.transaction;

/** A use of a table that a {@link HoldKind} can delay. */
public enum TableAccess {
    PLAIN_READ,

    /** A transaction's first shared lock in the table. */
    FIRST_SHARED_LOCK,

    /** A transaction's first write or exclusive lock in the table. */
    FIRST_WRITE,
    LATER_WRITE,
    COMMIT,
    DDL_STATEMENT,

    /** The log entry of a schema change, which may have no session. */
    LAYOUT_CHANGE
}
