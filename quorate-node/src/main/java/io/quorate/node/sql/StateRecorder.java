package io.quorate.node.sql;

/** Receives changes to the entries of a session's state, so that a router can restore the session on another node. */
@FunctionalInterface
interface StateRecorder {
    /** The recorder of a session that no router relays. */
    StateRecorder DISCARDING = (_, _) -> {};

    /** The key of {@code Session.exportState}. */
    long SQL_STATE_KEY = 0;

    /** The key of the last COM_SET_OPTION. */
    long OPTION_KEY = 1;

    /** The key of the last statement id. Keys with a statement id in their upper half belong to that statement. */
    long LAST_STATEMENT_ID_KEY = 2;

    /** The key of {@code Session.exportStatementState}. */
    long STATEMENT_STATE_KEY = 3;

    void putEntry(long key, byte[] value);

    default void removeEntry(long key) {
        putEntry(key, new byte[0]);
    }
}
