package io.quorate.platform;

import static io.quorate.platform.BackgroundScheduler.HANDSHAKE_NAME;
import static io.quorate.platform.BackgroundScheduler.KEY_SCANNER_NAME;
import static io.quorate.platform.BackgroundScheduler.WORKER_NAME;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Selects and applies the scheduling class of each thread of a process. Not thread-safe. */
final class ThreadClassifier {
    private static final String COMPACTION_NAME = "rocksdb:low";
    private static final String FLUSH_NAME = "rocksdb:high";
    private static final String MERGE_NAME = "store-merge";

    /** A new thread has the name of its creator at first, so it is classified more than once. */
    static final int CLASSIFICATION_COUNT = 2;

    /** Most bursts of compactions end before their deficit reaches this, and so keep the idle class. */
    private static final Duration COMPACTION_DEFICIT = Duration.ofSeconds(2);

    private static final Duration WORKER_DEFICIT = Duration.ofMillis(250);

    /**
     * In processors. A thread in the idle class often waits for longer than it runs, although a paced build gets its whole
     * budget, so that class is left only below this rate.
     */
    private static final double MIN_IDLE_RATE = 0.4;

    private static final Pattern COLLECTOR_NAME = Pattern.compile("VM Thread|GC Thread#\\d+");

    /** Twice the collector's threads, so that a long collection leaves processors to other processes. */
    private static final int MIN_PROCESSOR_COUNT_FOR_REAL_TIME = 8;

    private static final Pattern IDLE_NAMES = Pattern.compile(System.getProperty("probe.idle", "none"));

    private static final class ThreadState {
        private String name = "";
        private int classificationCount;
        private @Nullable SchedulingClass requestedClass;

        /** Negative until it is first read. */
        private long processorNanos = -1;
    }

    private final ProcessThreads threads;
    private final boolean canRaisePriority;
    private final boolean allowsRealTime;
    private final ProcessorFloor compactionFloor;
    private final ProcessorFloor workerFloor;
    private final ProcessorFloor idleWorkerFloor = new ProcessorFloor(MIN_IDLE_RATE, WORKER_DEFICIT);
    private final ProcessorFloor flushFloor = new ProcessorFloor(MIN_IDLE_RATE, WORKER_DEFICIT);
    private final ProcessorFloor mergeFloor = new ProcessorFloor(MIN_IDLE_RATE, WORKER_DEFICIT);
    private final Map<Long, ThreadState> statesById = new HashMap<>();
    private SchedulingClass lowCompilerClass = SchedulingClass.BATCH;
    private boolean allowsIdleWork;
    private boolean isCollectionImminent;

    /** {@code canRaisePriority} is whether a thread may return to nice 0. */
    ThreadClassifier(ProcessThreads threads, int processorCount, boolean canRaisePriority) {
        this.threads = threads;
        this.canRaisePriority = canRaisePriority;
        allowsRealTime = processorCount >= MIN_PROCESSOR_COUNT_FOR_REAL_TIME;
        compactionFloor = new ProcessorFloor(Math.min(processorCount / 4.0, 2), COMPACTION_DEFICIT);
        workerFloor = new ProcessorFloor(Math.min(processorCount / 10.0, 1), WORKER_DEFICIT);
    }

    /** See {@link BackgroundScheduler#adjustThreads(boolean)}. */
    void setOptimizationUrgent(boolean isUrgent) {
        lowCompilerClass = isUrgent ? SchedulingClass.BATCH : SchedulingClass.IDLE;
    }

    /** See {@link BackgroundScheduler#allowIdleWork}. */
    void allowIdleWork() {
        allowsIdleWork = true;
    }

    /** While a collection is imminent, no thread that runs Java code is in the idle class. */
    void setCollectionImminent(boolean isImminent) {
        isCollectionImminent = isImminent;
    }

    /** {@code intervalNanos} is the time since the previous call. */
    void classifyThreads(long intervalNanos, boolean hasSpareTime) throws IOException {
        updateThreadList();
        measureThreads(COMPACTION_NAME, intervalNanos, compactionFloor);
        measureThreads(WORKER_NAME, intervalNanos, workerFloor, idleWorkerFloor);
        if (allowsIdleWork) {
            measureThreads(FLUSH_NAME, intervalNanos, flushFloor);
            measureThreads(MERGE_NAME, intervalNanos, mergeFloor);
        }
        statesById.forEach((threadId, state) -> {
            SchedulingClass selected = selectClass(state.name, hasSpareTime && canRaisePriority);
            if (selected != state.requestedClass) {
                state.requestedClass = selected;
                applyPermittedClass(threadId, selected);
            }
        });
    }

    private void applyPermittedClass(long threadId, SchedulingClass selected) {
        if (threads.applyClass(threadId, selected)) {
            return;
        }
        if (selected == SchedulingClass.RAISED) {
            threads.applyClass(threadId, SchedulingClass.BULK);
        } else if (selected == SchedulingClass.REAL_TIME) {
            threads.applyClass(threadId, SchedulingClass.NORMAL);
        }
    }

    private void updateThreadList() throws IOException {
        Set<Long> threadIds = Set.copyOf(threads.listThreadIds());
        statesById.keySet().retainAll(threadIds);
        for (long threadId : threadIds) {
            ThreadState state = statesById.computeIfAbsent(threadId, _ -> new ThreadState());
            if (state.classificationCount < CLASSIFICATION_COUNT) {
                state.classificationCount++;
                state.name = threads.findName(threadId).orElse("");
                // A thread inherits the class of its creator, and may set its own when it starts.
                state.requestedClass = null;
            }
        }
    }

    private void measureThreads(String name, long intervalNanos, ProcessorFloor... floors) {
        long processorNanos = 0;
        int runnableCount = 0;
        for (Map.Entry<Long, ThreadState> entry : statesById.entrySet()) {
            ThreadState state = entry.getValue();
            ProcessThreads.Activity activity = state.name.equals(name)
                    ? threads.findActivity(entry.getKey()).orElse(null)
                    : null;
            if (activity != null) {
                if (state.processorNanos >= 0) {
                    processorNanos += activity.processorNanos() - state.processorNanos;
                    runnableCount += activity.isRunnable() ? 1 : 0;
                }
                state.processorNanos = activity.processorNanos();
            }
        }
        for (ProcessorFloor floor : floors) {
            floor.recordInterval(intervalNanos, processorNanos, runnableCount);
        }
    }

    private SchedulingClass selectClass(String threadName, boolean canLowerPriority) {
        if (canLowerPriority && IDLE_NAMES.matcher(threadName).lookingAt()) {
            return SchedulingClass.IDLE;
        }
        return switch (threadName) {
            case WORKER_NAME -> selectWorkerClass(canLowerPriority);
            case KEY_SCANNER_NAME, "warm-up" -> SchedulingClass.BATCH;
            case COMPACTION_NAME ->
                applyFloor(compactionFloor, canLowerPriority ? SchedulingClass.IDLE : SchedulingClass.BULK);
            case FLUSH_NAME -> canLowerPriority ? selectLowClass(flushFloor, false) : SchedulingClass.BULK;
            case MERGE_NAME -> canLowerPriority ? selectLowClass(mergeFloor, true) : SchedulingClass.BULK;
            case "C2 CompilerThre" -> canLowerPriority ? lowCompilerClass : SchedulingClass.BULK;
            case "apply", "apply-writer", "store-maintenan", "log-reader", "C1 CompilerThre", HANDSHAKE_NAME ->
                SchedulingClass.BULK;
            // A pause lasts until its last worker ends, and Linux often queues them behind each other
            // (journal/write-tail.md).
            default ->
                canLowerPriority
                                && allowsRealTime
                                && COLLECTOR_NAME.matcher(threadName).matches()
                        ? SchedulingClass.REAL_TIME
                        : SchedulingClass.NORMAL;
        };
    }

    private SchedulingClass selectWorkerClass(boolean canLowerPriority) {
        return allowsIdleWork && canLowerPriority && idleWorkerFloor.getLevel() != ProcessorFloor.Level.RAISED
                ? selectLowClass(idleWorkerFloor, true)
                : applyFloor(workerFloor, SchedulingClass.BATCH);
    }

    /** Linux wakes a request thread on a processor that runs only idle-class threads as if that were free. */
    private SchedulingClass selectLowClass(ProcessorFloor floor, boolean runsJavaCode) {
        return allowsIdleWork && floor.getLevel() == ProcessorFloor.Level.LOW && !(runsJavaCode && isCollectionImminent)
                ? SchedulingClass.IDLE
                : SchedulingClass.BATCH;
    }

    private static SchedulingClass applyFloor(ProcessorFloor floor, SchedulingClass lowClass) {
        return switch (floor.getLevel()) {
            case LOW -> lowClass;
            case NORMAL -> SchedulingClass.BULK;
            case RAISED -> SchedulingClass.RAISED;
        };
    }
}
