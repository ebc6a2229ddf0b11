package io.quorate.workload.client;

import io.quorate.base.OperationException;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the primary by polling {@code @@read_only} on every node, which also works on MySQL. A frozen or isolated
 * primary keeps its last answer, so the node that most recently became writable wins. Thread-safe.
 */
public final class PrimaryLocator implements AutoCloseable {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PRIMARY_TIMEOUT = Duration.ofMinutes(2);
    private static final int SEARCH_SPEEDUP = 5;

    private final Tasks tasks = new Tasks();
    private final Queue<Thread> pollingThreads = new ConcurrentLinkedQueue<>();
    private final Duration pollInterval;
    private final Consumer<SqlEndpoint> primaryListener;
    private final LinkedHashSet<SqlEndpoint> writableNodes = new LinkedHashSet<>();
    private volatile @Nullable SqlEndpoint primary;
    private volatile String lastFailure = "none";

    /** @param primaryListener called with each new primary */
    public PrimaryLocator(List<SqlEndpoint> nodes, Duration pollInterval, Consumer<SqlEndpoint> primaryListener) {
        this.pollInterval = pollInterval;
        this.primaryListener = primaryListener;
        nodes.forEach(node -> tasks.start("role-" + node, () -> pollRole(node)));
    }

    /** Waits until one of {@code nodes} is the primary and returns it. */
    public static SqlEndpoint findPrimary(List<SqlEndpoint> nodes) {
        try (PrimaryLocator locator = new PrimaryLocator(nodes, Duration.ofMillis(100), _ -> {})) {
            return locator.waitForPrimary();
        }
    }

    public @Nullable SqlEndpoint getPrimary() {
        return primary;
    }

    public SqlEndpoint waitForPrimary() {
        SqlEndpoint current = primary;
        return current != null ? current : waitForPromotion();
    }

    /** Polls every node now instead of at the end of its interval. Call it when the primary has failed a request. */
    public void requestPoll() {
        pollingThreads.forEach(LockSupport::unpark);
    }

    @Override
    public void close() {
        tasks.close();
    }

    private synchronized SqlEndpoint waitForPromotion() {
        long deadlineNanos = Timing.getNanos() + PRIMARY_TIMEOUT.toNanos();
        try {
            while (writableNodes.isEmpty()) {
                long remainingNanos = deadlineNanos - Timing.getNanos();
                if (remainingNanos <= 0) {
                    throw OperationException.ofFailure("no node reported read_only=0 within %d s; last failure: %s"
                            .formatted(PRIMARY_TIMEOUT.toSeconds(), lastFailure));
                }
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            }
        } catch (InterruptedException e) {
            throw Tasks.propagateInterrupt();
        }
        return writableNodes.getLast();
    }

    private void pollRole(SqlEndpoint node) {
        pollingThreads.add(Thread.currentThread());
        try (SqlSession session = new SqlSession(RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                try {
                    setWritable(node, session.execute(node, () -> session.queryLong("SELECT @@read_only")) == 0);
                    LockSupport.parkNanos(pollInterval.toNanos() / (primary == null ? SEARCH_SPEEDUP : 1));
                } catch (SQLException e) {
                    lastFailure = node + ": " + e.getMessage();
                    setWritable(node, false);
                    Timing.sleep(pollInterval.multipliedBy(SEARCH_SPEEDUP));
                }
            }
        }
    }

    private synchronized void setWritable(SqlEndpoint node, boolean writable) {
        boolean changed = writable ? writableNodes.add(node) : writableNodes.remove(node);
        if (!changed) {
            return;
        }
        SqlEndpoint latest = writableNodes.isEmpty() ? null : writableNodes.getLast();
        primary = latest;
        if (latest == null) {
            requestPoll();
        } else {
            notifyAll();
            primaryListener.accept(latest);
        }
    }
}
