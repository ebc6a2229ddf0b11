package io.quorate.transaction;

/** The identity of a session as the holder of locks. */
public final class LockOwner {
    private final long connectionId;

    /** {@code connectionId} is 0 for the node's own transactions. */
    public LockOwner(long connectionId) {
        this.connectionId = connectionId;
    }

    boolean isSession() {
        return connectionId != 0;
    }

    long getConnectionId() {
        return connectionId;
    }
}
