package io.quorate.cli.bench;

import io.quorate.base.OperationException;
import io.quorate.workload.Report;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.MainJob;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "main-job",
        sortOptions = false,
        description =
                "Migrate a table at peak load: once without faults, then through a lagging replica, two crashes and a failover.")
final class MainJobCommand extends MigrationBenchCommand {
    @Option(names = "--no-faults", description = "Run only the migration without faults.")
    private boolean withoutFaults;

    @Option(
            names = "--t0",
            paramLabel = "DURATION",
            description = "Run only the migration with faults, timed as if the first run had taken this long.")
    private @Nullable Duration t0;

    @Option(
            names = "--control",
            negatable = true,
            description =
                    "Repeat the last run's load and faults without a migration (default: unless --no-faults or --t0 is given).")
    private @Nullable Boolean control;

    MainJobCommand() {
        super(new TableLoadOptions());
    }

    @Override
    Report runWorkload() {
        BenchSettings settings = createSettings();
        if (withoutFaults && t0 != null) {
            throw OperationException.ofInvalidInput("--no-faults cannot be combined with --t0");
        }
        if (!withoutFaults) {
            requireNodeControl("pass --no-faults");
        }
        boolean isWholeJob = !withoutFaults && t0 == null;
        boolean hasControl = Objects.requireNonNullElse(control, isWholeJob);
        return isWholeJob
                ? MainJob.runJob(this::openGroup, settings, hasControl)
                : MainJob.runHalf(this::openGroup, settings, t0, hasControl);
    }
}
