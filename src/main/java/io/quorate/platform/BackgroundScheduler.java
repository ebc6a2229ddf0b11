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
 * <p>Linux treats a processor that runs only threads of the idle class as free, so they delay no wake-up. They would
 * starve on a saturated machine, possibly while other threads wait for them, so they are in that class only while
 * there is spare processor time. A process has at most one instance, which one thread uses.
 */
public final class BackgroundScheduler {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundScheduler.class);
    private static final String WORKER_NAME = "backfill";

    /** The classes of the background threads on a saturated machine, by the first 15 characters of their names. */
    private static final Map<String, SchedulingClass> SATURATED_CLASSES = Map.of(
            WORKER_NAME,
            SchedulingClass.BATCH,
            "rocksdb:low",
            SchedulingClass.BULK,
            "warm-up",
            SchedulingClass.BATCH,
            "rocksdb:high",
            SchedulingClass.BULK);

    private static final Set<String> BULK_THREAD_NAMES =
            Set.of("apply", "apply-writer", "store-maintenan", "log-reader", "C1 CompilerThre");

    /** In the idle class the compiler would leave a restarted node or a new primary in slow code for seconds. */
    private static final String OPTIMIZING_COMPILER_NAME = "C2 CompilerThre";

    private static final double MIN_SPARE_SHARE = 0.12;
    private static final int SPARE_INTERVALS_BEFORE_IDLE_CLASS = 3;

    /** A new thread has the name of its creator at first, so it is classified more than once. */
    private static final int CLASSIFICATION_COUNT = 2;

    private static volatile boolean usesIdleClass;

    private final boolean hasOperatorPriority = SchedulingClass.readNiceValue() != 0;
    private final boolean canLeaveIdleClass = probePermission();
    private Map<Path, Integer> classificationCounts = Map.of();
    private SpareTime lastSpareTime = new SpareTime(0, 0);
    private int spareIntervalCount;

    /** Returns an unstarted daemon thread for bulk work, which should call {@link #yieldIfIdleClass} often. */
    public static Thread createWorker(Runnable body) {
        return Thread.ofPlatform().name(WORKER_NAME).daemon().unstarted(() -> {
            (usesIdleClass ? SchedulingClass.IDLE : SchedulingClass.BATCH).applyTo(CURRENT_THREAD);
            body.run();
        });
    }

    /** Returns whether the background threads currently get spare processor time only. */
    public static boolean usesIdleClass() {
        return usesIdleClass;
    }

    /** Linux sometimes runs a thread of the idle class ahead of a waiting one, and then until the next tick. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    public static void yieldIfIdleClass() {
        if (usesIdleClass) {
            Thread.yield();
        }
    }

    /**
     * Must be called every {@link #ADJUSTMENT_INTERVAL}. Does nothing in a process that was started with a nice value.
     */
    public void adjustThreads() {
        if (hasOperatorPriority) {
            return;
        }

        try {
            boolean hasSpareTime = canLeaveIdleClass && measureSpareTime();
            if (usesIdleClass != hasSpareTime) {
                usesIdleClass = hasSpareTime;

                classificationCounts = Map.of();
            }
            classifyNewThreads();
        } catch (IOException e) {
            LOG.debug("cannot adjust the scheduling classes; a thread may have ended", e);
        }
    }

    /** Leaving the idle class needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. */
    private static boolean probePermission() {
        return CompletableFuture.supplyAsync(
                        () -> SchedulingClass.IDLE.applyTo(CURRENT_THREAD)
                                && SchedulingClass.NORMAL.applyTo(CURRENT_THREAD),
                        probe -> Thread.ofPlatform().start(probe))
                .join();
    }

    private boolean measureSpareTime() throws IOException {
        SpareTime spareTime = SpareTime.readCurrent();
        spareIntervalCount = spareTime.computeShareSince(lastSpareTime) < MIN_SPARE_SHARE
                ? 0
                : Math.min(spareIntervalCount + 1, SPARE_INTERVALS_BEFORE_IDLE_CLASS);
        lastSpareTime = spareTime;
        return spareIntervalCount == SPARE_INTERVALS_BEFORE_IDLE_CLASS;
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
    private static void classifyThread(Path thread) throws IOException {
        selectClass(Files.readString(thread.resolve("comm")).strip())
                .applyTo(Long.parseLong(thread.toFile().getName()));
    }

    private static SchedulingClass selectClass(String threadName) {
        if (threadName.equals(OPTIMIZING_COMPILER_NAME)) {
            return usesIdleClass ? SchedulingClass.BATCH : SchedulingClass.BULK;
        }
        SchedulingClass saturatedClass = SATURATED_CLASSES.get(threadName);
        if (saturatedClass == null) {
            return BULK_THREAD_NAMES.contains(threadName) ? SchedulingClass.BULK : SchedulingClass.NORMAL;
        }
        return usesIdleClass ? SchedulingClass.IDLE : saturatedClass;
    }
}
