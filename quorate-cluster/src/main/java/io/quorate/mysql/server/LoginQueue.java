package io.quorate.mysql.server;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Limits the logins that one event loop has in progress. Thousands that advance together all end last, so after a failover
 * no client could write until every client could (journal/failover-tail.md). Confined to that loop.
 */
final class LoginQueue {
    static final int MAX_RUNNING_COUNT = 16;

    /** A greeting counts for at most this long, so silent clients leave a loop 800 logins a second. */
    static final Duration SLOT_TIMEOUT = Duration.ofMillis(20);

    /**
     * A TLS handshake counts for at most this long. It costs the client several times as much as the node, and further
     * greetings would delay the requests of that client's open connections behind its handshakes.
     */
    static final Duration TLS_SLOT_TIMEOUT = Duration.ofMillis(100);

    /** The connection phase of one client. */
    interface Entry {
        void sendGreeting();
    }

    private final ScheduledExecutorService eventLoop;
    private final SequencedSet<Entry> waitingEntries = new LinkedHashSet<>();
    private final Map<Entry, Future<?>> timeoutsByRunningEntry = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(0);
    private boolean wasOldestTaken;

    LoginQueue(ScheduledExecutorService eventLoop) {
        this.eventLoop = eventLoop;
    }

    void addEntry(Entry entry) {
        waitingEntries.add(entry);
        startLogins();
    }

    /** Counts the login from now on, also beyond the limit and after the timeout of its greeting. */
    void recordTlsStart(Entry entry) {
        waitingEntries.remove(entry);
        occupySlot(entry, TLS_SLOT_TIMEOUT);
    }

    /** Call it when the login has succeeded or its connection has closed. Ignores an entry that is not in the queue. */
    void removeEntry(Entry entry) {
        waitingEntries.remove(entry);
        Future<?> timeout = timeoutsByRunningEntry.remove(entry);
        if (timeout != null) {
            timeout.cancel(false);
            startLogins();
        }
    }

    private void startLogins() {
        while (timeoutsByRunningEntry.size() < MAX_RUNNING_COUNT && !waitingEntries.isEmpty()) {
            Entry entry = takeNextEntry();
            occupySlot(entry, SLOT_TIMEOUT);
            entry.sendGreeting();
        }
    }

    /**
     * Alternates between the oldest entry, which bounds every wait, and a random one. In the order of arrival, a client
     * would get no connection until the whole pool of an earlier one had logged in.
     */
    private Entry takeNextEntry() {
        int index = wasOldestTaken ? random.nextInt(waitingEntries.size()) : 0;
        wasOldestTaken = !wasOldestTaken;
        Entry entry = waitingEntries.stream().skip(index).findFirst().orElseThrow();
        waitingEntries.remove(entry);
        return entry;
    }

    private void occupySlot(Entry entry, Duration timeout) {
        Future<?> previousTimeout = timeoutsByRunningEntry.put(
                entry, eventLoop.schedule(() -> removeEntry(entry), timeout.toNanos(), TimeUnit.NANOSECONDS));
        if (previousTimeout != null) {
            previousTimeout.cancel(false);
        }
    }
}
