package io.quorate.cli.bench;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;

import io.quorate.base.OperationException;
import io.quorate.workload.Report;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.FailoverBench;
import io.quorate.workload.group.TargetGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        sortOptions = false,
        description = "Measure the gap in acknowledged writes when the primary is replaced under load.")
final class FailoverGapCommand extends GroupBenchCommand {
    @Mixin
    private TableLoadOptions options = new TableLoadOptions();

    @Option(
            names = "--variant",
            paramLabel = "VARIANT",
            description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private FailoverBench.Variant variant = FailoverBench.Variant.KILL;

    @Option(names = "--runs", paramLabel = "N", description = "Faults measured (default: ${DEFAULT-VALUE}).")
    private int runCount = 20;

    @Override
    Report runWorkload() {
        BenchSettings settings = options.createSettings(this);
        requireAtLeast("--runs", runCount, 1);
        if (variant == FailoverBench.Variant.KILL || variant == FailoverBench.Variant.BACKLOG) {
            requireNodeControl("pass --variant switchover");
        } else if (variant != FailoverBench.Variant.SWITCHOVER) {
            requireTemporaryGroup("pass --variant switchover");
        }
        if (variant == FailoverBench.Variant.RESET && !isThroughRouter()) {
            throw OperationException.ofInvalidInput("--variant reset needs --router");
        }
        try (TargetGroup group = openGroup()) {
            return FailoverBench.measureGaps(group, settings, variant, runCount);
        }
    }
}
