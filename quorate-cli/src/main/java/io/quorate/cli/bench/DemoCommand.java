package io.quorate.cli.bench;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.workload.Report;
import io.quorate.workload.bench.Demo;
import io.quorate.workload.group.TemporaryGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/** {@code quorate demo}. */
@Command(
        name = "demo",
        modelTransformer = DemoCommand.ClusterOptionRemover.class,
        description = "Migrate a table on a temporary group through a crash and a failover, and check each promise.")
public final class DemoCommand extends WorkloadCommand {
    /** With fewer cores, the optimizing compilers of five JVMs in the standard profile would take most of the CPU. */
    private static final int MIN_STANDARD_PROFILE_CORE_COUNT = 12;

    /** The demo kills nodes, so it never addresses a running cluster. */
    static final class ClusterOptionRemover implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            return command.remove(command.findOption("--cluster"));
        }
    }

    @Override
    Report runWorkload() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        MemoryProfile profile =
                coreCount < MIN_STANDARD_PROFILE_CORE_COUNT ? MemoryProfile.SMALL : MemoryProfile.STANDARD;
        try (TemporaryGroup group = startTemporaryGroup(profile, false, true)) {
            LocalCluster cluster = group.getCluster();
            logProgress("dashboard: "
                    + cluster.getCredentials()
                            .describeDashboard(
                                    cluster.getConfig().coordinators().getFirst()));
            return Demo.runDemo(group, Demo.createSettings(coreCount, seed, this::logProgress));
        }
    }
}
