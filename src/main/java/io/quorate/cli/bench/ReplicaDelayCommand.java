package io.quorate.cli.bench;

import io.quorate.workload.Report;
import io.quorate.workload.bench.ReplicaDelayBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "replica-delay",
        sortOptions = false,
        description = "Measure how much one dead and one lagging replica each delay a migration.")
final class ReplicaDelayCommand extends GroupBenchCommand {
    @Mixin
    private TableLoadOptions options = new TableLoadOptions();

    @Override
    Report runWorkload() {
        requireTemporaryGroup("run 'quorate bench main-job --no-faults'");
        return ReplicaDelayBench.measureDelays(this::openGroup, options.createSettings(this));
    }
}
