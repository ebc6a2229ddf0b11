package io.quorate.cli.bench;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.workload.Report;
import io.quorate.workload.bench.Demo;
import io.quorate.workload.group.TemporaryGroup;
import picocli.CommandLine.Command;

/** {@code quorate demo}. */
@Command(
        name = "demo",
        description = "Migrate a table on a temporary group through a crash and a failover, and check each promise.")
public final class DemoCommand extends WorkloadCommand {
    @Override
    Report runWorkload() {
        try (TemporaryGroup group = startTemporaryGroup(MemoryProfile.STANDARD, false, true)) {
            LocalCluster cluster = group.getCluster();
            logProgress("dashboard: "
                    + cluster.getCredentials()
                            .describeDashboard(
                                    cluster.getConfig().coordinators().getFirst()));
            return Demo.runDemo(
                    group, Demo.createSettings(Runtime.getRuntime().availableProcessors(), seed, this::logProgress));
        }
    }
}
