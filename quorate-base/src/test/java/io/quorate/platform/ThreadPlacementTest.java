package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPlacementTest {
    private static final long INTERVAL_NANOS = BackgroundScheduler.ADJUSTMENT_INTERVAL.toNanos();

    private final List<SimulatedThread> threads = new ArrayList<>();
    private BitSet allowedProcessors = createSet(0, 1, 2, 3, 4, 5, 6, 7);
    private boolean hasSpareTime = true;
    private int changeCount;

    private final ThreadPlacement placement = new ThreadPlacement(new SimulatedThreads(), (threadId, processors) -> {
        threads.get(threadId.intValue()).processors = processors;
        changeCount++;
    });

    private final SimulatedThread apply = new SimulatedThread("apply", 0.3);
    private final SimulatedThread replication = new SimulatedThread("replication-1-1", 0.3);
    private final SimulatedThread firstLoop = new SimulatedThread("sql-5-1", 0.7);
    private final SimulatedThread secondLoop = new SimulatedThread("sql-5-2", 0.7);

    @Test
    void dividesAllProcessorsAmongTheBusyRequestThreads() throws IOException {
        List<SimulatedThread> others = List.of(
                new SimulatedThread("sql-5-3", 0.01),
                new SimulatedThread("sql-worker-1", 1),
                new SimulatedThread("apply-writer", 1),
                new SimulatedThread("rocksdb:low", 1));

        simulateSecond();

        assertThat(apply.processors).isEqualTo(createSet(0, 3, 6)).isEqualTo(replication.processors);
        assertThat(firstLoop.processors).isEqualTo(createSet(1, 4, 7));
        assertThat(secondLoop.processors).isEqualTo(createSet(2, 5));
        assertThat(others).allMatch(SimulatedThread::isUnconfined);
    }

    @Test
    void keepsTheSetsUntilAThreadIsNearlyIdle() throws IOException {
        simulateSecond();
        changeCount = 0;

        secondLoop.utilization = 0.05;
        simulateSecond();
        assertThat(changeCount).isZero();

        secondLoop.utilization = 0;
        simulateSecond();
        assertThat(secondLoop.isUnconfined()).isTrue();
        assertThat(firstLoop.processors).isEqualTo(createSet(1, 3, 5, 7));
    }

    @Test
    void releasesAllThreadsOfASaturatedMachine() throws IOException {
        simulateSecond();

        hasSpareTime = false;
        simulateSecond();

        assertThat(threads).allMatch(SimulatedThread::isUnconfined);
    }

    @Test
    void followsTheProcessorsOfTheProcess() throws IOException {
        simulateSecond();

        allowedProcessors = createSet(9, 11, 12);
        simulateSecond();
        assertThat(secondLoop.processors).isEqualTo(createSet(12));

        allowedProcessors = createSet(9, 11);
        simulateSecond();
        assertThat(threads).allMatch(SimulatedThread::isUnconfined);

        allowedProcessors = createSet(1, 2);
        simulateSecond();
        assertThat(threads).allMatch(SimulatedThread::isUnconfined);
    }

    @Test
    void releasesANewThreadFromTheSetOfItsCreator() throws IOException {
        simulateSecond();
        SimulatedThread worker = new SimulatedThread("sql-worker-1", 1);
        worker.processors = firstLoop.processors;

        simulateSecond();

        assertThat(worker.isUnconfined()).isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void confinesOneRealThread() throws Exception {
        BitSet allowed = ProcessorAffinity.readAllowedProcessors();
        int processor = allowed.length() - 1;
        FutureTask<List<String>> status = new FutureTask<>(() -> {
            ProcessorAffinity.setProcessors(SchedulingClass.CURRENT_THREAD, createSet(processor));
            assertThat(ProcessorAffinity.readAllowedProcessors()).isEqualTo(allowed);
            return Files.readAllLines(Path.of("/proc/thread-self/status"));
        });

        Thread.ofPlatform().start(status);

        assertThat(status.get()).contains("Cpus_allowed_list:\t" + processor);
    }

    private void simulateSecond() throws IOException {
        for (int index = 0; index < 10; index++) {
            threads.forEach(thread -> thread.processorNanos += (long) (thread.utilization * INTERVAL_NANOS));
            placement.placeThreads(INTERVAL_NANOS, allowedProcessors, hasSpareTime);
        }
    }

    private static BitSet createSet(int... processors) {
        BitSet set = new BitSet();
        for (int processor : processors) {
            set.set(processor);
        }
        return set;
    }

    private final class SimulatedThread {
        private final String name;
        private double utilization;
        private long processorNanos;
        private BitSet processors = allowedProcessors;

        SimulatedThread(String name, double utilization) {
            this.name = name;
            this.utilization = utilization;
            threads.add(this);
        }

        boolean isUnconfined() {
            return processors.equals(allowedProcessors);
        }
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
            return Optional.of(new Activity(threads.get((int) threadId).processorNanos, true));
        }

        @Override
        public boolean applyClass(long threadId, SchedulingClass schedulingClass) {
            throw new AssertionError("placement must not change a scheduling class");
        }
    }
}
