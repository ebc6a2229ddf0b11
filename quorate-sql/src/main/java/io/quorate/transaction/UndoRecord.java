package io.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** One write of a transaction to one key. */
interface UndoRecord {
    /** The record of a secondary index. A row's {@link UncommittedRows.Version} is its own record, which saves an object. */
    record IndexWrite(KeyLock lock, byte @Nullable [] previousValue, boolean isInsertion) implements UndoRecord {
        @Override
        public void undoWrite() {
            lock.uncommittedValue = previousValue;
        }
    }

    KeyLock lock();

    /** Returns whether the key was absent and was locked only for this write. */
    boolean isInsertion();

    /** Restores the previous value. All later writes of the transaction must be undone. */
    void undoWrite();
}
