package io.quorate.cli.bench;

import io.quorate.base.Deadline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The end of a run whose faults come from outside the command. */
final class StopOptions {
    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long the load runs on --cluster (default: 5m).")
    private Duration duration = Duration.ofMinutes(5);

    @Option(
            names = "--stop-file",
            paramLabel = "FILE",
            description = "End the load on --cluster early, once this file exists.")
    private @Nullable Path stopFile;

    private @Nullable Deadline deadline;

    /** The duration counts from the first call. */
    boolean isFinished() {
        if (deadline == null) {
            deadline = Deadline.after(duration);
        }
        return deadline.isExpired() || (stopFile != null && Files.exists(stopFile));
    }
}
