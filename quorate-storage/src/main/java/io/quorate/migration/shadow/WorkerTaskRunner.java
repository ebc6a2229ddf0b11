package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.worker.BuildWorker;
import java.io.IOException;
import java.nio.file.Path;

/** Offers the tasks of one build to the node's worker process, unless the build is small or urgent. Thread-safe. */
final class WorkerTaskRunner implements TaskRunner {
    private final BuildWorker worker;
    private final Throttle throttle;
    private volatile boolean hasInvalidAttempt;

    WorkerTaskRunner(BuildWorker worker, Throttle throttle) {
        this.worker = worker;
        this.throttle = throttle;
    }

    @Override
    public boolean canUseWorker(long tableBytes) {
        return !hasInvalidAttempt && worker.isAvailableFor(tableBytes);
    }

    /** The worker could have been the cause. */
    @Override
    public void recordInvalidAttempt() {
        hasInvalidAttempt = true;
    }

    @Override
    public TaskResult runTask(PreparedTask task, TaskJob job, Path buildDirectory, WorkMeter meter) throws IOException {
        if (!throttle.usesWorker() || task.getInput().needsStore()) {
            return task.runInNode(job, buildDirectory, meter);
        }
        return worker.runTask(new BuildWorker.Task<TaskResult>() {
            @Override
            public byte[] encodeJob() {
                return job.encode();
            }

            @Override
            public byte[] encodeInput() {
                return task.getInput().encode();
            }

            @Override
            public Path getOutputDirectory() {
                return buildDirectory;
            }

            @Override
            public boolean isWithdrawn() {
                return throttle.isUrgent() || throttle.isCancelled();
            }

            @Override
            public TaskResult acceptResult(byte[] result, long processorNanos) {
meter.recordWorkerTime(processorNanos);
                return TaskResult.decode(task.getInput().task().number(), result, buildDirectory);
            }

            @Override
            public TaskResult runInNode() throws IOException {
                throttle.checkNotCancelled();
                return task.runInNode(job, buildDirectory, meter);
            }
        });
    }
}
