package io.quorate.migration.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.worker.TaskDispatcher.AcceptResult;
import io.quorate.migration.worker.TaskDispatcher.CancelTask;
import io.quorate.migration.worker.TaskDispatcher.DiscardOutput;
import io.quorate.migration.worker.TaskDispatcher.Effect;
import io.quorate.migration.worker.TaskDispatcher.Input;
import io.quorate.migration.worker.TaskDispatcher.KillWorker;
import io.quorate.migration.worker.TaskDispatcher.ReportFailure;
import io.quorate.migration.worker.TaskDispatcher.RunInNode;
import io.quorate.migration.worker.TaskDispatcher.SendTask;
import io.quorate.migration.worker.TaskDispatcher.StartWorker;
import io.quorate.platform.IdleProcess.Activity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A build with an ordered window of tasks, its node and a worker process, in simulated time. It checks every effect. */
final class SimulatedWorker {
    static final int MAX_WORKER_TASK_COUNT = 6;
    static final double FLOOR_PROCESSOR_COUNT = 0.8;
    static final long TASK_NANOS = Duration.ofMillis(40).toNanos();

    private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();
    private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
    private static final long START_NANOS = Duration.ofMillis(300).toNanos();
    private static final long EXIT_NANOS = Duration.ofMillis(10).toNanos();
    private static final int WINDOW_SIZE = 8;

    /** What the operating system gives the worker. */
    record Condition(double processorCount, Activity activity) {
        static final Condition HEALTHY = new Condition(2, Activity.RUNNABLE);
        static final Condition STARVED = new Condition(0.002, Activity.RUNNABLE);
        static final Condition STOPPED = new Condition(0, Activity.BLOCKED);
        static final Condition FROZEN = new Condition(0, Activity.WAITING_FOR_DISK);
        static final Condition DISK_BOUND = new Condition(0.1, Activity.WAITING_FOR_DISK);
    }

    Condition condition = Condition.HEALTHY;
    boolean isBuilding = true;
    boolean failsTasks;
    boolean failsToStart;
    final List<Duration> startTimes = new ArrayList<>();
    final List<Long> nodeTaskIds = new ArrayList<>();
    long recordedTaskCount;
    int failureCount;

    // The clock of a JVM can start anywhere.
    private final long originNanos = Long.MAX_VALUE - Duration.ofSeconds(20).toNanos();
    private final TaskDispatcher dispatcher =
            new TaskDispatcher(MAX_WORKER_TASK_COUNT, FLOOR_PROCESSOR_COUNT, originNanos);
    private final NavigableSet<Long> undecidedTasks = new TreeSet<>();
    private final Set<Long> finishedTasks = new HashSet<>();
    private final Set<Long> outputs = new HashSet<>();
    private final Map<Long, Long> workerRemainingNanos = new TreeMap<>();
    private final Map<Long, Long> nodeRemainingNanos = new TreeMap<>();
    private long elapsedNanos;
    private long addedTaskCount;
    private long unsampledNanos;
    private long remainingStartNanos;
    private long remainingExitNanos;
    private boolean exists;
    private boolean isKilled;

    void runFor(Duration duration) {
        for (long endNanos = elapsedNanos + duration.toNanos(); elapsedNanos < endNanos; ) {
            elapsedNanos += STEP_NANOS;
            while (isBuilding && addedTaskCount - recordedTaskCount < WINDOW_SIZE) {
                undecidedTasks.add(addedTaskCount);
                handleInput(new TaskDispatcher.TaskAdded(addedTaskCount++));
            }
            runWorker((long) (STEP_NANOS * condition.processorCount()));
            runNodeTasks();
            while (finishedTasks.remove(recordedTaskCount)) {
                recordedTaskCount++;
            }
            if (elapsedNanos % TICK_NANOS == 0) {
                handleInput(new TaskDispatcher.Tick(unsampledNanos, exists ? condition.activity() : Activity.BLOCKED));
                unsampledNanos = 0;
            }
        }
    }

    void crashWorker() {
        if (exists) {
            exitWorker();
        }
    }

    void withdrawTasks() {
        List.copyOf(undecidedTasks).forEach(taskId -> handleInput(new TaskDispatcher.TaskWithdrawn(taskId)));
    }

    /** Includes the tasks that wait to be recorded after an earlier one. */
    boolean hasProcess() {
        return exists;
    }

    void assertNothingRemains() {
        assertThat(recordedTaskCount).isEqualTo(addedTaskCount);
        assertThat(outputs).isEmpty();
        assertThat(exists).isFalse();
    }

    private void runWorker(long processorNanos) {
        if (!exists) {
            return;
        }
        if (isKilled) {
            remainingExitNanos -= condition.equals(Condition.STOPPED) ? EXIT_NANOS : processorNanos;
            if (remainingExitNanos <= 0) {
                exitWorker();
            }
        } else if (remainingStartNanos > 0) {
            unsampledNanos += processorNanos;
            remainingStartNanos -= processorNanos;
            if (remainingStartNanos <= 0) {
                handleInput(
                        failsToStart
                                ? new TaskDispatcher.WorkerFailed("other build")
                                : new TaskDispatcher.WorkerReady());
            }
        } else if (!workerRemainingNanos.isEmpty() && processorNanos > 0) {
            unsampledNanos += processorNanos;
            for (long taskId : advanceTasks(workerRemainingNanos, processorNanos / workerRemainingNanos.size())) {
                workerRemainingNanos.remove(taskId);
                handleInput(new TaskDispatcher.WorkerAnswered(taskId, !failsTasks, TASK_NANOS));
            }
        }
    }

    private void runNodeTasks() {
        for (long taskId : advanceTasks(nodeRemainingNanos, STEP_NANOS / 2)) {
            nodeRemainingNanos.remove(taskId);
            finishedTasks.add(taskId);
            handleInput(new TaskDispatcher.TaskClosed(taskId, TASK_NANOS));
        }
    }

    private static List<Long> advanceTasks(Map<Long, Long> remainingNanos, long nanos) {
        remainingNanos.replaceAll((_, remaining) -> remaining - nanos);
        return remainingNanos.keySet().stream()
                .filter(taskId -> remainingNanos.get(taskId) <= 0)
                .toList();
    }

    private void exitWorker() {
        exists = false;
        workerRemainingNanos.clear();
        handleInput(new TaskDispatcher.WorkerExited());
    }

    private void handleInput(Input input) {
        dispatcher.handleInput(input, originNanos + elapsedNanos).forEach(this::executeEffect);
    }

    private void executeEffect(Effect effect) {
        switch (effect) {
            case StartWorker _ -> {
                assertThat(exists).as("two workers hold memory").isFalse();
                exists = true;
                isKilled = false;
                remainingStartNanos = START_NANOS;
                remainingExitNanos = EXIT_NANOS;
                startTimes.add(Duration.ofNanos(elapsedNanos));
            }
            case KillWorker _ -> isKilled = true;
            case SendTask(long taskId) -> {
                assertThat(exists && !isKilled && remainingStartNanos <= 0).isTrue();
                assertThat(undecidedTasks).contains(taskId);
                assertThat(outputs.add(taskId)).isTrue();
                workerRemainingNanos.put(taskId, TASK_NANOS);
                assertThat(workerRemainingNanos).hasSizeLessThanOrEqualTo(MAX_WORKER_TASK_COUNT);
            }
            case CancelTask(long taskId) -> {
                assertThat(exists && !isKilled).isTrue();
                workerRemainingNanos.computeIfPresent(taskId, (_, _) -> 1L);
            }
            case AcceptResult(long taskId) -> {
                releaseOutput(taskId);
                assertThat(undecidedTasks.remove(taskId)).isTrue();
                finishedTasks.add(taskId);
            }
            case DiscardOutput(long taskId) -> releaseOutput(taskId);
            case RunInNode(long taskId) -> {
                assertThat(undecidedTasks.remove(taskId)).isTrue();
                nodeTaskIds.add(taskId);
                nodeRemainingNanos.put(taskId, TASK_NANOS);
            }
            case ReportFailure _ -> failureCount++;
        }
    }

    private void releaseOutput(long taskId) {
        assertThat(workerRemainingNanos).as("the worker still writes").doesNotContainKey(taskId);
        assertThat(outputs.remove(taskId)).isTrue();
    }
}
