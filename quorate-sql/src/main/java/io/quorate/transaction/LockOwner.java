package io.quorate.transaction;

/** The identity of a session as the holder of locks. */
public final class LockOwner {
    /** A statement is retried this often, for about 2 s, before another transaction fails in its place. */
    private static final int MIN_PRIORITY_DEADLOCK_COUNT = 40;

    private final long connectionId;

    /** The deadlocks that the running statement has lost. Other threads read it only while {@link WaitForGraph} has its wait. */
    private int deadlockCount;

    /** {@code connectionId} is 0 for the node's own transactions. */
    public LockOwner(long connectionId) {
        this.connectionId = connectionId;
    }

    boolean isSession() {
        return connectionId != 0;
    }

    void recordDeadlock() {
        deadlockCount++;
    }

    /** Call it at the end of each statement. */
    public void resetDeadlockCount() {
        deadlockCount = 0;
    }

    /** Returns whether {@code other} is the victim of a deadlock that this owner's request closes. */
    boolean hasPriorityOver(LockOwner other) {
        return deadlockCount >= MIN_PRIORITY_DEADLOCK_COUNT && deadlockCount > other.deadlockCount && other.isSession();
    }

    long getConnectionId() {
        return connectionId;
    }
}
