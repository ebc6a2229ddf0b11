package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import java.io.IOException;
import java.nio.file.Path;

/** Decides where, and how many times, the attempts of a task run. Thread-safe. */
@FunctionalInterface
interface TaskRunner {
    TaskRunner IN_NODE = PreparedTask::runInNode;

    /** Blocks until the files of the result are in {@code buildDirectory} and their contents are durable. */
    TaskResult runTask(PreparedTask task, TaskJob job, Path buildDirectory, WorkMeter meter) throws IOException;

    /** Returns whether the tasks for a table of {@code tableBytes} can now run in a worker process. */
    default boolean canUseWorker(long tableBytes) {
        return false;
    }

    /** Records that the build has discarded all its work as invalid. */
    default void recordInvalidAttempt() {}
}
