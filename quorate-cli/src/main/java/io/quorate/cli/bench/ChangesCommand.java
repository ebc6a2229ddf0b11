package io.quorate.cli.bench;

import io.quorate.base.OperationException;
import io.quorate.workload.Report;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.bench.ChangeBench;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableShape;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        sortOptions = false,
        description = "Time kinds of layout change under load, one after another on one table, each after its dry run.")
final class ChangesCommand extends GroupBenchCommand {
    @Mixin
    private TableLoadOptions options = new TableLoadOptions(TableShape.EXTENDED);

    @Parameters(paramLabel = "KIND", description = "The changes, in order (default: all but main_job).")
    private List<TableChange> changes = new ArrayList<>();

    @Override
    Report runWorkload() {
        BenchSettings settings = options.createSettings(this);
        if (settings.change() != TableChange.MAIN_JOB) {
            throw OperationException.ofInvalidInput(
                    "--change does not apply to this benchmark; list the kinds as arguments");
        }
        try (TargetGroup group = openGroup()) {
            return ChangeBench.measureChanges(
                    group,
                    settings,
                    changes.isEmpty() ? List.copyOf(EnumSet.complementOf(EnumSet.of(TableChange.MAIN_JOB))) : changes);
        }
    }
}
