package io.quorate.platform;

import static io.quorate.platform.SchedulingClass.CURRENT_THREAD;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the background threads of this process out of the way of requests (journal/background-scheduling.md).
 *
 * <p>Requests eventually wait for flushes, compactions and the compiler, so those threads have a low priority only
 * while there is spare processor time, and starved ones get a {@link ProcessorFloor}. A thread in the idle class can delay a
 * safepoint, so those that run Java code leave it before each collection. A process has at most one instance, which one thread uses.
 */
public final class BackgroundScheduler {
    public static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundScheduler.class);
    static final String WORKER_NAME = "backfill";
    static final String KEY_SCANNER_NAME = "key-scanner";
    static final String HANDSHAKE_NAME = "handshake";
    private static final Pattern HEARTBEAT_THREAD_NAMES = Pattern.compile("replication|VM Thread|GC Thread");
    private static final double MIN_SPARE_SHARE = 0.12;
    private static final int MIN_SPARE_INTERVAL_COUNT = 3;

    private static volatile boolean hasSpareTime;
    private static volatile boolean isMachineBusy;

    /** False in a process without an instance, such as a node of the small profile. */
    private static volatile boolean isAdjusting;

    private final boolean hasOperatorPriority = SchedulingClass.readNiceValue() != 0;
    private final ThreadClassifier classifier = new ThreadClassifier(
            new ProcessThreads.Current(), Runtime.getRuntime().availableProcessors(), probePermission());
    private final @Nullable ThreadPlacement placement;
    private final BusyDetector busyDetector = new BusyDetector();
    private @Nullable CollectionForecast collectionForecast;
    private long adjustmentNanos = System.nanoTime();
    private SpareTime lastSpareTime = SpareTime.UNKNOWN;
    private int spareIntervalCount;

    /** {@code placesThreads} enables the {@link ThreadPlacement}, which assumes that no other node has the same processors. */
    public BackgroundScheduler(boolean placesThreads) {
        placement = placesThreads
                ? new ThreadPlacement(new ProcessThreads.Current(), ProcessorAffinity::setProcessors)
                : null;
    }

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
            ProcessThreads threads = new ProcessThreads.Current();
            for (long threadId : threads.listThreadIds()) {
                if (HEARTBEAT_THREAD_NAMES
                        .matcher(threads.findName(threadId).orElse(""))
                        .lookingAt()) {
                    SchedulingClass.NORMAL.applyTo(threadId);
                }
            }
        } catch (IOException e) {
            LOG.debug("cannot list the threads", e);
        }
    }

    /** Returns whether the threads of normal priority have recently left some of the processor time unused. */
    public static boolean hasSpareTime() {
        return hasSpareTime;
    }

    /** Returns the state of the {@link BusyDetector}, which is false in a process without an instance. */
    public static boolean isMachineBusy() {
        return isMachineBusy;
    }

    /** For a process in the idle class, which runs only in spare time. */
    public static void assumeSpareTime() {
        hasSpareTime = true;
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

    /**
     * Runs builds, flushes and merges in the idle class while there is spare time. For a host on which several nodes do
     * that work at once (journal/idle-builds.md). Must precede the first {@link #adjustThreads}.
     */
    public void allowIdleWork() {
        collectionForecast = new CollectionForecast();
        classifier.allowIdleWork();
    }

    /** Like {@link #adjustThreads(boolean)}, for a process that always needs its optimized code soon. */
    public void adjustThreads() {
        adjustThreads(true);
    }

    /**
     * Must be called every {@link #ADJUSTMENT_INTERVAL}. Does nothing if the process was started with a nice value.
     *
     * @param isOptimizationUrgent false to move the optimizing compiler to the idle class while there is spare time. It
     *     then delays requests less, but takes longer (journal/restart-cost.md)
     */
    public void adjustThreads(boolean isOptimizationUrgent) {
        classifier.setOptimizationUrgent(isOptimizationUrgent);
        isAdjusting = true;
        if (hasOperatorPriority) {
            return;
        }
        try {
            hasSpareTime = measureSpareTime();
            if (collectionForecast != null) {
                classifier.setCollectionImminent(collectionForecast.pollImminence());
            }
            long previousNanos = adjustmentNanos;
            adjustmentNanos = System.nanoTime();
            classifier.classifyThreads(adjustmentNanos - previousNanos, hasSpareTime);
            if (placement != null) {
                placement.placeThreads(
                        adjustmentNanos - previousNanos, ProcessorAffinity.readAllowedProcessors(), hasSpareTime);
            }
        } catch (IOException e) {
            LOG.debug("cannot adjust the scheduling classes", e);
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
        isMachineBusy = busyDetector.recordInterval(lastSpareTime, spareTime);
        lastSpareTime = spareTime;
        return spareIntervalCount == MIN_SPARE_INTERVAL_COUNT;
    }
}
