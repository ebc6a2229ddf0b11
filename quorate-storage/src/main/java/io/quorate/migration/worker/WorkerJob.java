package io.quorate.migration.worker;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import java.io.IOException;
import java.nio.file.Path;

/** The code for the tasks of one job, in the worker process. Implementations are thread-safe. */
@FunctionalInterface
public interface WorkerJob {
    /** Returns the encoded result. Writes only into {@code outputDirectory}, and fsyncs those files. */
    byte[] runTask(byte[] input, Path outputDirectory, WorkMeter meter) throws IOException;
}
