package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.ExecutionControl;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The locks of GET_LOCK on one node. They are reentrant and independent of transactions. Thread-safe. */
final class NamedLocks {
    private static final int MAX_LOCKS_PER_SESSION = 1024;

    private static final long RENEWAL_INTERVAL_SECONDS = 1;

    /** {@code epoch} is the one in which this node was the primary at the grant, or {@code NO_EPOCH}. */
    private record Holding(SqlSession owner, long epoch, long count, CompletableFuture<Boolean> released) {}

    private final Map<String, Holding> locks = new HashMap<>();
    private final Map<SqlSession, String> awaitedNames = new HashMap<>();
    /** The counts of each session that holds a lock. Only {@link #holdsLocks} reads it without the monitor. */
    private final Map<SqlSession, Map<String, Long>> countsBySession = new ConcurrentHashMap<>();

    private final LockGrantLog grants;
    private final Executor renewalExecutor;
    private boolean renewalScheduled;

    NamedLocks(LockGrantLog grants, Executor workers) {
        this.grants = grants;
        renewalExecutor = CompletableFuture.delayedExecutor(RENEWAL_INTERVAL_SECONDS, TimeUnit.SECONDS, workers);
    }

    /** Returns a future that completes once later primaries know that {@code session}, which holds the lock, got it. */
    CompletableFuture<@Nullable Void> recordGrant(String name, SqlSession session, long epoch) {
        return grants.recordGrant(name, session, epoch);
    }

    boolean acquireLock(String name, SqlSession session, ExecutionControl control, Duration timeout) {
        long startNanos = System.nanoTime();
        try {
            for (Holding blocker = tryAcquire(name, session, timeout);
                    blocker != null;
                    blocker = tryAcquire(name, session, timeout)) {
                if (!control.awaitCompletion(
                        blocker.released(), timeout.toNanos() - (System.nanoTime() - startNanos))) {
                    return false;
                }
            }
            return true;
        } finally {
            synchronized (this) {
                awaitedNames.remove(session);
            }
        }
    }

    /** Returns null if no session holds the lock, and otherwise whether {@code session} did. */
    synchronized @Nullable Boolean releaseLock(String name, SqlSession session) {
        Holding holding = locks.get(name);
        if (holding == null) {
            return null;
        }
        boolean owned = holding.owner().equals(session);
        if (owned) {
            setCount(name, session, holding.count() - 1);
        }
        return owned;
    }

    synchronized long releaseAll(SqlSession session) {
        Map<String, Long> counts = listLocks(session);
        counts.keySet().forEach(name -> setCount(name, session, 0));
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    synchronized @Nullable Long findOwner(String name) {
        Holding holding = locks.get(name);
        return holding == null ? null : holding.owner().options.connectionId();
    }

    /** Returns the number of acquisitions of each lock that {@code session} holds. */
    synchronized Map<String, Long> listLocks(SqlSession session) {
        return Map.copyOf(countsBySession.getOrDefault(session, Map.of()));
    }

    /** Takes no lock, because every relayed response calls it. */
    boolean holdsLocks(SqlSession session) {
        return countsBySession.containsKey(session);
    }

    /** Gives {@code session} exactly these locks, taking over those of an earlier attachment of the same session. */
    synchronized void restoreLocks(SqlSession session, Map<String, Long> counts) {
        for (String name : counts.keySet()) {
            Holding holding = locks.get(name);
            if (holding != null
                    && (holding.owner().options.connectionId() != session.options.connectionId()
                            || holding.owner().routerSessionId != session.routerSessionId)) {
                throw new SqlException(
                        ErrorCode.LOCK_NOWAIT,
                        "Cannot restore named lock '" + name + "': connection " + findOwner(name) + " holds it");
            }
            if (session.isRoutedForReads() || !grants.isLastGrantee(name, session)) {
                throw new SqlException(
                        ErrorCode.LOCK_NOWAIT,
                        "Cannot restore named lock '" + name + "': another connection may have held it since");
            }
        }
        releaseAll(session);
        counts.forEach((name, count) -> setCount(name, session, count));
    }

    /** Returns null if the lock was acquired, and otherwise the holding to wait for. */
    private synchronized @Nullable Holding tryAcquire(String name, SqlSession session, Duration timeout) {
        Holding holding = locks.get(name);
        if (holding != null && !holding.owner().equals(session)) {
            if (timeout.isPositive()) {
                checkDeadlock(session, holding);
                awaitedNames.put(session, name);
            }
            return holding;
        }
        if (holding == null && countsBySession.getOrDefault(session, Map.of()).size() >= MAX_LOCKS_PER_SESSION) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES, "A session can hold at most " + MAX_LOCKS_PER_SESSION + " named locks");
        }
        awaitedNames.remove(session);
        setCount(name, session, holding == null ? 1 : holding.count() + 1);
        return null;
    }

    private void checkDeadlock(SqlSession session, Holding requested) {
        Holding next = requested;
        for (int step = 0; next != null && step <= awaitedNames.size(); step++) {
            if (next.owner().equals(session)) {
                throw new SqlException(
                        ErrorCode.NAMED_LOCK_DEADLOCK,
                        "Deadlock found when trying to get user-level lock; try releasing locks and restarting lock acquisition.");
            }
            next = locks.get(awaitedNames.get(next.owner()));
        }
    }

    private void setCount(String name, SqlSession session, long count) {
        Holding previous = locks.remove(name);
        CompletableFuture<Boolean> released = previous == null ? new CompletableFuture<>() : previous.released();
        if (previous != null) {
            countsBySession.computeIfPresent(previous.owner(), (_, counts) -> {
                counts.remove(name);
                return counts.isEmpty() ? null : counts;
            });
        }
        if (count == 0) {
            released.complete(true);
        } else {
            countsBySession.computeIfAbsent(session, _ -> new HashMap<>()).put(name, count);
            long epoch = previous != null && previous.owner().equals(session)
                    ? previous.epoch()
                    : grants.commitService().getWritableEpoch();
            locks.put(name, new Holding(session, epoch, count, released));
            scheduleRenewal();
        }
    }

    private void scheduleRenewal() {
        if (!renewalScheduled && !locks.isEmpty()) {
            renewalScheduled = true;
            renewalExecutor.execute(this::renewAgingRecords);
        }
    }

    /** Reads the store without the monitor, which event loops take. */
    private void renewAgingRecords() {
        List<String> names;
        synchronized (this) {
            names = List.copyOf(locks.keySet());
        }
        try {
            names.stream().filter(grants::needsRenewal).forEach(this::renewRecord);
        } finally {
            synchronized (this) {
                renewalScheduled = false;
                scheduleRenewal();
            }
        }
    }

    /** The monitor orders the record before that of the next holder. The log refuses it if the epoch has ended. */
    private synchronized void renewRecord(String name) {
        Holding holding = locks.get(name);
        if (holding != null && holding.epoch() != CommitService.NO_EPOCH) {
            var _ = recordGrant(name, holding.owner(), holding.epoch());
        }
    }
}
