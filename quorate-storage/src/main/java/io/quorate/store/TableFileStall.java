package io.quorate.store;

import io.quorate.platform.Threads;
import io.quorate.store.payload.StoreException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;

/** An injected fault that stops flushes and compactions, as a stalled or slow disk would. Thread-safe. */
final class TableFileStall implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final int POLLS_PER_INTERMITTENT_PAUSE = 40;

    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("table-file-stall").daemon().factory());
    private final AtomicLong currentStallId = new AtomicLong();

    void startStall(Database database, Duration duration, boolean isIntermittent) {
        long stallId = currentStallId.incrementAndGet();
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        BooleanSupplier isActive = () -> currentStallId.get() == stallId && deadlineNanos - System.nanoTime() > 0;
        executor.execute(() -> {
            while (isActive.getAsBoolean() && database.tryRetain()) {
                try {
                    pauseBackgroundWork(
                            database, isActive, isIntermittent ? POLLS_PER_INTERMITTENT_PAUSE : Long.MAX_VALUE);
                } finally {
                    database.release();
                }
            }
        });
    }

    /** RocksDB schedules its queued jobs when a pause ends, and the next pause waits for them. */
    private static void pauseBackgroundWork(Database database, BooleanSupplier isActive, long maxPollCount) {
        try {
            database.getRocksDb().pauseBackgroundWork();
            for (long pollCount = 0; pollCount < maxPollCount && isActive.getAsBoolean(); pollCount++) {
                Threads.sleepUninterruptibly(POLL_INTERVAL);
            }
            database.getRocksDb().continueBackgroundWork();
        } catch (RocksDBException e) {
            throw new StoreException("cannot pause the background work of " + database, e);
        }
    }

    @Override
    public void close() {
        currentStallId.incrementAndGet();
        executor.close();
    }
}
