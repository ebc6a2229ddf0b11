package io.quorate.migration.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.quorate.platform.IdleProcess.Activity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides where each task runs, and when the worker process starts and stops (journal/build-worker.md). It has no I/O,
 * threads or clock: the caller executes the effects and reports what happens as inputs. Not thread-safe.
 *
 * <p>The tasks are entitled to a floor of processor time. While the worker gets less, the node takes over the oldest task,
 * for which the build waits. A starved, a stopped and a hanging worker are thus one case.
 *
 * <p>Invariant: each added task gets exactly one {@link AcceptResult} or {@link RunInNode}, and each sent task exactly one
 * {@link AcceptResult} or {@link DiscardOutput}. The latter comes only once the worker can no longer write that output.
 */
final class TaskDispatcher {
    static final long TAKEOVER_DEFICIT_NANOS = MILLISECONDS.toNanos(250);

    /** Time above the floor is credited up to this, so that a burst of requests causes no takeover. */
    private static final long MAX_SURPLUS_NANOS = MILLISECONDS.toNanos(500);

    /** One task is entitled to this share of a processor, and gets it in the node ({@code ProcessorFloor}). */
    private static final double PROCESSORS_PER_TASK = 0.5;

    /** A frozen process seems to wait for the disk, so that excuses it only for this long after it last ran. */
    private static final long MAX_DISK_WAIT_NANOS = SECONDS.toNanos(2);

    static final long BLOCKED_TIMEOUT_NANOS = SECONDS.toNanos(10);
    static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
    static final long MIN_RESTART_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long MAX_RESTART_DELAY_NANOS = MINUTES.toNanos(10);
    private static final int RESTART_DELAY_FACTOR = 4;

    sealed interface Input {}

    /** Task ids increase. */
    record TaskAdded(long taskId) implements Input {}

    /** The node does not want to wait for the worker any longer. */
    record TaskWithdrawn(long taskId) implements Input {}

    /** The node has finished with the task, on which it has used {@code processorNanos}. */
    record TaskClosed(long taskId, long processorNanos) implements Input {}

    record WorkerReady() implements Input {}

    record WorkerAnswered(long taskId, boolean hasResult) implements Input {}

    /** The process could not start, has closed its pipe, or has broken the protocol. It may still exist. */
    record WorkerFailed(String reason) implements Input {}

    record WorkerExited() implements Input {}

    /** A periodic sample. {@code processorNanos} is the time that the worker has used since the previous one. */
    record Tick(long processorNanos, Activity activity) implements Input {}

    sealed interface Effect {}

    record StartWorker() implements Effect {}

    record KillWorker() implements Effect {}

    record SendTask(long taskId) implements Effect {}

    record CancelTask(long taskId) implements Effect {}

    record AcceptResult(long taskId) implements Effect {}

    record DiscardOutput(long taskId) implements Effect {}

    record RunInNode(long taskId) implements Effect {}

    record ReportFailure(String reason, long restartDelayNanos) implements Effect {}

    private enum WorkerState {
        ABSENT,
        STARTING,
        READY,
        /** A process needs a processor to die, and holds its memory until then. */
        KILLED
    }

    private final int maxWorkerTaskCount;
    private final double floorProcessorCount;

    /** The tasks whose result is expected from the worker, sent or not. */
    private final NavigableSet<Long> pendingTasks = new TreeSet<>();

    /** Includes cancelled tasks, so that the requests for a worker that does not read them are bounded. */
    private final NavigableSet<Long> unansweredTasks = new TreeSet<>();

    private final Set<Long> takenOverTasks = new HashSet<>();
    private final List<Effect> effects = new ArrayList<>();
    private WorkerState workerState = WorkerState.ABSENT;
    private long nowNanos;
    private long tickNanos;
    private long deficitNanos;
    private long lastRunNanos;
    private long lastUseNanos;
    private long blockedNanos;
    private long restartNanos;
    private long restartDelayNanos = MIN_RESTART_DELAY_NANOS;

    TaskDispatcher(int maxWorkerTaskCount, double floorProcessorCount, long nowNanos) {
        this.maxWorkerTaskCount = maxWorkerTaskCount;
        this.floorProcessorCount = floorProcessorCount;
        tickNanos = nowNanos;
        restartNanos = nowNanos;
    }

    /** Returns false during the delay after a failure, in which every task runs in the node. */
    boolean isWorkerAvailable(long timeNanos) {
        return timeNanos - restartNanos >= 0;
    }

    List<Effect> handleInput(Input input, long timeNanos) {
        nowNanos = timeNanos;
        switch (input) {
            case TaskAdded(long taskId) -> pendingTasks.add(taskId);
            case TaskWithdrawn(long taskId) -> moveToNode(taskId);
            case TaskClosed(long taskId, long processorNanos) -> {
                takenOverTasks.remove(taskId);
                addDeficit(-processorNanos);
            }
            case WorkerReady _ -> {
                if (workerState == WorkerState.STARTING) {
                    workerState = WorkerState.READY;
                }
            }
            case WorkerAnswered(long taskId, boolean hasResult) -> recordAnswer(taskId, hasResult);
            case WorkerFailed(String reason) -> recordFailure(reason);
            case WorkerExited _ -> recordExit();
            case Tick(long processorNanos, Activity activity) -> recordTick(processorNanos, activity);
        }
        dispatchTasks();
        List<Effect> result = List.copyOf(effects);
        effects.clear();
        return result;
    }

    private void recordAnswer(long taskId, boolean hasResult) {
        if (!unansweredTasks.remove(taskId)) {
            recordFailure("it has answered task_id=" + taskId + ", which it was not sent");
            return;
        }
        blockedNanos = 0;
        if (hasResult && pendingTasks.remove(taskId)) {
            effects.add(new AcceptResult(taskId));
        } else {
            effects.add(new DiscardOutput(taskId));
            moveToNode(taskId);
        }
    }

    private void recordFailure(String reason) {
        if (isWorkerAlive()) {
            killWorker();
            effects.add(new ReportFailure(reason, restartDelayNanos));
            restartNanos = nowNanos + restartDelayNanos;
            restartDelayNanos = Math.min(RESTART_DELAY_FACTOR * restartDelayNanos, MAX_RESTART_DELAY_NANOS);
        }
    }

    private void recordExit() {
        recordFailure("it has exited");
        workerState = WorkerState.ABSENT;
        // A task that the worker had is never sent again, because it could be the cause.
        while (!unansweredTasks.isEmpty()) {
            long taskId = unansweredTasks.removeFirst();
            effects.add(new DiscardOutput(taskId));
            moveToNode(taskId);
        }
    }

    private void recordTick(long processorNanos, Activity activity) {
        long intervalNanos = nowNanos - tickNanos;
        tickNanos = nowNanos;
        if (processorNanos > 0) {
            lastRunNanos = nowNanos;
        }
        boolean isExcused = activity == Activity.WAITING_FOR_DISK && nowNanos - lastRunNanos < MAX_DISK_WAIT_NANOS;
        double entitledProcessors =
                isExcused ? 0 : Math.min(floorProcessorCount, PROCESSORS_PER_TASK * pendingTasks.size());
        addDeficit((long) (intervalNanos * entitledProcessors) - processorNanos);

        boolean isAnswerDue = workerState == WorkerState.STARTING || !unansweredTasks.isEmpty();
        if (isAnswerDue && !isExcused && activity != Activity.RUNNABLE) {
            // A longer interval means that the node was stopped itself.
            blockedNanos += Math.min(intervalNanos, MAX_DISK_WAIT_NANOS);
        }
        if (blockedNanos >= BLOCKED_TIMEOUT_NANOS) {
            recordFailure("it has been stopped or blocked for " + blockedNanos / 1_000_000 + " ms");
        } else if (isWorkerAlive() && pendingTasks.isEmpty() && nowNanos - lastUseNanos >= IDLE_TIMEOUT_NANOS) {
            killWorker();
            restartDelayNanos = MIN_RESTART_DELAY_NANOS;
        }
    }

    private void addDeficit(long nanos) {
        deficitNanos = Math.clamp(deficitNanos + nanos, -MAX_SURPLUS_NANOS, 2 * TAKEOVER_DEFICIT_NANOS);
    }

    private void dispatchTasks() {
        if (pendingTasks.isEmpty()) {
            return;
        }
        lastUseNanos = nowNanos;
        if (!isWorkerAvailable(nowNanos)) {
            List.copyOf(pendingTasks).forEach(this::moveToNode);
            return;
        }
        if (workerState == WorkerState.ABSENT) {
            workerState = WorkerState.STARTING;
            blockedNanos = 0;
            lastRunNanos = nowNanos;
            effects.add(new StartWorker());
        }
        if (deficitNanos >= TAKEOVER_DEFICIT_NANOS
                && takenOverTasks.size() * PROCESSORS_PER_TASK < floorProcessorCount) {
            takenOverTasks.add(pendingTasks.getFirst());
            moveToNode(pendingTasks.getFirst());
        }
        for (long taskId : pendingTasks) {
            if (workerState == WorkerState.READY
                    && unansweredTasks.size() < maxWorkerTaskCount
                    && unansweredTasks.add(taskId)) {
                effects.add(new SendTask(taskId));
            }
        }
    }

    private void moveToNode(long taskId) {
        if (pendingTasks.remove(taskId)) {
            if (workerState == WorkerState.READY && unansweredTasks.contains(taskId)) {
                effects.add(new CancelTask(taskId));
            }
            effects.add(new RunInNode(taskId));
        }
    }

    private boolean isWorkerAlive() {
        return workerState == WorkerState.STARTING || workerState == WorkerState.READY;
    }

    private void killWorker() {
        workerState = WorkerState.KILLED;
        effects.add(new KillWorker());
    }
}
