package io.quorate.cli.bench;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;

import io.quorate.cluster.GroupConfig;
import io.quorate.workload.Report;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.FleetLoad;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.load.LoadSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fleet",
        sortOptions = false,
        description = {
            "Load the orders table into many groups of --cluster, offer a skewed load, and check every group.",
            "Roll out the change and inject faults meanwhile; every node must be running again for the final check."
        })
final class FleetCommand extends WorkloadCommand {
    private static final int MIN_REQUESTS_PER_SECOND = 20;

    @Mixin
    private TableLoadOptions options = new TableLoadOptions();

    @Mixin
    private StopOptions stopOptions = new StopOptions();

    @Option(
            names = "--groups",
            paramLabel = "LIST|all",
            description = "The groups that this process loads (default: all).")
    private @Nullable String groupNames;

    @Option(
            names = "--peak-groups",
            paramLabel = "N",
            description = "The first N groups in the cluster file get the full rates (default: ${DEFAULT-VALUE}).")
    private int peakGroupCount = 2;

    @Option(
            names = "--skew-divisor",
            paramLabel = "D",
            description =
                    "The k-th other group gets 1/(D*k) of the full rates, and at least 20/s (default: ${DEFAULT-VALUE}).")
    private int skewDivisor = 10;

    @Option(names = "--router", description = "Send the load through the cluster's routers.")
    private boolean throughRouter;

    @Override
    Report runWorkload() {
        BenchSettings settings = options.createSettings(this);
        requireAtLeast("--skew-divisor", skewDivisor, 1);
        List<FleetLoad.GroupLoad> groups = selectGroups(groupNames).stream()
                .map(group -> new FleetLoad.GroupLoad(
                        new RunningGroup(getCluster(), group, getClient(), throughRouter).getEndpoints(),
                        computeLoad(group, settings.load())))
                .toList();
        return FleetLoad.runLoad(groups, settings, stopOptions::isFinished);
    }

    private LoadSettings computeLoad(GroupConfig group, LoadSettings peak) {
        int rank = getCluster().groups().indexOf(group) - peakGroupCount + 1;
        return rank <= 0
                ? peak
                : peak.withRates(
                        Math.max(MIN_REQUESTS_PER_SECOND, peak.writesPerSecond() / skewDivisor / rank),
                        Math.max(MIN_REQUESTS_PER_SECOND, peak.readsPerSecond() / skewDivisor / rank));
    }
}
