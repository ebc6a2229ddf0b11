package io.quorate.sql.transaction;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.syntax.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The key locks of one epoch. Thread-safe.
 *
 * <p>A released lock goes to whichever request comes first, not to the longest waiter. Handing it to a sleeping thread
 * would make every later writer of a hot row leave its event loop too.
 */
final class LockTable {
    /** An autocommit statement holds a lock for a few microseconds, which is less than a move to a worker costs. */
    private static final long MAX_SPIN_NANOS = 30_000;

    /** One acquisition. */
    record Request(
            Transaction transaction,
            KeyLock.Key key,
            Statement.Locking mode,
            ExecutionControl control,
            Duration timeout) {}

    private record Wait(KeyLock lock, boolean exclusive, CompletableFuture<Boolean> signal) {}

    private final Map<KeyLock.Key, KeyLock> locks = new ConcurrentHashMap<>(1 << 12);

    /** The edges of the wait-for graph. Guarded by itself. */
    private final Map<Transaction, Wait> waits = new HashMap<>();

    /** Returns the acquired lock, or null if the request skips locked keys. */
    @Nullable
    KeyLock acquireLock(Request request) {
        KeyLock lock = tryAcquire(request);
        if (lock != null || request.mode().lockWait() == Statement.LockWait.SKIP_LOCKED) {
            return lock;
        }
        if (request.mode().lockWait() == Statement.LockWait.NOWAIT) {
            throw new SqlException(
                    ErrorCode.LOCK_NOWAIT,
                    "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.");
        }
        long startNanos = System.nanoTime();
        while (lock == null && System.nanoTime() - startNanos < MAX_SPIN_NANOS) {
            Thread.onSpinWait();
            lock = tryAcquire(request);
        }
        for (boolean hasWaited = false; lock == null; hasWaited = true) {
            request.control().requireWorker();
            lock = waitAndRetry(request, request.timeout().toNanos() - (System.nanoTime() - startNanos), hasWaited);
        }
        return lock;
    }

    @Nullable
    KeyLock findLock(KeyLock.Key key) {
        return locks.get(key);
    }

    /** Visits at least the keys of a keyspace that are locked or pending during the whole call. */
    void forEachKey(long keyspaceId, Consumer<byte[]> visitor) {
        for (KeyLock.Key key : locks.keySet()) {
            if (key.keyspaceId() == keyspaceId) {
                visitor.accept(key.bytes());
            }
        }
    }

    void releaseLock(KeyLock lock, Transaction transaction, @Nullable PendingCommit commit) {
        removeIfRetired(lock.release(transaction, commit), lock);
    }

    void finishCommit(KeyLock lock, PendingCommit commit) {
        removeIfRetired(lock.finishCommit(commit), lock);
    }

    /** Makes every waiting request check its epoch. */
    void wakeAllWaiters() {
        synchronized (waits) {
            waits.values().forEach(wait -> wait.signal().complete(true));
        }
    }

    private @Nullable KeyLock tryAcquire(Request request) {
        while (true) {
            KeyLock created = new KeyLock(request.key());
            KeyLock lock = requireNonNullElse(locks.putIfAbsent(request.key(), created), created);
            switch (lock.tryAcquire(request.transaction(), request.mode().exclusive())) {
                case ACQUIRED -> {
                    request.transaction().addLock(lock);
                    return lock;
                }
                case ALREADY_HELD -> {
                    request.transaction().addDependency(lock);
                    return lock;
                }
                case CONFLICT -> {
                    return null;
                }
                case RETIRED -> removeIfRetired(true, lock);
            }
        }
    }

    private @Nullable KeyLock waitAndRetry(Request request, long remainingNanos, boolean hasWaited) {
        KeyLock contended = locks.computeIfAbsent(request.key(), KeyLock::new);
        boolean exclusive = request.mode().exclusive();
        Wait wait = new Wait(contended, exclusive, contended.addWaiter(request.transaction(), exclusive, hasWaited));
        try {
            awaitSignal(request, wait, remainingNanos);
            KeyLock lock = tryAcquire(request);
            if (lock != null && !exclusive) {
                lock.signalWaiters();
            }
            return lock;
        } finally {
            removeIfRetired(contended.removeWaiter(wait.signal()), contended);
        }
    }

    private void awaitSignal(Request request, Wait wait, long remainingNanos) {
        try {
            synchronized (waits) {
                waits.put(request.transaction(), wait);
                checkDeadlock(request.transaction());
            }
            request.transaction().checkEpoch();
            if (!request.control().awaitCompletion(wait.signal(), remainingNanos)) {
                throw createTimeoutError();
            }
        } finally {
            synchronized (waits) {
                waits.remove(request.transaction());
            }
        }
    }

    static SqlException createTimeoutError() {
        return new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT, "Lock wait timeout exceeded; try restarting transaction");
    }

    /** Only a new wait can close a cycle, because a transaction that acquires a lock is not waiting. */
    private void checkDeadlock(Transaction requester) {
        Set<Transaction> visited = new HashSet<>();
        Deque<Transaction> frontier = new ArrayDeque<>(List.of(requester));
        while (!frontier.isEmpty()) {
            Transaction waiter = frontier.pop();
            Wait wait = waits.get(waiter);
            if (wait != null) {
                wait.lock().listBlockers(waiter, wait.exclusive()).stream()
                        .filter(visited::add)
                        .forEach(frontier::push);
            }
            if (visited.contains(requester)) {
                throw new SqlException(
                        ErrorCode.DEADLOCK, "Deadlock found when trying to get lock; try restarting transaction");
            }
        }
    }

    private void removeIfRetired(boolean retired, KeyLock lock) {
        if (retired) {
            locks.remove(lock.key, lock);
        }
    }
}
