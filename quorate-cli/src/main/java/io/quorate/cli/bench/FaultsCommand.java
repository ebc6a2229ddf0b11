package io.quorate.cli.bench;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;
import static io.quorate.cli.common.OptionChecks.requirePercentage;

import io.quorate.cluster.MemoryProfile;
import io.quorate.workload.Report;
import io.quorate.workload.faults.Fault;
import io.quorate.workload.faults.FaultBench;
import io.quorate.workload.faults.FaultSettings;
import io.quorate.workload.faults.MigrationScenario;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.TargetGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        sortOptions = false,
        description = {
            "Record a client history through migrations and faults, and check it against each promise.",
            "With --cluster, no fault is injected: inject your own, and end them before the run ends."
        })
final class FaultsCommand extends WorkloadCommand {
    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Migrations, each with one fault (default: ${DEFAULT-VALUE}).")
    private int roundCount = 300;

    @Option(
            names = "--cut-over-percent",
            paramLabel = "N",
            description =
                    "The share of faults timed around the cut-over; the others hit the backfill (default: ${DEFAULT-VALUE}).")
    private int cutOverPercent = 75;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Default: all of ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--scenarios",
            paramLabel = "SCENARIO",
            split = ",",
            description = "How the migrations are run. Default: all of ${COMPLETION-CANDIDATES}.")
    private List<MigrationScenario> scenarios = new ArrayList<>();

    @Option(names = "--rows", paramLabel = "N", description = "Rows loaded (default: ${DEFAULT-VALUE}).")
    private int rowCount = 20_000;

    @Option(
            names = "--requests-per-second",
            paramLabel = "N",
            description = "On the primary; the replicas share as many (default: ${DEFAULT-VALUE}).")
    private int requestsPerSecond = 2000;

    @Option(
            names = "--additional-writes-per-second",
            paramLabel = "N",
            description = "From clients that only write (default: ${DEFAULT-VALUE}).")
    private int additionalWritesPerSecond;

    // Off by default, because its migrations shift the cut-overs at which the faults are aimed. Turn it on after a
    // change of locking or constraints (journal/foreign-keys.md).
    @Option(
            names = "--foreign-keys",
            description = "Also write and migrate tables with foreign keys, and look for orphans.")
    private boolean checksForeignKeys;

    @Option(names = "--history", paramLabel = "FILE", description = "Write the recorded history as JSON.")
    private @Nullable Path historyFile;

    @Option(names = "--group", paramLabel = "GROUP", description = "The group in --cluster (default: the first).")
    private @Nullable String groupName;

    @Option(
            names = "--memory-profile",
            paramLabel = "PROFILE",
            description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private MemoryProfile memoryProfile = MemoryProfile.STANDARD;

    @Mixin
    private StopOptions stopOptions = new StopOptions();

    @Override
    Report runWorkload() {
        FaultSettings settings = new FaultSettings(
                requireAtLeast("--rows", rowCount, 1),
                requireAtLeast("--requests-per-second", requestsPerSecond, 1),
                requireAtLeast("--additional-writes-per-second", additionalWritesPerSecond, 0),
                seed,
                requireAtLeast("--rounds", roundCount, 1),
                requirePercentage("--cut-over-percent", cutOverPercent),
                faults.isEmpty() ? List.of(Fault.values()) : faults,
                scenarios.isEmpty() ? List.of(MigrationScenario.values()) : scenarios,
                historyFile,
                this::logProgress,
                checksForeignKeys);
        RunningGroup runningGroup = findRunningGroup(groupName, false);
        if (runningGroup != null) {
            return FaultBench.runWithExternalFaults(runningGroup, settings, stopOptions::isFinished);
        }
        try (TargetGroup group = startTemporaryGroup(memoryProfile, false, false)) {
            return FaultBench.runWithFaults(group, settings);
        }
    }
}
