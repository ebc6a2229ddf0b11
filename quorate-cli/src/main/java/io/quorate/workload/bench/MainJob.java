package io.quorate.workload.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The main job: one migration without faults, and one whose faults are timed by the first one's duration. */
public final class MainJob {
    /**
     * Both runs of the main job. If a timeout ends it early, the figures of a migration that did not complete are null.
     *
     * @param rowsPerSecond of the run with faults
     */
    public record Result(
            boolean valid,
            @Nullable Long rowsPerSecond,
            @Nullable Double t0Seconds,
            @Nullable Double timeWithFaultsOverT0,
            MigrationResult withoutFaults,
            @Nullable MigrationResult withFaults)
            implements Report {
        @Override
        public String formatText() {
            return "Without faults: %s%n%smain job: %s, %s%n"
                    .formatted(
                            withoutFaults.formatText(),
                            withFaults == null ? "" : "With faults: %s%n".formatted(withFaults.formatText()),
                            rowsPerSecond == null
                                    ? "timed out"
                                    : "%d rows/s, %.2f times T0".formatted(rowsPerSecond, timeWithFaultsOverT0),
                            MigrationResult.formatVerdict(
                                    valid, withoutFaults.isVoid() || (withFaults != null && withFaults.isVoid())));
        }
    }

    /**
     * A result with its control, which explains a miss and excuses none.
     *
     * @param control null if none was requested, or a timeout prevented it
     */
    public record ControlledResult(
            @JsonUnwrapped Report result, @Nullable MigrationResult control) implements Report {
        /** The control's limits do not count, but a wrong answer in it does. */
        @Override
        public boolean valid() {
            return result.valid()
                    && (control == null
                            || Check.areAllPassed(control.correctness().listViolationChecks()));
        }

        @Override
        public String formatText() {
            return (control == null ? "" : "Control: %s%n".formatted(control.formatText())) + result.formatText();
        }
    }

    private MainJob() {}

    /** Closes each run's group before it opens the next, so that the disk holds one table at a time. */
    public static ControlledResult runJob(Supplier<TargetGroup> groups, BenchSettings settings, boolean hasControl) {
        MigrationResult first = MigrationRun.runWithoutFaults(groups, settings);
        if (first.outcome() != MigrationResult.Outcome.COMPLETED) {
            return new ControlledResult(new Result(false, null, null, null, first, null), null);
        }
        settings.log().accept("T0=%.3f s".formatted(first.seconds()));
        BenchSettings secondSettings = settings.withSeed(settings.seed() + 1);
        FaultPlan plan = new MainJobFaults(first.getDuration());
        MigrationResult second =
                MigrationRun.tryRun(groups, secondSettings, plan, null).orElse(null);
        if (second == null || second.outcome() != MigrationResult.Outcome.COMPLETED) {
            return new ControlledResult(new Result(false, null, first.seconds(), null, first, second), null);
        }
        return new ControlledResult(
                new Result(
                        first.valid() && second.valid(),
                        second.rowsPerSecond(),
                        first.seconds(),
                        second.seconds() / first.seconds(),
                        first,
                        second),
                hasControl ? runControl(groups, secondSettings, plan, second) : null);
    }

    /** Runs one half of the job: the second if {@code t0} is given, and otherwise the first. */
    public static ControlledResult runHalf(
            Supplier<TargetGroup> groups, BenchSettings settings, @Nullable Duration t0, boolean hasControl) {
        FaultPlan plan = t0 == null ? new FaultPlan.None() : new MainJobFaults(t0);
        MigrationResult result = System.getenv("CONTROL") != null
                ? MigrationRun.tryRun(groups, settings, plan, Duration.ofSeconds(Long.parseLong(System.getenv("CONTROL")))).orElseThrow()
                : MigrationRun.runWithFaults(groups, settings, plan);
        return new ControlledResult(result, hasControl ? runControl(groups, settings, plan, result) : null);
    }

    /** Repeats the data, load, faults and duration of {@code result} without its migration. */
    private static @Nullable MigrationResult runControl(
            Supplier<TargetGroup> groups, BenchSettings settings, FaultPlan plan, MigrationResult result) {
        if (result.outcome() != MigrationResult.Outcome.COMPLETED) {
            return null;
        }
        settings.log().accept("control: %.3f s without a migration".formatted(result.seconds()));
        return MigrationRun.tryRun(groups, settings, plan, result.getDuration()).orElse(null);
    }
}
