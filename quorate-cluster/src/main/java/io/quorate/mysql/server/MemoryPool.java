package io.quorate.mysql.server;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A limit on the bytes that all connections of a process hold for one purpose. Thread-safe. */
public final class MemoryPool {
    /** Requests that can wait leave this fraction of the pool to the reservations that cannot. */
    private static final int HEADROOM_DIVISOR = 8;

    /** A reservation that may have to wait. */
    record Request(int byteCount, CompletableFuture<@Nullable Void> granted) {}

    private final String purpose;
    private final int capacityBytes;
    private final int headroomBytes;
    private final Queue<Request> requests = new ArrayDeque<>();
    private int availableBytes;
    private long grantCount;

    public MemoryPool(String purpose, int capacityBytes) {
        this.purpose = purpose;
        this.capacityBytes = capacityBytes;
        headroomBytes = capacityBytes / HEADROOM_DIVISOR;
        availableBytes = capacityBytes;
    }

    public int getCapacityBytes() {
        return capacityBytes;
    }

    /** Reserves {@code byteCount} bytes, or throws error 1041. */
    public void reserveMemory(int byteCount) {
        if (byteCount > 0) {
            synchronized (this) {
                if (byteCount > availableBytes) {
                    throw new SqlException(
                            ErrorCode.OUT_OF_RESOURCES,
                            "Out of memory for %s: needed=%d, available=%d, limit=%d bytes; retry later or with less data"
                                    .formatted(purpose, byteCount, availableBytes, capacityBytes));
                }
                availableBytes -= byteCount;
            }
        }
    }

    /** Reserves {@code byteCount} bytes for a purpose that is optional, unless the pool is nearly exhausted. */
    public synchronized boolean tryReserveMemory(int byteCount) {
        boolean reserved = byteCount <= Math.max(0, availableBytes - headroomBytes);
        availableBytes -= reserved ? byteCount : 0;
        return reserved;
    }

    public void releaseMemory(int byteCount) {
        if (byteCount > 0) {
            synchronized (this) {
                availableBytes += byteCount;
                grantRequests();
            }
        }
    }

    /** Returns the largest argument of {@link #requestMemory}, which leaves room for lasting reservations. */
    int getMaxRequestBytes() {
        return capacityBytes - 2 * headroomBytes;
    }

    /** Starts a reservation of {@code byteCount} bytes. Requests are granted in the order of the calls. */
    synchronized Request requestMemory(int byteCount) {
        Request request = new Request(byteCount, new CompletableFuture<>());
        requests.add(request);
        grantRequests();
        return request;
    }

    /** Withdraws {@code request} and returns true, unless it has been granted. */
    synchronized boolean withdrawRequest(Request request) {
        boolean withdrawn = requests.remove(request);
        grantRequests();
        return withdrawn;
    }

    synchronized long getGrantCount() {
        return grantCount;
    }

    private void grantRequests() {
        while (!requests.isEmpty() && tryReserveMemory(requests.element().byteCount())) {
            grantCount++;
            requests.remove().granted().complete(null);
        }
    }
}
