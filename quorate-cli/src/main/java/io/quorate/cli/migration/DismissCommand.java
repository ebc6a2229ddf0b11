package io.quorate.cli.migration;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.admin.migration.MigrationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate migration dismiss}. */
@Command(
        name = "dismiss",
        description =
                "Accept the layouts that a halted or cancelled rollout has left, so that it is no longer a problem.")
final class DismissCommand extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The rollout id.")
    private String id = "";

    @Override
    protected void runCommand() {
        MigrationReport report =
                new MigrationClient(getCluster(), getClient(), getTimeout(), this::printDiagnostic).dismissRollout(id);
        printResult(report, MigrationText.formatReport(report));
    }
}
