package io.quorate.sql.runtime;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The estimated memory of one statement or transaction, which is limited by itself and by a pool that all sessions
 * share. Small accounts never touch the pool. Not thread-safe.
 */
public final class MemoryAccount {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int ROW_OVERHEAD_BYTES = 48;
    private static final int VALUE_OVERHEAD_BYTES = 40;

    private final Semaphore pool;
    private final long limitBytes;
    private final ErrorCode errorCode;
    private final String description;
    private long usedBytes;
    private int chunkCount;

    /** {@code description} starts the error message, and names the operation and the remedy. */
    public MemoryAccount(Semaphore pool, long limitBytes, ErrorCode errorCode, String description) {
        this.pool = pool;
        this.limitBytes = limitBytes;
        this.errorCode = errorCode;
        this.description = description;
    }

    public static Semaphore createPool(long capacityBytes) {
        return new Semaphore(Math.toIntExact(capacityBytes / CHUNK_BYTES));
    }

    public static long estimateRowBytes(@Nullable Object[] row) {
        long bytes = ROW_OVERHEAD_BYTES;
        for (Object value : row) {
            bytes += estimateValueBytes(value);
        }
        return bytes;
    }

    public static int estimateValueBytes(@Nullable Object value) {
        if (value instanceof Text text) {
            return VALUE_OVERHEAD_BYTES + text.bytes().length;
        }
        return value == null
                ? Integer.BYTES
                : VALUE_OVERHEAD_BYTES + (value instanceof Binary binary ? binary.bytes().length : 0);
    }

    /** Adds {@code bytes}, which is negative for memory that has been freed. */
    public void addBytes(long bytes) {
        usedBytes += bytes;
        if (usedBytes > limitBytes) {
            throw new SqlException(errorCode, description + " (the limit is " + (limitBytes >> 20) + " MiB)");
        }
        while (usedBytes / CHUNK_BYTES > chunkCount) {
            if (!pool.tryAcquire()) {
                throw new SqlException(
                        errorCode,
                        description + " (the memory that all sessions share was exhausted at " + (usedBytes >> 20)
                                + " MiB)");
            }
            chunkCount++;
        }
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public void releaseAll() {
        if (chunkCount > 0) {
            pool.release(chunkCount);
        }
        chunkCount = 0;
        usedBytes = 0;
    }
}
