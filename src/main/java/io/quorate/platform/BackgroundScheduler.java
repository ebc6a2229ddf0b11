package io.quorate.platform;

import static io.quorate.platform.SchedulingClass.CURRENT_THREAD;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the background threads of this process out of the way of requests (journal/background-scheduling.md).
 *
 * <p>Requests depend on flushes, compactions and the compiler in the end. At a low priority those would starve on a
 * saturated machine, so they have it only while there is spare processor time. A process has at most one instance,
 * which one thread uses.
 */
public final class BackgroundScheduler {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundScheduler.class);
    private static final String WORKER_NAME = "backfill";

    // Linux keeps the first 15 characters of a thread's name.
    private static final Set<String> BATCH_THREAD_NAMES = Set.of(WORKER_NAME, "warm-up");
    private static final Set<String> ADAPTIVE_THREAD_NAMES = Set.of("rocksdb:low", "rocksdb:high", "C2 CompilerThre");
    private static final Set<String> BULK_THREAD_NAMES =
            Set.of("apply", "apply-writer", "store-maintenan", "log-reader", "C1 CompilerThre");

    private static final double MIN_SPARE_SHARE = 0.12;
    private static final int MIN_SPARE_INTERVAL_COUNT = 3;

    /** A new thread has the name of its creator at first, so it is classified more than once. */
    private static final int CLASSIFICATION_COUNT = 2;

    private static volatile boolean hasSpareTime;

    private final boolean hasOperatorPriority = SchedulingClass.readNiceValue() != 0;
    private final boolean canRestorePriority = probePermission();
    private Map<Path, Integer> classificationCounts = Map.of();
    private SpareTime lastSpareTime = new SpareTime(0, 0);
    private int spareIntervalCount;

    /** Returns an unstarted daemon thread for bulk work, which should call {@link #yieldToRequests} often. */
    public static Thread createWorker(Runnable body) {
        return Thread.ofPlatform().name(WORKER_NAME).daemon().unstarted(() -> {
            SchedulingClass.BATCH.applyTo(CURRENT_THREAD);
            body.run();
        });
    }

    /** Returns whether the machine has had spare processor time recently. Always false without an instance. */
    public static boolean hasSpareTime() {
        return hasSpareTime;
    }

    /** Lets a waiting thread run before the next tick. On a saturated machine a yield would starve the caller. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    public static void yieldToRequests() {
        if (hasSpareTime) {
            Thread.yield();
        }
    }

    /** Must be called every {@link #ADJUSTMENT_INTERVAL}. Does nothing in a process that was started with a nice value. */
    public void adjustThreads() {
        if (hasOperatorPriority) {
            return;
        }

        try {
            boolean isSpare = measureSpareTime();
            if (hasSpareTime != isSpare) {
                hasSpareTime = isSpare;

                classificationCounts = Map.of();
            }
            classifyNewThreads();
        } catch (IOException e) {
            LOG.debug("cannot adjust the scheduling classes; a thread may have ended", e);
        }
    }

    /** Lowering a nice value again needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. */
    private static boolean probePermission() {
        return CompletableFuture.supplyAsync(
                        () -> SchedulingClass.BATCH.applyTo(CURRENT_THREAD)
                                && SchedulingClass.NORMAL.applyTo(CURRENT_THREAD),
                        probe -> Thread.ofPlatform().start(probe))
                .join();
    }

    private boolean measureSpareTime() throws IOException {
        SpareTime spareTime = SpareTime.readCurrent();
        spareIntervalCount = spareTime.computeShareSince(lastSpareTime) < MIN_SPARE_SHARE
                ? 0
                : Math.min(spareIntervalCount + 1, MIN_SPARE_INTERVAL_COUNT);
        lastSpareTime = spareTime;
        return spareIntervalCount == MIN_SPARE_INTERVAL_COUNT;
    }

    private void classifyNewThreads() throws IOException {
        Map<Path, Integer> counts = new HashMap<>();
        for (Path thread : Directories.listChildren(Path.of("/proc/self/task"))) {
            int count = classificationCounts.getOrDefault(thread, 0);
            if (count < CLASSIFICATION_COUNT) {
                classifyThread(thread);
                count++;
            }
            counts.put(thread, count);
        }
        classificationCounts = counts;
    }

    /** Also resets the other threads, because a thread inherits the class of its creator. */
    private void classifyThread(Path thread) throws IOException {
        selectClass(Files.readString(thread.resolve("comm")).strip())
                .applyTo(Long.parseLong(thread.toFile().getName()));
    }

    private SchedulingClass selectClass(String threadName) {
        if (BATCH_THREAD_NAMES.contains(threadName)) {
            return SchedulingClass.BATCH;
        }
        if (ADAPTIVE_THREAD_NAMES.contains(threadName)) {
            return hasSpareTime && canRestorePriority ? SchedulingClass.BATCH : SchedulingClass.BULK;
        }
        return BULK_THREAD_NAMES.contains(threadName) ? SchedulingClass.BULK : SchedulingClass.NORMAL;
    }
}
