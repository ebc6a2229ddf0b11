package io.quorate.language.runtime;

import io.quorate.base.ErrorCode;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Opens the memory accounts of transactions, which cannot wait for the pool. Large ones that grow together would all
 * find it empty at once, so only one of them at a time may use its headroom. The others fail, and their rollbacks let
 * that one finish. Thread-safe.
 */
public final class TransactionMemory {
    private static final int HEADROOM_DIVISOR = 8;
    private static final long LARGE_TRANSACTION_BYTES = 1 << 20;

    private final Semaphore pool;
    private final int headroomChunkCount;
    private final AtomicBoolean isHeadroomTaken = new AtomicBoolean();

    /** {@code pool} must be unused. */
    public TransactionMemory(Semaphore pool) {
        this.pool = pool;
        headroomChunkCount = pool.availablePermits() / HEADROOM_DIVISOR;
    }

    public MemoryAccount openAccount(long limitBytes, String description) {
        return new MemoryAccount(
                new TransactionReservation(true), limitBytes, ErrorCode.TRANSACTION_TOO_LARGE, description);
    }

    /** Opens an account for data that can be computed again, which leaves the headroom to the transactions' writes. */
    public MemoryAccount openCacheAccount(long limitBytes, String description) {
        return new MemoryAccount(
                new TransactionReservation(false), limitBytes, ErrorCode.TRANSACTION_TOO_LARGE, description);
    }

    private final class TransactionReservation implements MemoryAccount.Reservation {
        private final MemoryAccount.PoolReservation chunks = new MemoryAccount.PoolReservation(pool);
        private final boolean mayUseHeadroom;
        private boolean ownsHeadroom;

        TransactionReservation(boolean mayUseHeadroom) {
            this.mayUseHeadroom = mayUseHeadroom;
        }

        @Override
        public boolean growTo(long bytes) {
            if (chunks.holdsBytes(bytes)) {
                return true;
            }
            if (bytes > LARGE_TRANSACTION_BYTES && !ownsHeadroom && pool.availablePermits() < headroomChunkCount) {
                ownsHeadroom = mayUseHeadroom && isHeadroomTaken.compareAndSet(false, true);
                if (!ownsHeadroom) {
                    return false;
                }
            }
            return chunks.growTo(bytes);
        }

        @Override
        public void releaseChunks() {
            chunks.releaseChunks();
            if (ownsHeadroom) {
                ownsHeadroom = false;
                isHeadroomTaken.set(false);
            }
        }
    }
}
