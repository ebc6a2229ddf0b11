package io.quorate.mysql.server;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import java.util.concurrent.Semaphore;

/** A limit on the bytes that all connections of a process hold for one purpose. Thread-safe. */
public final class MemoryPool {
    private final String purpose;
    private final int capacityBytes;
    private final Semaphore availableBytes;

    public MemoryPool(String purpose, int capacityBytes) {
        this.purpose = purpose;
        this.capacityBytes = capacityBytes;
        availableBytes = new Semaphore(capacityBytes);
    }

    public int getCapacityBytes() {
        return capacityBytes;
    }

    /** Reserves {@code byteCount} bytes, or throws error 1041. */
    public void reserveMemory(int byteCount) {
        if (byteCount > 0 && !availableBytes.tryAcquire(byteCount)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "Out of memory for %s: needed=%d, available=%d, limit=%d bytes; retry later or with less data"
                            .formatted(purpose, byteCount, availableBytes.availablePermits(), capacityBytes));
        }
    }

    public void releaseMemory(int byteCount) {
        if (byteCount > 0) {
            availableBytes.release(byteCount);
        }
    }
}
