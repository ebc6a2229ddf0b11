package io.quorate.cli.bench;

import io.quorate.cli.common.OptionChecks;
import io.quorate.workload.Report;
import io.quorate.workload.bench.LongCopy;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "long-copy",
        sortOptions = false,
        description =
                "Migrate a table for an hour at peak load, through restarts, two absences, an erased disk and a pause.")
final class LongCopyCommand extends MigrationBenchCommand {
    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Scales the migration and its faults (default: 1h).")
    private Duration duration = Duration.ofHours(1);

    LongCopyCommand() {
        super(new TableLoadOptions(16_000_000));
    }

    @Override
    Report runWorkload() {
        OptionChecks.requireAtLeast("--duration in seconds", duration.toSeconds(), 60);
        requireNodeControl("run 'quorate bench main-job --no-faults'");
        return LongCopy.runCopy(this::openGroup, createSettings(), duration);
    }
}
