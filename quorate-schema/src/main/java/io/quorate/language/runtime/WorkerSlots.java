package io.quorate.language.runtime;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many long statements compute at once, so that they leave processors to replication and to short
 * statements. A worker holds no slot while it blocks. Thread-safe.
 */
public final class WorkerSlots {
    private final Semaphore slots;
    private final int maxQueueLength;

    public WorkerSlots(int slotCount, int maxQueueLength) {
        slots = new Semaphore(slotCount, true);
        this.maxQueueLength = maxQueueLength;
    }

    /** Returns error 1041 if too many statements wait for a slot to admit another, and null otherwise. */
    public @Nullable SqlException findOverloadError() {
        return slots.getQueueLength() < maxQueueLength
                ? null
                : new SqlException(
                        ErrorCode.OUT_OF_RESOURCES,
                        "The node is overloaded: limit=%d long statements are waiting for a processor; retry later"
                                .formatted(maxQueueLength));
    }

    public boolean hasWaitingWorkers() {
        return slots.hasQueuedThreads();
    }

    void acquireSlot() {
        slots.acquireUninterruptibly();
    }

    void releaseSlot() {
        slots.release();
    }

    /** Lets every waiting worker run before the caller, which holds a slot, continues. */
    void yieldSlot() {
        if (slots.hasQueuedThreads()) {
            releaseSlot();
            acquireSlot();
        }
    }
}
