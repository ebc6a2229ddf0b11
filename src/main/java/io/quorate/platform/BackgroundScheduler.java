package io.quorate.platform;

import static io.quorate.platform.SchedulingClass.CURRENT_THREAD;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the background threads of this process out of the way of requests (journal/background-scheduling.md).
 *
 * <p>Requests eventually wait for flushes, compactions and the compiler, so those threads have a low priority only
 * while there is spare processor time. No Java thread is in the idle class, because it would delay safepoints. A
 * process has at most one instance, which one thread uses.
 */
public final class BackgroundScheduler {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundScheduler.class);
    private static final String WORKER_NAME = "backfill";
    private static final String KEY_SCANNER_NAME = "key-scanner";
    private static final String HANDSHAKE_NAME = "handshake";
    private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
    private static final Pattern HEARTBEAT_THREAD_NAMES = Pattern.compile("replication|VM Thread|GC Thread");
    private static final double MIN_SPARE_SHARE = 0.12;
    private static final int MIN_SPARE_INTERVAL_COUNT = 3;

    /** A new thread has the name of its creator at first, so it is classified more than once. */
    private static final int CLASSIFICATION_COUNT = 2;

    private static volatile boolean hasSpareTime;

    /** False in a process without an instance, such as a node of the small profile. */
    private static volatile boolean isAdjusting;

    private final boolean hasOperatorPriority = SchedulingClass.readNiceValue() != 0;
    private final boolean canRaisePriority = probePermission();
    private Map<Path, Integer> classificationCounts = Map.of();
    private SpareTime lastSpareTime = new SpareTime(0, 0);
    private int spareIntervalCount;

    /** Returns an unstarted daemon thread for bulk work, which should call {@link #yieldProcessor} often. */
    public static Thread createWorker(Runnable body) {
        return Thread.ofPlatform().name(WORKER_NAME).daemon().unstarted(() -> {
            (isAdjusting ? SchedulingClass.BATCH : SchedulingClass.REDUCED).applyTo(CURRENT_THREAD);
            body.run();
        });
    }

    /**
     * Like {@link #createWorker}, but the thread keeps the normal priority in a process without an instance. Such
     * processes share crowded hosts, where a thread at nice 10 delays safepoints (journal/small-profile.md).
     */
    public static Thread createKeyScanner(Runnable body) {
        return Thread.ofPlatform().name(KEY_SCANNER_NAME).daemon().unstarted(body);
    }

    /** Returns an unstarted daemon thread on which a client opens connections. */
    public static Thread createHandshakeThread(Runnable body) {
        return Thread.ofPlatform().name(HANDSHAKE_NAME).daemon().unstarted(() -> {
            if (isAdjusting) {
                SchedulingClass.BULK.applyTo(CURRENT_THREAD);
            }
            body.run();
        });
    }

    /**
     * For a process without an instance: lets the threads that heartbeats wait for preempt the others of a crowded host
     * (journal/small-profile.md). Does nothing if the process was started with a nice value.
     */
    public static void shortenHeartbeatTimeSlices() {
        if (SchedulingClass.readNiceValue() != 0) {
            return;
        }
        try {
            for (Path thread : Directories.listChildren(THREAD_DIRECTORY)) {
                shortenTimeSlice(thread);
            }
        } catch (IOException e) {
            LOG.debug("cannot list the threads", e);
        }
    }

    private static void shortenTimeSlice(Path thread) {
        try {
            if (HEARTBEAT_THREAD_NAMES.matcher(readThreadName(thread)).lookingAt()) {
                SchedulingClass.NORMAL.applyTo(parseThreadId(thread));
            }
        } catch (IOException e) {
            LOG.debug("thread {} has ended", thread, e);
        }
    }

    private static String readThreadName(Path thread) throws IOException {
        return Files.readString(thread.resolve("comm")).strip();
    }

    private static long parseThreadId(Path thread) {
        return Long.parseLong(thread.toFile().getName());
    }

    /** For a worker process, which has no instance and always yields. */
    public static void assumeSpareTime() {
        hasSpareTime = true;
    }

    /** Returns whether the threads of normal priority have recently left some of the processor time unused. */
    public static boolean hasSpareTime() {
        return hasSpareTime;
    }

    /**
     * Lets a woken thread run that Linux would keep waiting until the next tick. Does nothing on a saturated machine,
     * where it would starve the caller.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    public static void yieldProcessor() {
        if (hasSpareTime) {
            Thread.yield();
        }
    }

    /** Must be called every {@link #ADJUSTMENT_INTERVAL}. Does nothing if the process was started with a nice value. */
    public void adjustThreads() {
        isAdjusting = true;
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

    /** Raising a priority needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. */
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
                : Math.min(spareIntervalCount + 1, MIN_SPARE_INTERVAL_COUNT);
        lastSpareTime = spareTime;
        return spareIntervalCount == MIN_SPARE_INTERVAL_COUNT;
    }

    private void classifyNewThreads() throws IOException {
        Map<Path, Integer> counts = new HashMap<>();
        for (Path thread : Directories.listChildren(THREAD_DIRECTORY)) {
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
        selectClass(readThreadName(thread)).applyTo(parseThreadId(thread));
    }

    /** Linux truncates {@code threadName} to 15 characters. */
    private SchedulingClass selectClass(String threadName) {
        boolean canLowerPriority = hasSpareTime && canRaisePriority;
        return switch (threadName) {
            case WORKER_NAME, KEY_SCANNER_NAME, "warm-up" -> SchedulingClass.BATCH;
            case "rocksdb:low" -> canLowerPriority ? SchedulingClass.IDLE : SchedulingClass.BULK;
            case "rocksdb:high", "C2 CompilerThre" -> canLowerPriority ? SchedulingClass.BATCH : SchedulingClass.BULK;
            case "apply", "apply-writer", "store-maintenan", "log-reader", "C1 CompilerThre", HANDSHAKE_NAME ->
                SchedulingClass.BULK;
            default -> SchedulingClass.NORMAL;
        };
    }
}
