package io.quorate.sql.overload;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Limits the total size of the bulk statements, such as batch inserts, that are between their parsing and their apply.
 * That bounds their live objects, and the work that precedes a point request in the log and in apply. The others wait in
 * order, without a thread, and are never refused. Thread-safe.
 */
public final class BulkQueue {
    /** A statement of up to this size is not a bulk statement. */
    public static final int MAX_SMALL_STATEMENT_BYTES = 8 << 10;

    static final int CAPACITY_BYTES = 2 << 20;

    /** This many statements of any size can overlap, so that execution, replication and apply all have work. */
    static final int MIN_CONCURRENCY = 4;

    /** The share of the capacity that one statement holds or waits for. */
    public final class Permit {
        private final int byteCount;
        private final CompletableFuture<Boolean> waitEnd = new CompletableFuture<>();
        private boolean isHeld;

        private Permit(int byteCount) {
            this.byteCount = byteCount;
        }

        /** Returns a future that completes when the permit is granted or released. */
        public CompletableFuture<?> getWaitEnd() {
            return waitEnd;
        }

        /** Ends the wait or returns the share. Only the first call has an effect. */
        public void release() {
            synchronized (BulkQueue.this) {
                waiters.remove(this);
                availableBytes += isHeld ? byteCount : 0;
                isHeld = false;
            }
            waitEnd.complete(true);
            grantPermits();
        }
    }

    private final Executor expiryExecutor;
    private final SequencedSet<Permit> waiters = new LinkedHashSet<>();
    private int availableBytes = CAPACITY_BYTES;

    /** {@code expiryExecutor} runs its tasks after a delay, at which a statement that is still running loses its share. */
    BulkQueue(Executor expiryExecutor) {
        this.expiryExecutor = expiryExecutor;
    }

    /** The statement of a session that {@code holdsLocks} precedes all others, which may be waiting for those locks. */
    public Permit requestPermit(long statementBytes, boolean holdsLocks) {
        Permit permit = new Permit((int) Math.min(statementBytes, CAPACITY_BYTES / MIN_CONCURRENCY));
        synchronized (this) {
            if (holdsLocks) {
                waiters.addFirst(permit);
            } else {
                waiters.addLast(permit);
            }
        }
        grantPermits();
        return permit;
    }

    public synchronized int getWaiterCount() {
        return waiters.size();
    }

    private void grantPermits() {
        List<Permit> granted = new ArrayList<>();
        synchronized (this) {
            while (!waiters.isEmpty() && waiters.getFirst().byteCount <= availableBytes) {
                Permit permit = waiters.removeFirst();
                permit.isHeld = true;
                availableBytes -= permit.byteCount;
                granted.add(permit);
            }
        }
        for (Permit permit : granted) {
            expiryExecutor.execute(permit::release);
            permit.waitEnd.complete(true);
        }
    }
}
