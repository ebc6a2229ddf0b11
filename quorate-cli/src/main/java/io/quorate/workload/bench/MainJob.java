package io.quorate.workload.bench;

import io.quorate.workload.Report;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.function.Supplier;

/** The main job: one migration without faults, and one whose faults are timed by the first one's duration. */
public final class MainJob {
    /**
     * Both runs of the main job.
     *
     * @param rowsPerSecond of the run with faults
     */
    public record Result(
            boolean valid,
            long rowsPerSecond,
            double t0Seconds,
            double timeWithFaultsOverT0,
            MigrationResult withoutFaults,
            MigrationResult withFaults)
            implements Report {
        @Override
        public String formatText() {
            return "Without faults: %s%nWith faults: %s%nmain job: %d rows/s, %.2f times T0, %s%n"
                    .formatted(
                            withoutFaults.formatText(),
                            withFaults.formatText(),
                            rowsPerSecond,
                            timeWithFaultsOverT0,
                            MigrationResult.formatVerdict(valid, withoutFaults.isVoid() || withFaults.isVoid()));
        }
    }

    private MainJob() {}

    /** Closes the first run's group before it opens the second's, so that the disk holds one table at a time. */
    public static Result runJob(Supplier<TargetGroup> groups, BenchSettings settings) {
        MigrationResult withoutFaults = MigrationRun.runWithoutFaults(groups, settings);
        settings.log().accept("T0=%.3f s".formatted(withoutFaults.seconds()));
        MigrationResult withFaults = runWithFaults(
                groups,
                settings.withSeed(settings.seed() + 1),
                Duration.ofMillis(Math.round(withoutFaults.seconds() * 1000)));
        return new Result(
                withoutFaults.valid() && withFaults.valid(),
                withFaults.rowsPerSecond(),
                withoutFaults.seconds(),
                withFaults.seconds() / withoutFaults.seconds(),
                withoutFaults,
                withFaults);
    }

    /** Runs only the second half of the job, with a known {@code t0}. */
    public static MigrationResult runWithFaults(Supplier<TargetGroup> groups, BenchSettings settings, Duration t0) {
        return MigrationRun.runWithFaults(groups, settings, new MainJobFaults(t0));
    }
}
