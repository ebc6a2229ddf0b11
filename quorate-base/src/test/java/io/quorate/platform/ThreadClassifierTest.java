package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates a machine of eight processors that shares each of them by the weights of Linux. */
class ThreadClassifierTest {
    private static final int PROCESSOR_COUNT = 8;
    private static final long INTERVAL_NANOS = BackgroundScheduler.ADJUSTMENT_INTERVAL.toNanos();
    private static final int INTERVALS_PER_SECOND = 10;
    private static final double NORMAL_WEIGHT = 1024;

    private static final class SimulatedThread {
        private final String name;
        private SchedulingClass schedulingClass = SchedulingClass.NORMAL;
        private boolean isRunnable = true;
        private long processorNanos;

        SimulatedThread(String name) {
            this.name = name;
        }
    }

    private final List<SimulatedThread> threads = new ArrayList<>();
    private final ThreadClassifier classifier = new ThreadClassifier(new SimulatedThreads(), PROCESSOR_COUNT, true);
    private int requestThreadCount = 60;
    private boolean hasSpareTime;
    private boolean permitsNegativeNice = true;

    /** Linux can leave over a processor idle while threads wait for the others, which then counts as spare time. */
    @ParameterizedTest
    @CsvSource({
        "rocksdb:low, 2, true, 1.0",
        "rocksdb:low, 2, false, 1.0",
        "backfill, 1, false, 0.5",
        "backfill, 6, false, 0.8"
    })
    void givesStarvedThreadsTheirFloorAndNoMore(
            String name, int threadCount, boolean isSpareTimeReported, double expectedProcessorCount)
            throws IOException {
        hasSpareTime = isSpareTimeReported;
        startThreads(name, threadCount);
        simulateSeconds(10);

        assertThat(simulateSeconds(60)).isCloseTo(expectedProcessorCount, within(0.02));
    }

    @Test
    void usesNiceZeroWithoutPermissionForMore() throws IOException {
        permitsNegativeNice = false;
        hasSpareTime = true;
        startThreads("rocksdb:low", 2);
        // One long stall skips the level between.
        simulateSeconds(1);
        classifier.classifyThreads(100 * INTERVAL_NANOS, hasSpareTime);

        assertThat(threads).allMatch(thread -> thread.schedulingClass == SchedulingClass.BULK);
    }

    @ParameterizedTest
    @CsvSource({"rocksdb:low, IDLE", "backfill, BATCH"})
    void keepsLowPriorityOfThreadsThatAreNotStarved(String name, SchedulingClass expectedClass) throws IOException {
        hasSpareTime = true;
        requestThreadCount = 0;
        startThreads(name, 3);
        simulateSeconds(60);

        assertThat(threads).allMatch(thread -> thread.schedulingClass == expectedClass);
    }

    @ParameterizedTest
    @CsvSource({"true, false, IDLE", "true, true, BATCH", "false, false, BULK", "false, true, BULK"})
    void optimizingCompilerIsIdleOnlyWithSpareTimeAndNoUrgency(
            boolean isSpareTimeReported, boolean isUrgent, SchedulingClass expectedClass) throws IOException {
        hasSpareTime = isSpareTimeReported;
        classifier.setOptimizationUrgent(isUrgent);
        startThreads("C2 CompilerThre", 1);
        simulateSeconds(1);

        assertThat(threads.getFirst().schedulingClass).isEqualTo(expectedClass);
    }

    @ParameterizedTest
    @CsvSource({
        "GC Thread#3, true, true, REAL_TIME",
        "VM Thread, true, true, REAL_TIME",
        "GC Thread#3, false, true, NORMAL",
        "GC Thread#3, true, false, NORMAL",
        "G1 Conc#0, true, true, NORMAL"
    })
    void runsPausesInRealTimeOnlyWithSpareTimeAndPermission(
            String name, boolean isSpareTimeReported, boolean isPermitted, SchedulingClass expectedClass)
            throws IOException {
        hasSpareTime = isSpareTimeReported;
        permitsNegativeNice = isPermitted;
        startThreads(name, 1);
        threads.getFirst().schedulingClass = SchedulingClass.BULK;

        simulateSeconds(1);

        assertThat(threads.getFirst().schedulingClass).isEqualTo(expectedClass);
    }

    @ParameterizedTest
    @CsvSource({
        "backfill, true, false, IDLE",
        "backfill, true, true, BATCH",
        "backfill, false, false, BATCH",
        "store-merge, true, false, IDLE",
        "store-merge, true, true, BATCH",
        "store-merge, false, false, BULK",
        "rocksdb:high, true, true, IDLE",
        "rocksdb:high, false, false, BULK",
        "apply, true, false, BULK"
    })
    void runsIdleWorkOnlyWithSpareTimeAndJavaCodeOnlyBetweenCollections(
            String name, boolean isSpareTimeReported, boolean isCollectionImminent, SchedulingClass expectedClass)
            throws IOException {
        hasSpareTime = true;
        requestThreadCount = 0;
        classifier.allowIdleWork();
        startThreads(name, 1);
        simulateSeconds(1);

        hasSpareTime = isSpareTimeReported;
        classifier.setCollectionImminent(isCollectionImminent);
        classifier.classifyThreads(INTERVAL_NANOS, hasSpareTime);

        assertThat(threads.getFirst().schedulingClass).isEqualTo(expectedClass);
    }

    @ParameterizedTest
    @CsvSource({"1, true, 0.4", "6, true, 0.4", "1, false, 0.5", "6, false, 0.8"})
    void givesStarvedIdleBuildsTheirFloor(int threadCount, boolean isSpareTimeReported, double expectedProcessorCount)
            throws IOException {
        hasSpareTime = isSpareTimeReported;
        classifier.allowIdleWork();
        startThreads("backfill", threadCount);
        simulateSeconds(10);

        assertThat(simulateSeconds(60)).isCloseTo(expectedProcessorCount, within(0.02));
    }

    @ParameterizedTest
    @CsvSource({"rocksdb:high", "store-merge"})
    void movesStarvedFlushesAndMergesOutOfIdleClass(String name) throws IOException {
        hasSpareTime = true;
        classifier.allowIdleWork();
        startThreads(name, 1);

        simulateSeconds(1);

        assertThat(threads.getFirst().schedulingClass).isEqualTo(SchedulingClass.BATCH);
    }

    @Test
    void keepsShortBurstsOfCompactionsInIdleClass() throws IOException {
        hasSpareTime = true;
        startThreads("rocksdb:low", 1);
        SimulatedThread thread = threads.getFirst();
        for (int burstIndex = 0; burstIndex < 10; burstIndex++) {
            thread.isRunnable = true;
            simulateSeconds(3);
            assertThat(thread.schedulingClass).isEqualTo(SchedulingClass.IDLE);
            thread.isRunnable = false;
            simulateSeconds(2);
        }
    }

    @Test
    void lowersPriorityAgainWhenLoadEnds() throws IOException {
        startThreads("rocksdb:low", 2);
        simulateSeconds(60);
        requestThreadCount = 0;
        hasSpareTime = true;
        simulateSeconds(5);

        assertThat(threads).allMatch(thread -> thread.schedulingClass == SchedulingClass.IDLE);
    }

    @Test
    void readsActivityOfRealThreads() throws IOException {
        ProcessThreads current = new ProcessThreads.Current();

        List<ProcessThreads.Activity> activities = current.listThreadIds().stream()
                .flatMap(threadId -> current.findActivity(threadId).stream())
                .toList();

        assertThat(activities).anyMatch(activity -> activity.isRunnable() && activity.processorNanos() > 0);
        assertThat(activities).anyMatch(activity -> !activity.isRunnable());
    }

    private void startThreads(String name, int threadCount) {
        for (int index = 0; index < threadCount; index++) {
            threads.add(new SimulatedThread(name));
        }
    }

    /** Returns the mean number of processors that the threads got. */
    private double simulateSeconds(int seconds) throws IOException {
        long totalNanos = 0;
        for (int index = 0; index < seconds * INTERVALS_PER_SECOND; index++) {
            classifier.classifyThreads(INTERVAL_NANOS, hasSpareTime);
            for (SimulatedThread thread : threads) {
                double weight = getWeight(thread.schedulingClass);
                double share = weight / (weight + NORMAL_WEIGHT * requestThreadCount / PROCESSOR_COUNT);
                long nanos = thread.isRunnable ? (long) (share * INTERVAL_NANOS) : 0;
                thread.processorNanos += nanos;
                totalNanos += nanos;
            }
        }
        return totalNanos / 1e9 / seconds;
    }

    private static double getWeight(SchedulingClass schedulingClass) {
        return switch (schedulingClass) {
            case REAL_TIME -> Integer.MAX_VALUE;
            case RAISED -> 9548;
            case NORMAL, BULK -> NORMAL_WEIGHT;
            case REDUCED -> 335;
            case BATCH -> 110;
            case IDLE -> 3;
        };
    }

    private final class SimulatedThreads implements ProcessThreads {
        @Override
        public List<Long> listThreadIds() {
            return LongStream.range(0, threads.size()).boxed().toList();
        }

        @Override
        public Optional<String> findName(long threadId) {
            return Optional.of(threads.get((int) threadId).name);
        }

        @Override
        public Optional<Activity> findActivity(long threadId) {
            SimulatedThread thread = threads.get((int) threadId);
            return Optional.of(new Activity(thread.processorNanos, thread.isRunnable));
        }

        @Override
        public boolean applyClass(long threadId, SchedulingClass schedulingClass) {
            boolean isPermitted = permitsNegativeNice
                    || (schedulingClass != SchedulingClass.RAISED && schedulingClass != SchedulingClass.REAL_TIME);
            if (isPermitted) {
                threads.get((int) threadId).schedulingClass = schedulingClass;
            }
            return isPermitted;
        }
    }
}
