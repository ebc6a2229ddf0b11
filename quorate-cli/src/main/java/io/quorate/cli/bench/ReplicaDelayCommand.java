package io.quorate.cli.bench;

import io.quorate.workload.Report;
import io.quorate.workload.bench.ReplicaDelayBench;
import picocli.CommandLine.Command;

@Command(
        name = "replica-delay",
        sortOptions = false,
        description = "Measure how much one dead and one lagging replica each delay a migration.")
final class ReplicaDelayCommand extends MigrationBenchCommand {
    ReplicaDelayCommand() {
        super(new TableLoadOptions());
    }

    @Override
    Report runWorkload() {
        requireNodeControl("run 'quorate bench main-job --no-faults'");
        return ReplicaDelayBench.measureDelays(this::openGroup, createSettings());
    }
}
