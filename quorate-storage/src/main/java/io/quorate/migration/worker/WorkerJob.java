package io.quorate.migration.worker;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.platform.FileAccess;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The tasks of one job, in the worker process.
 *
 * @param fileAccess for the files that a task creates through its meter
 */
public record WorkerJob(FileAccess fileAccess, TaskFunction function) {
    /** Implementations are thread-safe. */
    @FunctionalInterface
    public interface TaskFunction {
        /** Returns the encoded result. Writes only into {@code outputDirectory}, and fsyncs those files. */
        byte[] runTask(byte[] input, Path outputDirectory, WorkMeter meter) throws IOException;
    }
}
