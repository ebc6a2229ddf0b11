package io.quorate.log;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The thread that executes changes of the {@link LogFiles}. One fsync serves every request that has queued up. */
final class LogWriter implements AutoCloseable {
    /** One change of the log files. */
    interface Change {
        void execute() throws IOException;
    }

    /** Changes, and the action that follows their fsync. Of requests that share an fsync, only the last action runs. */
    record Request(List<Change> changes, Runnable completion) {}

    private final LogFiles files;
    private final Consumer<Exception> failureHandler;
    private final LongConsumer latencyRecorder;
    /** Bounded by the protocol's send window on a replica, and by {@link DurableLog#isBacklogFull} on a primary. */
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    private final Thread thread;
    private volatile boolean closed;
    private volatile long syncStartNanos;
    private volatile boolean isSyncing;

    /** Passes the nanoseconds that each write with its fsync took to {@code latencyRecorder}. */
    LogWriter(LogFiles files, Consumer<Exception> failureHandler, LongConsumer latencyRecorder) {
        this.files = files;
        this.failureHandler = failureHandler;
        this.latencyRecorder = latencyRecorder;
        thread = Thread.ofPlatform().name("log-writer").daemon().unstarted(this::runLoop);
        thread.start();
    }

    void submitRequest(Request request) {
        requests.add(request);
        LockSupport.unpark(thread);
    }

    /** Returns the age of the running write with its fsync, or 0. Thread-safe. */
    long measureSyncAgeNanos() {
        return isSyncing ? Math.max(0, System.nanoTime() - syncStartNanos) : 0;
    }

    private void runLoop() {
        try {
            while (!closed) {
                if (requests.isEmpty()) {
                    LockSupport.park(this);
                } else {
                    executeRequests(requests.size());
                }
            }
        } catch (IOException | RuntimeException e) {
            // The kernel may have dropped the unwritten data, so a repeated fsync could succeed without writing it.
            if (!closed) {
                failureHandler.accept(e);
            }
        }
    }

    private void executeRequests(int requestCount) throws IOException {
        long startNanos = System.nanoTime();
        syncStartNanos = startNanos;
        isSyncing = true;
        for (int remaining = requestCount; remaining > 0; remaining--) {
            Request request = requests.remove();
            for (Change change : request.changes()) {
                change.execute();
            }
            if (remaining == 1) {
                files.syncChanges();
                isSyncing = false;
                io.quorate.base.Probe.record(7, startNanos);
                latencyRecorder.accept(System.nanoTime() - startNanos);
                request.completion().run();
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        files.getSpaceWaiter().cancelWaits();
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
