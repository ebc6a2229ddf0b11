package io.quorate.language.runtime;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Decides when running statements may take chunks of the node's memory pool. Thread-safe.
 *
 * <p>A statement's final size is unknown, so this is the banker's algorithm with equal maximum claims: all statements
 * but the largest share what the pool has beyond one statement's limit. The largest can therefore always reach that
 * limit, finish and release its memory, so statements that wait for memory do not deadlock (journal/statement-memory.md).
 */
public final class MemoryAdmission {
    /** One statement may use the pool less this fraction, which all others share. */
    private static final int SHARED_DIVISOR = 4;

    /** Statements of up to this size bypass the queue, and have a quarter of the shared chunks to themselves. */
    private static final int SMALL_STATEMENT_CHUNKS = (512 << 10) / MemoryAccount.CHUNK_BYTES;

    /** Every waiter polls, and one pass serves them all. */
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(100);

    /** The chunks of one statement. Its fields are written under the monitor of the admission. */
    static final class Claim {
        private final ExecutionControl control;
        private final boolean holdsLocks;
        private int chunkCount;
        private int requestedChunkCount;
        private @Nullable CompletableFuture<Boolean> decision;

        /** {@code holdsLocks} says whether admitted statements may be waiting for this statement's session. */
        Claim(ExecutionControl control, boolean holdsLocks) {
            this.control = control;
            this.holdsLocks = holdsLocks;
        }

        private boolean mayBlockOthers() {
            return holdsLocks || chunkCount > 0;
        }

        private boolean isWaitingForLock() {
            return decision == null && control.isInTimedWait();
        }
    }

    /** The chunk counts of the holders, of those that wait for no lock, and whether one of the latter is running. */
    private record HolderSummary(IntSummaryStatistics all, IntSummaryStatistics unblocked, boolean isReleaseExpected) {}

    private final Semaphore pool;
    private final int sharedChunkCount;
    private final long maxStatementBytes;
    private final Set<Claim> holders = new HashSet<>();
    private final Set<Claim> waiters = new LinkedHashSet<>();
    private int totalChunkCount;
    private long releaseCount;
    private volatile long lastPollNanos = System.nanoTime();

    /** Shared by the waiters of one pass, which would otherwise take quadratic time. Null between calls. */
    private @Nullable HolderSummary holderSummary;

    /** {@code pool} must be unused. Transactions and user variables take chunks from it without admission. */
    public MemoryAdmission(Semaphore pool) {
        int chunkCount = pool.availablePermits();
        this.pool = pool;
        sharedChunkCount = chunkCount / SHARED_DIVISOR;
        maxStatementBytes = (long) (chunkCount - sharedChunkCount) * MemoryAccount.CHUNK_BYTES;
    }

    long getMaxStatementBytes() {
        return maxStatementBytes;
    }

    synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** Returns a number that rises whenever a statement releases memory. */
    synchronized long getReleaseCount() {
        return releaseCount;
    }

    /** Raises {@code claim} to {@code chunkCount} and returns true, unless it would have to wait. */
    synchronized boolean tryGrow(Claim claim, int chunkCount) {
        claim.requestedChunkCount = chunkCount;
        boolean safe = isSafe(claim, !waiters.isEmpty());
        holderSummary = null;
        return safe && takeChunks(claim);
    }

    /** Returns a future of whether {@code claim} has been raised to {@code chunkCount}, or never can be. */
    synchronized CompletableFuture<Boolean> requestGrowth(Claim claim, int chunkCount) {
        CompletableFuture<Boolean> decision = new CompletableFuture<>();
        claim.requestedChunkCount = chunkCount;
        claim.decision = decision;
        waiters.add(claim);
        decideRequests();
        return decision;
    }

    /** Withdraws any request of {@code claim}, and releases its chunks above {@code chunkCount}. */
    synchronized void shrinkClaim(Claim claim, int chunkCount) {
        waiters.remove(claim);
        claim.decision = null;
        if (claim.chunkCount > chunkCount) {
            pool.release(claim.chunkCount - chunkCount);
            totalChunkCount -= claim.chunkCount - chunkCount;
            claim.chunkCount = chunkCount;
            releaseCount++;
        }
        if (claim.chunkCount == 0) {
            holders.remove(claim);
        }
        decideRequests();
    }

    /** Decides the requests that a lock wait or the end of a transaction has allowed. */
    void pollRequests() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastPollNanos >= MIN_POLL_INTERVAL.toNanos()) {
            lastPollNanos = nowNanos;
            decideRequests();
        }
    }

    /** Serves the statements that others may be waiting for, and then the new ones in the order of their arrival. */
    private synchronized void decideRequests() {
        if (!waiters.isEmpty()) {
            decideRequests(false, decideRequests(true, false));
            holderSummary = null;
        }
    }

    /** Returns whether a request remains undecided, or {@code hasPredecessor}. */
    private boolean decideRequests(boolean mayBlockOthers, boolean hasPredecessor) {
        boolean queued = hasPredecessor;
        for (Iterator<Claim> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Claim claim = iterator.next();
            if (claim.mayBlockOthers() == mayBlockOthers) {
                boolean safe = isSafe(claim, queued);
                boolean granted = safe && takeChunks(claim);
                if (granted || (safe && !summarizeHolders().isReleaseExpected())) {
                    iterator.remove();
                    requireNonNull(claim.decision).complete(granted);
                    claim.decision = null;
                    holderSummary = null;
                } else {
                    queued = true;
                }
            }
        }
        return queued;
    }

    private boolean isSafe(Claim claim, boolean hasPredecessor) {
        boolean small = claim.requestedChunkCount <= SMALL_STATEMENT_CHUNKS;
        if (hasPredecessor && !small && !claim.mayBlockOthers()) {
            return false;
        }
        int limit = small ? sharedChunkCount : sharedChunkCount - sharedChunkCount / SHARED_DIVISOR;
        if (totalChunkCount - claim.chunkCount <= limit) {
            return true;
        }
        // A statement that waits for a lock of this one releases nothing until this one has finished.
        IntSummaryStatistics counts = claim.mayBlockOthers()
                ? summarizeHolders().unblocked()
                : summarizeHolders().all();
        long otherChunkCount = counts.getSum() - claim.chunkCount;
        int largestChunkCount = counts.getMax();
        return claim.chunkCount >= largestChunkCount
                || otherChunkCount + Math.min(0, claim.requestedChunkCount - largestChunkCount) <= limit;
    }

    private boolean takeChunks(Claim claim) {
        int addedChunkCount = claim.requestedChunkCount - claim.chunkCount;
        if (!pool.tryAcquire(addedChunkCount)) {
            return false;
        }
        totalChunkCount += addedChunkCount;
        claim.chunkCount = claim.requestedChunkCount;
        holders.add(claim);
        return true;
    }

    private HolderSummary summarizeHolders() {
        if (holderSummary == null) {
            IntSummaryStatistics all = new IntSummaryStatistics();
            IntSummaryStatistics unblocked = new IntSummaryStatistics();
            boolean isReleaseExpected = false;
            for (Claim holder : holders) {
                all.accept(holder.chunkCount);
                if (!holder.isWaitingForLock()) {
                    unblocked.accept(holder.chunkCount);
                    isReleaseExpected |= holder.decision == null;
                }
            }
            holderSummary = new HolderSummary(all, unblocked, isReleaseExpected);
        }
        return holderSummary;
    }
}
