package io.quorate.cli.bench;

import io.quorate.workload.Report;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.LoadBench;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        sortOptions = false,
        description = "Measure latency and CPU use at a steady load, or find the highest rate.")
final class LoadCommand extends ColdBenchCommand {
    @Mixin
    private TableLoadOptions options = new TableLoadOptions();

    @Option(names = "--duration", paramLabel = "DURATION", description = "Time measured at each rate (default: 10s).")
    private Duration duration = Duration.ofSeconds(10);

    @Option(
            names = "--find-highest",
            paramLabel = "writes|reads",
            description =
                    "Offer only these, and raise their rate while p99 stays under 25 ms and the replicas keep up.")
    private LoadBench.@Nullable RequestKind raised;

    @Override
    Report runWorkload() {
        BenchSettings settings = options.createSettings(this);
        try (TargetGroup group = openGroup()) {
            return LoadBench.measureLoad(group, settings, duration, raised);
        }
    }
}
