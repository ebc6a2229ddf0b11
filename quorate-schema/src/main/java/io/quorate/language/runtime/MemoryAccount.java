package io.quorate.language.runtime;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The estimated memory of one statement or transaction, which is limited by itself and by a pool that all sessions
 * share. Small accounts never touch the pool. Not thread-safe.
 */
public final class MemoryAccount {
    static final int CHUNK_BYTES = 64 << 10;
    private static final int ROW_OVERHEAD_BYTES = 48;
    private static final int VALUE_OVERHEAD_BYTES = 40;

    /** The chunks that an account takes from the pool without waiting. */
    static final class PoolReservation implements Reservation {
        private final Semaphore pool;
        private int chunkCount;

        PoolReservation(Semaphore pool) {
            this.pool = pool;
        }

        @Override
        public boolean growTo(long bytes) {
            int addedChunkCount = (int) (bytes / CHUNK_BYTES) - chunkCount;
            if (addedChunkCount > 0) {
                if (!pool.tryAcquire(addedChunkCount)) {
                    return false;
                }
                chunkCount += addedChunkCount;
            }
            return true;
        }

        boolean holdsBytes(long bytes) {
            return bytes / CHUNK_BYTES <= chunkCount;
        }

        @Override
        public void releaseChunks() {
            if (chunkCount > 0) {
                pool.release(chunkCount);
                chunkCount = 0;
            }
        }
    }

    /** The part of the pool that backs an account. */
    @FunctionalInterface
    interface Reservation {
        /** Returns false if the pool cannot provide a total of {@code bytes}. */
        boolean growTo(long bytes);

        default void releaseChunks() {}
    }

    private final Reservation reservation;
    private final long limitBytes;
    private final ErrorCode errorCode;
    private final String description;
    private long usedBytes;

    /** {@code description} starts the error message, and names the operation and the remedy. */
    public MemoryAccount(Semaphore pool, long limitBytes, ErrorCode errorCode, String description) {
        this(new PoolReservation(pool), limitBytes, errorCode, description);
    }

    MemoryAccount(Reservation reservation, long limitBytes, ErrorCode errorCode, String description) {
        this.reservation = reservation;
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
        return value == null ? Integer.BYTES : VALUE_OVERHEAD_BYTES + getStringLength(value);
    }

    /** Returns the length in bytes of a text or binary string, and 0 for any other value. */
    public static int getStringLength(@Nullable Object value) {
        if (value instanceof Text text) {
            return text.bytes().length;
        }
        return value instanceof Binary binary ? binary.bytes().length : 0;
    }

    /** Adds {@code bytes}, also if it throws. A negative number, for memory that has been freed, always succeeds. */
    public void addBytes(long bytes) {
        usedBytes += bytes;
        if (bytes > 0 && (usedBytes > limitBytes || !reservation.growTo(usedBytes))) {
            throw createRefusal(0);
        }
    }

    /** Like {@link #addBytes}, but returns false and adds nothing instead of throwing. */
    public boolean tryAddBytes(long bytes) {
        boolean fits = usedBytes + bytes <= limitBytes && reservation.growTo(usedBytes + bytes);
        usedBytes += fits ? bytes : 0;
        return fits;
    }

    /** Returns the error for {@code bytes} that {@link #tryAddBytes} has refused. */
    public SqlException createRefusal(long bytes) {
        return usedBytes + bytes > limitBytes
                ? new SqlException(errorCode, description + " (the limit is " + (limitBytes >> 20) + " MiB)")
                : createExhaustionError();
    }

    SqlException createExhaustionError() {
        return new SqlException(
                errorCode, description + " (the available memory was exhausted at " + (usedBytes >> 20) + " MiB)");
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public void releaseAll() {
        reservation.releaseChunks();
        usedBytes = 0;
    }
}
