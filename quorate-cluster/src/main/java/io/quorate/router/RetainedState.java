package io.quorate.router;

import io.quorate.mysql.relay.SessionState;
import io.quorate.mysql.server.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The router's copy of a session's state, as of the last response. Not thread-safe. */
final class RetainedState {
    /** The size up to which a state needs no reservation, so that other sessions' large requests cannot end it. */
    private static final int UNRESERVED_BYTES = 32 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private final MemoryPool memory;
    private final Map<Long, byte[]> entries = new HashMap<>();
    private boolean inTransaction;
    private boolean holdsResources;
    private long lastInsertId;
    private long observedIndex;
    private int sizeBytes;
    private int reservedBytes;

    RetainedState(MemoryPool memory) {
        this.memory = memory;
    }

    /** Applies a node's {@code update}, or throws error 1041, after which the session must end. */
    void applyUpdate(SessionState update) {
        inTransaction = update.inTransaction();
        holdsResources = update.holdsResources();
        lastInsertId = update.lastInsertId();
        observeIndex(update.observedIndex());
        update.entries().forEach(this::updateEntry);
        setReservation(Math.max(0, sizeBytes - UNRESERVED_BYTES));
    }

    SessionState createSnapshot() {
        return createSnapshot(observedIndex);
    }

    /** Returns the state for a replica that has applied at least {@code requiredIndex}. */
    SessionState createSnapshot(long requiredIndex) {
        return new SessionState(inTransaction, holdsResources, lastInsertId, requiredIndex, Map.copyOf(entries));
    }

    long getObservedIndex() {
        return observedIndex;
    }

    void observeIndex(long index) {
        observedIndex = Math.max(observedIndex, index);
    }

    boolean isInTransaction() {
        return inTransaction;
    }

    boolean holdsResources() {
        return holdsResources;
    }

    void releaseMemory() {
        setReservation(0);
    }

    private void updateEntry(long key, byte[] value) {
        byte[] previous = value.length == 0 ? entries.remove(key) : entries.put(key, value);
        sizeBytes += estimateBytes(value) - estimateBytes(previous);
    }

    private static int estimateBytes(byte @Nullable [] value) {
        return value == null || value.length == 0 ? 0 : ENTRY_OVERHEAD_BYTES + value.length;
    }

    private void setReservation(int byteCount) {
        memory.reserveMemory(Math.max(0, byteCount - reservedBytes));
        memory.releaseMemory(Math.max(0, reservedBytes - byteCount));
        reservedBytes = byteCount;
    }
}
