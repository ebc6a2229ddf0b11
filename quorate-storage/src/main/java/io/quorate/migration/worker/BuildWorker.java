package io.quorate.migration.worker;

import static java.util.Objects.requireNonNull;

import io.quorate.base.PeriodicTask;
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
import io.quorate.migration.worker.WorkerMessage.Hello;
import io.quorate.migration.worker.WorkerMessage.RunTask;
import io.quorate.migration.worker.WorkerMessage.TaskDone;
import io.quorate.migration.worker.WorkerMessage.TaskFailed;
import io.quorate.platform.IdleProcess.Activity;
import io.quorate.platform.IoBudget;
import io.quorate.platform.ThreadUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in a node's worker process where it can, and otherwise on the calling thread. It executes the effects of a
 * {@link TaskDispatcher}. Thread-safe.
 */
public final class BuildWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildWorker.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final long WITHDRAWAL_POLL_MILLIS = 50;

    /** A task, with the two ways to run it. */
    public interface Task<T> {
        /** Returns what the tasks of a job share, from which the worker creates a {@link WorkerJob}. */
        byte[] encodeJob();

        byte[] encodeInput();

        /** Returns the directory into which the worker's files are moved. */
        Path getOutputDirectory();

        /** Returns true once the task must not wait for the worker any longer. */
        boolean isWithdrawn();

        /** {@code processorNanos} is the time that the worker has used for {@code result}. */
        T acceptResult(byte[] result, long processorNanos);

        T runInNode() throws IOException;
    }

    /** Counts since the start of the node. */
    public record Statistics(
            boolean isRunning, long workerTaskCount, long nodeTaskCount, long failureCount, long processorNanos) {}

    /** {@code result} completes empty if the node must run the task. */
    private record OpenTask(RunTask request, CompletableFuture<Optional<TaskDone>> result) {}

    private final WorkerSettings settings;
    private final IoBudget ioBudget;
    private final OutputDirectories outputs;
    private final String buildId = WorkerSettings.readBuildId();
    private final TaskDispatcher dispatcher;
    private final Map<Long, OpenTask> openTasks = new HashMap<>();
    private final PeriodicTask ticker;
    private @Nullable WorkerProcess process;
    private @Nullable TaskDone receivedResult;
    private boolean isClosed;
    private long lastTaskId;
    private long workerTaskCount;
    private long nodeTaskCount;
    private long failureCount;
    private long processorNanos;

    /** Deletes what an earlier run has left in {@code directory}, which is on the file system of the tasks' outputs. */
    public BuildWorker(WorkerSettings settings, Path directory, IoBudget ioBudget) {
        this.settings = settings;
        this.ioBudget = ioBudget;
        outputs = new OutputDirectories(directory);
        dispatcher = new TaskDispatcher(settings.maxTaskCount(), settings.floorProcessorCount(), System.nanoTime());
        ticker = PeriodicTask.start("watch worker", TICK_INTERVAL, this::sampleProcess);
    }

    /** Returns whether tasks on a table of {@code tableBytes} would now be offered to the worker. */
    public synchronized boolean isAvailableFor(long tableBytes) {
        return io.quorate.platform.Tune.get("worker", 1) > 0 && tableBytes >= settings.minTableBytes() && !isClosed && dispatcher.isWorkerAvailable(System.nanoTime());
    }

    /** Returns the id of the worker process, if one is running. */
    public synchronized OptionalLong findPid() {
        return process == null ? OptionalLong.empty() : process.findPid();
    }

    public synchronized Statistics getStatistics() {
        return new Statistics(process != null, workerTaskCount, nodeTaskCount, failureCount, processorNanos);
    }

    /** Returns once the task's files are in its output directory, which the caller has yet to fsync. */
    public <T> T runTask(Task<T> task) throws IOException {
        long startNanos = ThreadUsage.readProcessorNanos();
        byte[] job = task.encodeJob();
        byte[] input = task.encodeInput();
        OpenTask open = addTask(taskId -> new RunTask(taskId, job, input, outputs.resolveDirectory(taskId)));
        long taskId = open.request().taskId();
        try {
            Optional<TaskDone> result = awaitResult(open, task::isWithdrawn);
            return result.isPresent() && outputs.tryMoveFiles(taskId, task.getOutputDirectory())
                    ? task.acceptResult(result.get().result(), result.get().processorNanos())
                    : task.runInNode();
        } finally {
            closeTask(taskId, ThreadUsage.readProcessorNanos() - startNanos);
        }
    }

    /** Treats a running worker as failed: the node runs its tasks, and each later start waits longer. */
    public void killProcess(String reason) {
        handleInput(new TaskDispatcher.WorkerFailed(reason));
    }

    /** Kills the worker. Tasks that are still open run in the node. */
    @Override
    public synchronized void close() {
        isClosed = true;
        ticker.close();
        Optional.ofNullable(process).ifPresent(WorkerProcess::kill);
        openTasks.values().forEach(task -> task.result().complete(Optional.empty()));
    }

    private synchronized OpenTask addTask(Function<Long, RunTask> requestCreator) {
        OpenTask task = new OpenTask(requestCreator.apply(++lastTaskId), new CompletableFuture<>());
        openTasks.put(lastTaskId, task);
        if (isClosed) {
            task.result().complete(Optional.empty());
        }
        handleInput(new TaskDispatcher.TaskAdded(lastTaskId));
        return task;
    }

    private Optional<TaskDone> awaitResult(OpenTask task, BooleanSupplier isWithdrawn) {
        while (true) {
            try {
                return task.result().get(WITHDRAWAL_POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                if (isWithdrawn.getAsBoolean()) {
                    handleInput(new TaskDispatcher.TaskWithdrawn(task.request().taskId()));
                }
            } catch (ExecutionException | InterruptedException e) {
                throw new CancellationException("the wait for the build worker ended with " + e);
            }
        }
    }

    private synchronized void closeTask(long taskId, long nodeProcessorNanos) {
        handleInput(new TaskDispatcher.TaskWithdrawn(taskId));
        handleInput(new TaskDispatcher.TaskClosed(taskId, nodeProcessorNanos));
        openTasks.remove(taskId);
    }

    private void sampleProcess() {
        WorkerProcess sampled;
        synchronized (this) {
            sampled = process;
        }
        TaskDispatcher.Tick tick =
                sampled == null ? new TaskDispatcher.Tick(0, Activity.BLOCKED) : sampled.takeSample();
        synchronized (this) {
            processorNanos += tick.processorNanos();
            handleInput(tick);
        }
    }

    private synchronized void handleInput(Input input) {
        if (!isClosed) {
            dispatcher.handleInput(input, System.nanoTime()).forEach(this::executeEffect);
        }
    }

    private void executeEffect(Effect effect) {
        switch (effect) {
            case StartWorker _ -> {
                process = new WorkerProcess(ioBudget, new ProcessListener());
                process.start(settings.command(), buildId);
            }
            case KillWorker _ -> Optional.ofNullable(process).ifPresent(WorkerProcess::kill);
            case SendTask(long taskId) ->
                requireNonNull(process).sendMessage(getTask(taskId).request(), () -> outputs.createDirectory(taskId));
            case CancelTask(long taskId) -> requireNonNull(process).sendMessage(new WorkerMessage.CancelTask(taskId));
            case AcceptResult(long taskId) -> {
                workerTaskCount++;
                getTask(taskId).result().complete(Optional.of(requireNonNull(receivedResult)));
            }
            case DiscardOutput(long taskId) -> outputs.deleteDirectoryLater(taskId);
            case RunInNode(long taskId) -> {
                nodeTaskCount++;
                getTask(taskId).result().complete(Optional.empty());
            }
            case ReportFailure(String reason, long restartDelayNanos) -> {
                failureCount++;
                LOG.warn(
                        "the build worker has failed: {}; the node runs all tasks for the next {} s",
                        reason,
                        TimeUnit.NANOSECONDS.toSeconds(restartDelayNanos));
            }
        }
    }

    private OpenTask getTask(long taskId) {
        return requireNonNull(openTasks.get(taskId));
    }

    private final class ProcessListener implements WorkerProcess.Listener {
        @Override
        public void handleMessage(WorkerMessage message) throws IOException {
            synchronized (BuildWorker.this) {
                switch (message) {
                    case Hello _ -> handleInput(new TaskDispatcher.WorkerReady());
                    case TaskDone done -> {
                        receivedResult = done;
                        handleInput(new TaskDispatcher.WorkerAnswered(done.taskId(), true, done.processorNanos()));
                        receivedResult = null;
                    }
                    case TaskFailed(long taskId, String error) -> {
                        OpenTask task = openTasks.get(taskId);
                        if (task != null && !task.result().isDone()) {
                            LOG.info("the node repeats a task that has failed in the build worker: {}", error);
                        }
                        handleInput(new TaskDispatcher.WorkerAnswered(taskId, false, 0));
                    }
                    default -> throw new IOException("unexpected message " + message);
                }
            }
        }

        @Override
        public void handleFailure(String reason) {
            handleInput(new TaskDispatcher.WorkerFailed(reason));
        }

        @Override
        public void handleExit() {
            synchronized (BuildWorker.this) {
                process = null;
                handleInput(new TaskDispatcher.WorkerExited());
            }
        }
    }
}
