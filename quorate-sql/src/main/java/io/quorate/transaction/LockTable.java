package io.quorate.transaction;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.syntax.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key locks of one epoch. Thread-safe.
 *
 * <p>A released lock goes to whichever request comes first, not to the longest waiter. Handing it to a sleeping thread
 * would make every later writer of a hot row leave its event loop too. Only a request that has waited for
 * {@link KeyLock#MAX_OVERTAKEN_NANOS} is handed the lock.
 */
final class LockTable {
    /** An autocommit statement holds a lock for a few microseconds, which is less than a move to a worker costs. */
    static final long MAX_SPIN_NANOS = 30_000;

    static final String WAIT_STATE = "Waiting for row lock";

    /** One acquisition. */
    record Request(
            Transaction transaction,
            KeyLock.Key key,
            LockMode mode,
            Statement.LockWait lockWait,
            ExecutionControl control,
            Duration timeout) {}

    private final Map<KeyLock.Key, KeyLock> locks = new ConcurrentHashMap<>(1 << 12);

    final PriorityRequests priorityRequests = new PriorityRequests();

    /** Returns whether a request with a conflict waits, as opposed to skipping its key. Throws under NOWAIT. */
    static boolean mayWait(Statement.LockWait lockWait) {
        if (lockWait == Statement.LockWait.NOWAIT) {
            throw new SqlException(
                    ErrorCode.LOCK_NOWAIT,
                    "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.");
        }
        return lockWait == Statement.LockWait.WAIT;
    }

    /** Returns the acquired lock, or null if the request skips locked keys. */
    @Nullable
    KeyLock acquireLock(Request request) {
        KeyLock lock = tryAcquire(request);
        if (lock != null || !mayWait(request.lockWait())) {
            return lock;
        }
        request.transaction().getLocks().recordConflict();
        long startNanos = System.nanoTime();
        while (lock == null && System.nanoTime() - startNanos < MAX_SPIN_NANOS) {
            Thread.onSpinWait();
            lock = tryAcquire(request);
        }
        return lock != null ? lock : awaitLock(request, startNanos);
    }

    private KeyLock awaitLock(Request request, long startNanos) {
        long deadlineNanos = startNanos + request.timeout().toNanos();
        request.control().requireWorker();
        Transaction transaction = request.transaction();
        PriorityRequests.Request priority = null;
        try {
            KeyLock lock = null;
            for (boolean hasWaited = false; lock == null; hasWaited = true) {
                KeyLock contended = locks.computeIfAbsent(request.key(), KeyLock::new);
                Supplier<List<Transaction>> blockers = () -> contended.listBlockers(transaction, request.mode());
                if (hasWaited && priority == null && contended.isShared()) {
                    priority = priorityRequests.addRequest(transaction, List.of(request.key()), blockers);
                }
                CompletableFuture<Boolean> signal =
                        contended.addWaiter(transaction, request.mode(), hasWaited, startNanos);
                try {
                    transaction.awaitSignal(
                            transaction.createWait(WAIT_STATE, blockers, signal),
                            request.control(),
                            deadlineNanos - System.nanoTime());
                    lock = tryAcquire(request);
                } finally {
                    removeIfRetired(contended.removeWaiter(signal), contended);
                }
            }
            return lock;
        } finally {
            if (priority != null) {
                priority.close();
            }
        }
    }

    @Nullable
    KeyLock findLock(KeyLock.Key key) {
        return locks.get(key);
    }

    void releaseLock(KeyLock lock, Transaction transaction, @Nullable PendingCommit commit) {
        removeIfRetired(lock.release(transaction, commit), lock);
    }

    void finishCommit(KeyLock lock, PendingCommit commit) {
        removeIfRetired(lock.finishCommit(commit), lock);
    }

    void unpinLock(KeyLock lock) {
        removeIfRetired(lock.unpin(), lock);
    }

    private @Nullable KeyLock tryAcquire(Request request) {
        while (true) {
            KeyLock created = new KeyLock(request.key());
            KeyLock lock = requireNonNullElse(locks.putIfAbsent(request.key(), created), created);
            switch (lock.tryAcquire(request.transaction(), request.mode())) {
                case ACQUIRED -> {
                    request.transaction().getLocks().addLock(lock);
                    return lock;
                }
                case ALREADY_HELD -> {
                    request.transaction().getLocks().addDependency(lock.getPendingCommit());
                    return lock;
                }
                case UPGRADED -> {
                    request.transaction().getLocks().recordUpgrade(lock);
                    return lock;
                }

                case CONFLICT -> {
                    return null;
                }
                case RETIRED -> removeIfRetired(true, lock);
            }
        }
    }

    private void removeIfRetired(boolean retired, KeyLock lock) {
        if (retired) {
            locks.remove(lock.key, lock);
        }
    }
}
