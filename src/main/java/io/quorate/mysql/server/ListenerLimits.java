package io.quorate.mysql.server;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import java.util.concurrent.Semaphore;

/** The connection count and request memory that all client connections of a process share. Thread-safe. */
public final class ListenerLimits {
    private static final int MAX_CONNECTIONS = 10_000;
    private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;
    private static final int HEAP_BYTES_PER_REQUEST_BYTE = 8;

    private final int maxConnections;
    private final int maxRequestBytes;
    private final Semaphore connections;
    private final Semaphore requestBytes;

    public ListenerLimits(int maxConnections, int maxRequestBytes) {
        this.maxConnections = maxConnections;
        this.maxRequestBytes = maxRequestBytes;
        connections = new Semaphore(maxConnections);
        requestBytes = new Semaphore(maxRequestBytes);
    }

    /** Returns limits under which clients cannot exhaust the heap of this process. */
    public static ListenerLimits fromHeapSize() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new ListenerLimits(
                Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 1, MAX_CONNECTIONS),
                Math.clamp(heapBytes / HEAP_BYTES_PER_REQUEST_BYTE, 1, Integer.MAX_VALUE));
    }

    public int getConnectionCount() {
        return maxConnections - connections.availablePermits();
    }

    public int getMaxRequestBytes() {
        return maxRequestBytes;
    }

    void acquireConnection() {
        if (!connections.tryAcquire()) {
            throw new SqlException(ErrorCode.TOO_MANY_CONNECTIONS, "Too many connections: limit=" + maxConnections);
        }
    }

    void releaseConnection() {
        connections.release();
    }

    /** Reserves memory for request data, or throws error 1041. */
    public void reserveMemory(int byteCount) {
        if (byteCount > 0 && !requestBytes.tryAcquire(byteCount)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "Out of request memory: needed=%d, available=%d, limit=%d bytes; retry later or send less at once"
                            .formatted(byteCount, requestBytes.availablePermits(), maxRequestBytes));
        }
    }

    public void releaseMemory(int byteCount) {
        if (byteCount > 0) {
            requestBytes.release(byteCount);
        }
    }
}
