package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lock and the newest value of one primary key or one unique index key. The value of a primary key is its row,
 * and the value of an index key is the primary key of the row that has it.
 *
 * <p>The object stays in the {@link LockTable} while it is held, awaited or pinned, and until the last commit that held it is
 * applied. A key without an object therefore has its newest value in the store.
 */
final class KeyLock {
    /** The value of a key that does not exist. No row and no primary key is empty. */
    static final byte[] ABSENT = {};

    record Key(long keyspaceId, byte[] bytes) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && keyspaceId == key.keyspaceId && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            // Arrays.hashCode maps consecutive integer keys to few distinct values.
            return Hashing.komihash5_0().hashBytesToInt(bytes) + (int) keyspaceId;
        }
    }

    /** After this time, a waiter can no longer be overtaken. */
    static final long MAX_OVERTAKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** {@code startNanos} is when the request began to wait, before any earlier signals. */
    private record Waiter(Transaction transaction, long startNanos, CompletableFuture<Boolean> signal) {}

    /** The value of the key before {@code commit} wrote it, as a node of a queue in log order. */
    private static final class ReplacedValue {
        final PendingCommit commit;
        final byte[] value;

        @Nullable
        ReplacedValue next;

        ReplacedValue(PendingCommit commit, byte[] value) {
            this.commit = commit;
            this.value = value;
        }
    }

    enum Acquisition {
        ACQUIRED,
        ALREADY_HELD,
        UPGRADED,
        CONFLICT,
        RETIRED
    }

    final Key key;

    /** The value after all submitted commits, or null if it has not been read. Used only by holders. */
    volatile byte @Nullable [] submittedValue;

    /** The value that the exclusive holder has written, or null. Used only by that holder. */
    byte @Nullable [] uncommittedValue;

    /** The version of {@link #uncommittedValue} in the holder's {@link UncommittedRows}. */
    UncommittedRows.@Nullable Version uncommittedVersion;

    private volatile @Nullable PendingCommit pendingCommit;
    private @Nullable ReplacedValue oldestReplacedValue;
    private @Nullable ReplacedValue newestReplacedValue;
    private List<Transaction> holders = List.of();
    private boolean exclusive;
    private boolean retired;
    private int waiterCount;
    private int pinCount;
    private @Nullable Deque<Waiter> waiters;

    /** The signalled waiter for which the free lock is reserved. */
    private @Nullable Waiter successor;

    KeyLock(Key key) {
        this.key = key;
    }

    /** Returns the value for a holder, which must have read it. */
    byte[] getValue() {
        return uncommittedValue != null ? uncommittedValue : requireNonNull(submittedValue);
    }

    synchronized Acquisition tryAcquire(Transaction transaction, LockMode mode) {
        boolean exclusiveRequest = mode.isExclusive(submittedValue);
        if (retired) {
            return Acquisition.RETIRED;
        }
        if (successor != null && !successor.transaction().equals(transaction)) {
            return Acquisition.CONFLICT;
        }
        if (holders.isEmpty()) {
            successor = null;
            holders = transaction.soleHolder;
            exclusive = exclusiveRequest;
            return Acquisition.ACQUIRED;
        }
        boolean held = holders.contains(transaction);
        if ((exclusive || exclusiveRequest) && (!held || holders.size() > 1)) {
            return Acquisition.CONFLICT;
        }
        if (held) {
            boolean isUpgrade = exclusiveRequest && !exclusive;
            exclusive |= exclusiveRequest;
            return isUpgrade ? Acquisition.UPGRADED : Acquisition.ALREADY_HELD;
        }
        holders = Stream.concat(holders.stream(), Stream.of(transaction)).toList();
        return Acquisition.ACQUIRED;
    }

    /** Makes the hold of the caller, which has not written the key, a shared one. */
    synchronized void downgrade() {
        exclusive = false;
        signalWaiters();
    }

    synchronized List<Transaction> listBlockers(Transaction transaction, LockMode mode) {
        if (successor != null && !successor.transaction().equals(transaction)) {
            return List.of(successor.transaction());
        }
        return exclusive || mode.isExclusive(submittedValue) ? listOtherHolders(transaction) : List.of();
    }

    synchronized boolean hasWaiters() {
        return waiterCount > 0;
    }

    synchronized boolean isShared() {
        return !exclusive && !holders.isEmpty();
    }

    synchronized boolean isModifiedBy(Transaction transaction) {
        return holders.contains(transaction) && uncommittedValue != null;
    }

    /** Returns a future that completes when the request should be tried again; {@link #removeWaiter} must follow. */
    synchronized CompletableFuture<Boolean> addWaiter(
            Transaction transaction, LockMode mode, boolean first, long startNanos) {
        CompletableFuture<Boolean> signal = new CompletableFuture<>();
        waiterCount++;
        if (waiters == null) {
            waiters = new ArrayDeque<>();
        }
        if (listBlockers(transaction, mode).isEmpty()) {
            signal.complete(true);
        } else if (first) {
            waiters.addFirst(new Waiter(transaction, startNanos, signal));
        } else {
            waiters.addLast(new Waiter(transaction, startNanos, signal));
        }
        return signal;
    }

    /** Passes the signal on unless the lock is now held exclusively. Returns whether this object is retired. */
    synchronized boolean removeWaiter(CompletableFuture<Boolean> signal) {
        waiterCount--;
        boolean signalled = !requireNonNull(waiters).removeIf(queued -> queued.signal() == signal);
        if (successor != null && successor.signal() == signal) {
            successor = null;
        }
        if (signalled && holders.isEmpty()) {
            signalWaiters();
        }
        return retireIfUnused();
    }

    /** Wakes the first waiter of a free lock, and all waiters of a shared one. */
    private void signalWaiters() {
        while (successor == null && waiters != null && !waiters.isEmpty()) {
            Waiter waiter = waiters.removeFirst();
            if (holders.isEmpty() && System.nanoTime() - waiter.startNanos() >= MAX_OVERTAKEN_NANOS) {
                successor = waiter;
            }
            waiter.signal().complete(true);
            if (holders.isEmpty()) {
                return;
            }
        }
    }

    /**
     * Makes the holder's value the pending image of {@code commit}, unless that is null. Returns whether this object is
     * retired.
     */
    synchronized boolean release(Transaction transaction, @Nullable PendingCommit commit) {
        if (commit != null) {
            pendingCommit = commit;
            if (uncommittedValue != null) {
                addReplacedValue(new ReplacedValue(commit, requireNonNull(submittedValue)));
                submittedValue = uncommittedValue;
            }
        }
        uncommittedValue = null;
        uncommittedVersion = null;
        holders = holders.size() == 1 ? List.of() : listOtherHolders(transaction);
        signalWaiters();
        return retireIfUnused();
    }

    private void addReplacedValue(ReplacedValue replaced) {
        if (newestReplacedValue == null) {
            oldestReplacedValue = replaced;
        } else {
            newestReplacedValue.next = replaced;
        }
        newestReplacedValue = replaced;
    }

    /** Removes the oldest values whose replacement is acknowledged, or is the applied commit {@code applied}. */
    private void removeReplacedValues(@Nullable PendingCommit applied) {
        while (oldestReplacedValue != null
                && (oldestReplacedValue.commit == applied || oldestReplacedValue.commit.isAcknowledged())) {
            oldestReplacedValue = oldestReplacedValue.next;
        }
        if (oldestReplacedValue == null) {
            newestReplacedValue = null;
        }
    }

    /**
     * Returns every value other than {@link #submittedValue} that the key can have after a failover, or null if there are more
     * than {@code maxCount}.
     */
    synchronized @Nullable List<byte[]> listReplacedValues(int maxCount) {
        removeReplacedValues(null);
        List<byte[]> values = new ArrayList<>();
        for (ReplacedValue replaced = oldestReplacedValue; replaced != null; replaced = replaced.next) {
            if (values.size() == maxCount) {
                return null;
            }
            values.add(replaced.value);
        }
        return values;
    }

    @Nullable
    PendingCommit getPendingCommit() {
        return pendingCommit;
    }

    /** Returns whether this object is retired. */
    synchronized boolean finishCommit(PendingCommit commit) {
        if (commit == pendingCommit) {
            pendingCommit = null;
        }
        removeReplacedValues(commit);
        return retireIfUnused();
    }

    /** Keeps this object, which the caller holds, in the lock table, so that any later write sets {@link #submittedValue}. */
    synchronized void pin() {
        pinCount++;
    }

    /** Returns whether this object is retired. */
    synchronized boolean unpin() {
        pinCount--;
        return retireIfUnused();
    }

    private List<Transaction> listOtherHolders(Transaction transaction) {
        return holders.stream().filter(holder -> !holder.equals(transaction)).toList();
    }

    private boolean retireIfUnused() {
        retired |= holders.isEmpty() && waiterCount == 0 && pinCount == 0 && pendingCommit == null;
        return retired;
    }
}
