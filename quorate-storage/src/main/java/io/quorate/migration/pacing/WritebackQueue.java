package io.quorate.migration.pacing;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Writes the files of all builds to the disk, one small range at a time. An fsync of the log thus
 * waits for at most one range, however many workers run (journal/background-scheduling.md). Thread-safe.
 */
final class WritebackQueue {
    static final int MIN_RANGE_BYTES = 128 << 10;
    private static final int MAX_RANGE_BYTES = 1 << 20;

    /** Also bounds the dirty pages that a journal commit of the file system can wait for. */
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    private static final Semaphore FREE_BYTES = new Semaphore(MAX_QUEUED_BYTES);
    private static final ExecutorService EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("writeback").daemon().factory());

    private WritebackQueue() {}

    /** Larger ranges raise both the throughput and the delay of an fsync, so they grow with the pacer's budget. */
    static int computeRangeBytes(double budgetSurplus) {
        return MIN_RANGE_BYTES * (1 + (int) (budgetSurplus * (MAX_RANGE_BYTES / MIN_RANGE_BYTES - 1)));
    }

    /** Blocks while the queue is full. Ranges complete in the order of submission. */
    static CompletableFuture<?> submitRange(int length, Runnable rangeWriter) {
        FREE_BYTES.acquireUninterruptibly(length);
        return CompletableFuture.runAsync(rangeWriter, EXECUTOR).whenComplete((_, _) -> FREE_BYTES.release(length));
    }
}
