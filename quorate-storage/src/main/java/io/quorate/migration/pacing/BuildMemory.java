package io.quorate.migration.pacing;

import io.quorate.base.RowMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;

/**
 * The heap for all builds, dry runs and scans of one node (journal/build-memory.md). Thread-safe.
 *
 * <p>A task needs a slot, which stands for the sort buffers of one worker. Its rows are charged to a pool as it finds
 * them. One task at a time may exceed that pool, so tasks that each hold a part cannot deadlock.
 */
public final class BuildMemory {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    /** A row of 16 MiB with its key, and the overhead of its block. */
    private static final long MIN_ROW_LIMIT_BYTES = 17 << 20;

    private static final long MAX_ROW_BYTES = Math.max(MIN_ROW_LIMIT_BYTES, HEAP_BYTES / 16);
    private static final long CANCELLATION_POLL_MILLIS = 10;

    private final Deque<Lease> slotWaiters = new ArrayDeque<>();
    private final Deque<Lease> rowWaiters = new ArrayDeque<>();
    private int freeSlotCount;
    private long freeRowBytes;
    private boolean isOverdrawn;

    BuildMemory(int slotCount) {
        this(slotCount, HEAP_BYTES / 8);
    }

    BuildMemory(int slotCount, long rowPoolBytes) {
        freeSlotCount = slotCount;
        freeRowBytes = rowPoolBytes;
    }

    /** Only refuses rows that are too large. For a thread that must not wait, and that converts one row at a time. */
    public static RowMemory.Scope openLimitScope() {
        return RowMemory.openDefaultScope(BuildMemory::checkRowSize);
    }

    private static void checkRowSize(long rowBytes) {
        if (rowBytes > MAX_ROW_BYTES) {
            throw new RowMemory.RefusedException(
                    "a row needs more memory than the node has for builds: row_bytes=%d, limit=%d; shorten its values or raise node_memory"
                            .formatted(rowBytes, MAX_ROW_BYTES));
        }
    }

    /** {@code cancellationCheck} ends each wait of the lease by throwing. */
    Lease createLease(Runnable cancellationCheck) {
        return new Lease(cancellationCheck);
    }

    private void grantSlots() {
        while (freeSlotCount > 0 && !slotWaiters.isEmpty()) {
            freeSlotCount--;
            slotWaiters.remove().hasSlot = true;
        }
        notifyAll();
    }

    /** The memory of one task. Only one thread at a time may reserve rows. */
    public final class Lease implements RowMemory.Account, AutoCloseable {
        private final Runnable cancellationCheck;
        private boolean hasSlot;
        private boolean hasOverdraft;
        private long chargedBytes;
        private long reservedRowBytes;

        private Lease(Runnable cancellationCheck) {
            this.cancellationCheck = cancellationCheck;
        }

        /** Queues the lease for a slot, without waiting. */
        void requestSlot(boolean isUrgent) {
            synchronized (BuildMemory.this) {
                if (isUrgent) {
                    slotWaiters.addFirst(this);
                } else {
                    slotWaiters.addLast(this);
                }
                grantSlots();
            }
        }

        boolean isWaitingForSlot() {
            synchronized (BuildMemory.this) {
                return slotWaiters.contains(this);
            }
        }

        void awaitSlot() {
            synchronized (BuildMemory.this) {
                while (!hasSlot) {
                    awaitChange();
                }
            }
        }

        @Override
        public void reserveRow(long rowBytes) {
            if (rowBytes <= reservedRowBytes) {
                return;
            }
            checkRowSize(rowBytes);
            // A value that grows in small steps then rarely takes the lock.
            long roundedBytes = Math.min(rowBytes + rowBytes / 8, MAX_ROW_BYTES);
            synchronized (BuildMemory.this) {
                rowWaiters.add(this);
                try {
                    while (!tryCharge(RowMemory.COPY_COUNT * roundedBytes)) {
                        awaitChange();
                    }
                } finally {
                    rowWaiters.remove(this);
                    BuildMemory.this.notifyAll();
                }
            }
            reservedRowBytes = roundedBytes;
        }

        private boolean tryCharge(long totalBytes) {
            if (hasOverdraft) {
                return true;
            }
            if (totalBytes - chargedBytes <= freeRowBytes) {
                freeRowBytes -= totalBytes - chargedBytes;
                chargedBytes = totalBytes;
                return true;
            }
            hasOverdraft = !isOverdrawn && rowWaiters.peek() == this;
            isOverdrawn |= hasOverdraft;
            return hasOverdraft;
        }

        private void awaitChange() {
            cancellationCheck.run();
            try {
                BuildMemory.this.wait(CANCELLATION_POLL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the wait for the memory of builds was interrupted");
            }
        }

        @Override
        public void close() {
            synchronized (BuildMemory.this) {
                slotWaiters.remove(this);
                freeSlotCount += hasSlot ? 1 : 0;
                freeRowBytes += chargedBytes;
                isOverdrawn &= !hasOverdraft;
                hasSlot = false;
                hasOverdraft = false;
                chargedBytes = 0;
                grantSlots();
            }
        }
    }
}
