package io.quorate.migration.worker;

import static io.quorate.migration.worker.SimulatedWorker.FLOOR_PROCESSOR_COUNT;
import static io.quorate.migration.worker.SimulatedWorker.TASK_NANOS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.worker.SimulatedWorker.Condition;
import io.quorate.platform.IdleProcess.Activity;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TaskDispatcherTest {
    private static final List<Condition> CONDITIONS =
            List.of(Condition.HEALTHY, Condition.STARVED, Condition.STOPPED, Condition.FROZEN, Condition.DISK_BOUND);

    private final SimulatedWorker simulation = new SimulatedWorker();

    static LongStream generateSeeds() {
        return LongStream.range(0, 40);
    }

    static List<Condition> listHalts() {
        return List.of(Condition.STARVED, Condition.STOPPED, Condition.FROZEN);
    }

    @Test
    void leavesEveryTaskToAHealthyWorkerAndEndsItAfterTheLast() {
        assertThat(measureProcessors(ofSeconds(30))).isGreaterThan(1.8);
        simulation.isBuilding = false;
        simulation.runFor(ofSeconds(9));
        assertThat(simulation.hasProcess()).isTrue();
        simulation.runFor(ofSeconds(2));

        simulation.assertNothingRemains();
        assertThat(simulation.nodeTaskIds).isEmpty();
        assertThat(simulation.failureCount).isZero();
    }

    @Test
    void takesOverNothingDuringAShortStarvationOrWhileTheDiskLimitsTheWorker() {
        simulation.runFor(ofSeconds(2));
        simulation.condition = Condition.STARVED;
        simulation.runFor(ofMillis(700));
        simulation.condition = Condition.DISK_BOUND;
        simulation.runFor(ofMinutes(1));

        assertThat(simulation.nodeTaskIds).isEmpty();
        assertThat(simulation.failureCount).isZero();
    }

    @ParameterizedTest
    @MethodSource("listHalts")
    void keepsTheFloorWhileTheWorkerDoesNotRun(Condition condition) {
        simulation.runFor(ofSeconds(2));
        simulation.condition = condition;
        simulation.runFor(ofSeconds(4));

        // The node also makes up for the 0.75 s by which it has waited longer for the tasks in the worker.
        assertThat(measureProcessors(ofSeconds(5))).isBetween(FLOOR_PROCESSOR_COUNT, 1.2 * FLOOR_PROCESSOR_COUNT);
        assertThat(measureProcessors(ofMinutes(1))).isGreaterThan(0.9 * FLOOR_PROCESSOR_COUNT);
        assertThat(simulation.failureCount > 0).isEqualTo(condition.activity() != Activity.RUNNABLE);
    }

    @Test
    void addsOnlyWhatTheWorkerLacksFromTheStartOfTheBuild() {
        simulation.condition = new Condition(0.5, Activity.RUNNABLE);
        simulation.runFor(ofMinutes(1));

        assertThat(simulation.nodeTaskIds.size() * TASK_NANOS / 60e9).isBetween(0.25, 0.35);
    }

    @Test
    void addsOnlyWhatTheWorkerLacksAndStopsWhenItRecovers() {
        simulation.condition = new Condition(0.5, Activity.RUNNABLE);
        simulation.runFor(ofSeconds(15));
        simulation.nodeTaskIds.clear();
        assertThat(measureProcessors(ofMinutes(1)))
                .isBetween(0.97 * FLOOR_PROCESSOR_COUNT, 1.03 * FLOOR_PROCESSOR_COUNT);
        assertThat(simulation.nodeTaskIds.size() * TASK_NANOS / 60e9).isBetween(0.25, 0.35);

        simulation.condition = Condition.HEALTHY;
        simulation.runFor(ofSeconds(1));
        simulation.nodeTaskIds.clear();
        simulation.runFor(ofSeconds(10));
        assertThat(simulation.nodeTaskIds).isEmpty();
    }

    @Test
    void returnsTheTasksOfARateLimitedBuildToAWorkerThatStartedLate() {
        TaskDispatcher dispatcher = new TaskDispatcher(4, 1, 0);
        dispatcher.handleInput(new TaskDispatcher.TaskAdded(1), 0);
        long nowNanos = ofSeconds(4).toNanos();
        assertThat(dispatcher.handleInput(new TaskDispatcher.Tick(0, Activity.RUNNABLE), nowNanos))
                .containsExactly(new TaskDispatcher.RunInNode(1));
        dispatcher.handleInput(new TaskDispatcher.TaskClosed(1, ofMillis(5).toNanos()), nowNanos);
        dispatcher.handleInput(new TaskDispatcher.WorkerReady(), nowNanos);

        assertThat(dispatcher.handleInput(
                        new TaskDispatcher.TaskAdded(2), ofSeconds(6).toNanos()))
                .containsExactly(new TaskDispatcher.SendTask(2));
    }

    @Test
    void delaysEachRestartLongerAndBuildsInTheNodeMeanwhile() {
        simulation.failsToStart = true;

        assertThat(measureProcessors(ofSeconds(100))).isGreaterThan(3);
        assertThat(simulation.startTimes.stream().map(Duration::toSeconds)).containsExactly(0L, 1L, 5L, 21L, 85L);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void finishesEveryTaskOnceAndLeavesNothingBehindUnderRandomFaults(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 40; i++) {
            switch (random.nextInt(8)) {
                case 0 -> simulation.crashWorker();
                case 1 -> simulation.withdrawTasks();
                case 2 -> simulation.isBuilding = random.nextInt(3) > 0;
                case 3 -> simulation.failsTasks = random.nextInt(3) == 0;
                case 4 -> simulation.failsToStart = random.nextInt(3) == 0;
                default -> simulation.condition = CONDITIONS.get(random.nextInt(CONDITIONS.size()));
            }
            long previousCount = simulation.recordedTaskCount;
            Duration duration = ofMillis(random.nextInt(random.nextBoolean() ? 300 : 15_000));
            simulation.runFor(duration);
            if (simulation.isBuilding && duration.toSeconds() >= 5) {
                assertThat(simulation.recordedTaskCount).isGreaterThan(previousCount);
            }
        }
        simulation.isBuilding = false;
        simulation.condition = Condition.HEALTHY;
        simulation.runFor(ofSeconds(15));

        simulation.assertNothingRemains();
    }

    /** Returns the processors whose work the build has recorded. A task is recorded only after all earlier ones. */
    private double measureProcessors(Duration duration) {
        long previousCount = simulation.recordedTaskCount;
        simulation.runFor(duration);
        return (double) (simulation.recordedTaskCount - previousCount) * TASK_NANOS / duration.toNanos();
    }
}
