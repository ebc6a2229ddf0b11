package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The waits of all sessions for row, range and table locks, with deadlock detection. Thread-safe. */
final class WaitForGraph {

    private static final int MAX_DESCRIBED_BLOCKER_COUNT = 8;

    /**
     * @param state the start of the session's state in the process list
     * @param blockers returns the present holders on any thread, so the graph has no outdated edge
     * @param signal completes when the request should be tried again; no other wait may share it
     */
    record Wait(
            LockOwner waiter, String state, Supplier<List<LockOwner>> blockers, CompletableFuture<Boolean> signal) {}

    private final Map<LockOwner, Wait> waits = new HashMap<>();

    /** The waits that another request has ended to break a cycle, until their threads notice it. */
    private final Set<Wait> victims = new HashSet<>();

    /**
     * Blocks until the signal of {@code wait} completes. Throws error 1213 if the wait is the victim of a cycle, and 1205 after
     * {@code timeoutNanos}. {@code epochCheck} runs once {@link #wakeAllWaiters} can find the wait.
     */
    void awaitSignal(Wait wait, Runnable epochCheck, ExecutionControl control, long timeoutNanos) {
        control.requireWorker();
        addWait(wait);
        boolean isVictim;
        try {
            epochCheck.run();
            if (timeoutNanos <= 0 || !control.awaitCompletion(wait.signal(), timeoutNanos)) {
                throw new SqlException(
                        ErrorCode.LOCK_WAIT_TIMEOUT, "Lock wait timeout exceeded; try restarting transaction");
            }
        } finally {
            isVictim = removeWait(wait);
        }
        if (isVictim) {
            throw createDeadlockError(wait);
        }
    }

    /** Makes every waiting request check its epoch. */
    synchronized void wakeAllWaiters() {
        waits.values().forEach(wait -> wait.signal().complete(true));
    }

    synchronized @Nullable String describeWait(LockOwner waiter) {
        Wait wait = waits.get(waiter);
        if (wait == null || wait.signal().isDone()) {
            return null;
        }
        String blockerIds = wait.blockers().get().stream()
                .map(LockOwner::getConnectionId)
                .distinct()
                .sorted()
                .limit(MAX_DESCRIBED_BLOCKER_COUNT)
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        return blockerIds.isEmpty() ? null : wait.state() + "; blocked by " + blockerIds;
    }

    /** Only a new wait can close a cycle, because a session that acquires a lock is not waiting. */
    synchronized boolean closesCycle(Wait added) {
        return findCycleEnd(added) != null;
    }

    /** Returns a wait that {@code added} depends on and whose blocker is the waiter of {@code added}, or null. */
    private @Nullable Wait findCycleEnd(Wait added) {
        Set<LockOwner> visited = new HashSet<>();
        Deque<Wait> frontier = new ArrayDeque<>(List.of(added));
        while (!frontier.isEmpty()) {
            Wait current = frontier.pop();
            for (LockOwner blocker : current.blockers().get()) {
                if (blocker.equals(added.waiter())) {
                    return current;
                }
                Wait wait = waits.get(blocker);
                if (wait != null && visited.add(blocker)) {
                    frontier.push(wait);
                }
            }
        }
        return null;
    }

    /** The request that closes a cycle is its victim, unless its statement has lost so often that it might never end. */
    private synchronized void addWait(Wait wait) {
        for (Wait other = findCycleEnd(wait); other != null; other = findCycleEnd(wait)) {
            if (!wait.waiter().hasPriorityOver(other.waiter()) || other.signal().isDone()) {
                throw createDeadlockError(wait);
            }
            waits.remove(other.waiter());
            victims.add(other);
            other.signal().complete(true);
        }
        waits.put(wait.waiter(), wait);
    }

    /** Returns whether the wait has become a victim. */
    private synchronized boolean removeWait(Wait wait) {
        waits.remove(wait.waiter());
        return !victims.isEmpty() && victims.remove(wait);
    }

    private static DeadlockException createDeadlockError(Wait victim) {
        victim.waiter().recordDeadlock();
        return new DeadlockException();
    }
}
