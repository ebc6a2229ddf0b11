package io.quorate.mysql.server;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Limits the logins that one event loop has in progress. Thousands that advance together all end last, so after a failover
 * no client could write until every client could (journal/failover-tail.md). Confined to that loop.
 */
final class LoginQueue {
    static final int MAX_RUNNING_COUNT = 16;

    /** A login counts for at most this long, so distant or silent clients leave a loop 800 logins a second. */
    static final Duration SLOT_TIMEOUT = Duration.ofMillis(20);

    /** The connection phase of one client. */
    interface Entry {
        void sendGreeting();
    }

    private final ScheduledExecutorService eventLoop;
    private final SequencedSet<Entry> waitingEntries = new LinkedHashSet<>();
    private final Map<Entry, Future<?>> timeoutsByRunningEntry = new HashMap<>();

    LoginQueue(ScheduledExecutorService eventLoop) {
        this.eventLoop = eventLoop;
    }

    void addEntry(Entry entry) {
        waitingEntries.add(entry);
        startLogins();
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
            Entry entry = waitingEntries.removeFirst();
            timeoutsByRunningEntry.put(
                    entry, eventLoop.schedule(() -> removeEntry(entry), SLOT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
            entry.sendGreeting();
        }
    }
}
