package io.quorate.store;

import io.quorate.store.payload.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, drops and merges keyspaces on background threads, so that apply does not wait for those file operations. */
final class KeyspaceMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyspaceMaintenance.class);
    private static final int SPARE_KEYSPACE_COUNT = 8;
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(2);
    // Keeps the file operations away from the writes that were held during the DDL entry.
    private static final Duration DELAY = Duration.ofMillis(250);
    // Lets a series of large batches share one flush.
    private static final Duration REDO_FILE_DELAY = Duration.ofSeconds(3);

    private record PendingDrop(Database database, List<Keyspace> keyspaces, long dueNanos) {}

    private final Queue<PendingDrop> pendingDrops = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedDropCount = new AtomicInteger();
    private volatile @Nullable Long lastDropNanos;
    private volatile long spareBytes = Long.MAX_VALUE;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("store-maintenance").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** A merge takes seconds, which a drop must not wait for. The thread starts with the first one. */
    private final ExecutorService mergeExecutor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("store-merge").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    KeyspaceMaintenance() {
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    void scheduleSpareCreation(Generation generation) {
        scheduleTask(generation.database(), DELAY, () -> generation.createSpareKeyspaces(SPARE_KEYSPACE_COUNT));
    }

    /** Uses its own thread and a timeout, because a stalled disk must not hold a statement through a step-down. */
    void waitForSpareCreation(Generation generation, int count) {
        CompletableFuture.runAsync(
                        () -> runTask(generation.database(), () -> generation.createSpareKeyspaces(count)),
                        Thread.ofPlatform().name("store-keyspaces").daemon()::start)
                .completeOnTimeout(null, CREATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** A drop is durable at once, so it follows a flush of the batch that made {@code keyspaces} unused. */
    void scheduleDrop(Database database, List<Keyspace> keyspaces) {
        unfinishedDropCount.incrementAndGet();
        pendingDrops.add(new PendingDrop(database, keyspaces, System.nanoTime() + DELAY.toNanos()));
        var _ = executor.schedule(this::dropDueKeyspaces, DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }

    void scheduleDeletion(SpilledBatch.WrittenFile file) {
        scheduleTask(file.database(), REDO_FILE_DELAY, file::flushAndDelete);
    }

    /** The cost of a drop grows with the number of keyspaces, so a backlog would never shrink one drop at a time. */
    private void dropDueKeyspaces() {
        Map<Database, List<Keyspace>> dueKeyspaces = new HashMap<>();
        int dropCount = 0;
        for (PendingDrop drop = pendingDrops.peek();
                drop != null && System.nanoTime() - drop.dueNanos() >= 0;
                drop = pendingDrops.peek()) {
            pendingDrops.remove();
            dropCount++;
            dueKeyspaces
                    .computeIfAbsent(drop.database(), _ -> new ArrayList<>())
                    .addAll(drop.keyspaces());
        }
        dueKeyspaces.forEach((database, keyspaces) -> runTask(database, () -> {
            try {
                database.getSpaceReserve().runWrite(() -> {
                    database.flush();
                    database.getKeyspaces().dropKeyspaces(keyspaces, this::executeDeletion);
                });
            } catch (StoreException e) {
                if (e.getCause() == null || !DiskSpaceRetry.isDiskFull(e.getCause())) {
                    throw e;
                }
                scheduleDrop(database, keyspaces);
            }
        }));
        lastDropNanos = System.nanoTime();
        unfinishedDropCount.addAndGet(-dropCount);
    }

    boolean hasRecentDrop(Duration duration) {
        if (unfinishedDropCount.get() > 0) {
            return true;
        }
        Long dropNanos = lastDropNanos;
        return dropNanos != null && System.nanoTime() - dropNanos < duration.toNanos();
    }

    /** Runs {@code deletion} before {@link #close} returns or, after that, on the calling thread. */
    void executeDeletion(Runnable deletion) {
        var _ = CompletableFuture.runAsync(deletion, executor.isShutdown() ? Runnable::run : executor)
                .exceptionally(failure -> {
                    LOG.warn("cannot delete obsolete files; a compaction or the next start deletes them", failure);
                    return null;
                });
    }

    void scheduleTask(ReferenceCounted resource, Duration delay, Runnable task) {
        var _ = executor.schedule(() -> runTask(resource, task), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** See {@link Store#setSpareBytes}. */
    long getSpareBytes() {
        return spareBytes;
    }

    void setSpareBytes(long byteCount) {
        spareBytes = byteCount;
    }

    /** Runs {@code merge} with a reference to {@code keyspace}, unless that has been released. */
    void scheduleMerge(Keyspace keyspace, Runnable merge) {
        mergeExecutor.execute(() -> runTask(keyspace, merge));
    }

    private static void runTask(ReferenceCounted resource, Runnable task) {
        if (!resource.tryRetain()) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.warn("keyspace maintenance failed; the next start removes unused keyspaces", e);
        } finally {
            resource.release();
        }
    }

    @Override
    public void close() {
        mergeExecutor.close();
        executor.close();
    }
}
