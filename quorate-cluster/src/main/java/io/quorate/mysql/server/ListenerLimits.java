package io.quorate.mysql.server;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.concurrent.Semaphore;

/** The connection count and memory that all client connections of a process share. Thread-safe. */
public final class ListenerLimits {
    private static final int MAX_CONNECTIONS = 10_000;
    private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;
    private static final int HEAP_BYTES_PER_POOL_BYTE = 8;

    private final int maxConnections;
    private final Semaphore connections;

    /** The idle sessions that routers have moved here, which need little memory and must not displace others. */
    private final Semaphore idleAttachments;

    private final MemoryPool requestMemory;
    private final MemoryPool responseMemory;
    private final UnreadResponses unreadResponses;
    private final MemoryPool deferredInputMemory;

    public ListenerLimits(int maxConnections, int poolBytes) {
        this.maxConnections = maxConnections;
        connections = new Semaphore(maxConnections);
        idleAttachments = new Semaphore(maxConnections);
        requestMemory = new MemoryPool("requests, prepared statements and cursors", poolBytes);
        responseMemory = new MemoryPool("unread responses", poolBytes);
        unreadResponses = new UnreadResponses(responseMemory, System::nanoTime);
        deferredInputMemory =
                new MemoryPool("requests that wait for memory", Math.clamp(2L * poolBytes, 1, Integer.MAX_VALUE));
    }

    /** Returns limits in proportion to the heap of this process. */
    public static ListenerLimits fromHeapSize() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new ListenerLimits(
                Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 1, MAX_CONNECTIONS),
                Math.clamp(heapBytes / HEAP_BYTES_PER_POOL_BYTE, 1, Integer.MAX_VALUE));
    }

    public int getConnectionCount() {
        return maxConnections - connections.availablePermits();
    }

    public MemoryPool getRequestMemory() {
        return requestMemory;
    }

    public MemoryPool getResponseMemory() {
        return responseMemory;
    }

    UnreadResponses getUnreadResponses() {
        return unreadResponses;
    }

    /** Returns the pool of the direct buffers that hold the first bytes of waiting packets. */
    MemoryPool getDeferredInputMemory() {
        return deferredInputMemory;
    }

    void acquireConnection() {
        if (!connections.tryAcquire()) {
            throw new SqlException(ErrorCode.TOO_MANY_CONNECTIONS, "Too many connections: limit=" + maxConnections);
        }
    }

    boolean tryAcquireIdleAttachment() {
        return idleAttachments.tryAcquire();
    }

    void releaseIdleAttachment() {
        idleAttachments.release();
    }

    void releaseConnection() {
        connections.release();
    }
}
