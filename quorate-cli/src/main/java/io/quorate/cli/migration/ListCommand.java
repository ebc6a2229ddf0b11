package io.quorate.cli.migration;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.TextFormat;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate migration list}. */
@Command(name = "list", description = "List migrations, oldest first.")
final class ListCommand extends ClusterCommand {
    private static final int MAX_STATEMENT_LENGTH = 50;

    record Result(List<MigrationReport> migrations) {}

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "One of queued, running, paused, blocked, ready, completed, rolled_back, unknown.")
    private @Nullable State state;

    @Option(names = "--groups", paramLabel = "LIST", description = "Comma-separated groups (default: all).")
    private @Nullable String groupNames;

    @Override
    protected void runCommand() {
        List<MigrationReport> reports = new MigrationClient(
                        getCluster(), getClient(), getTimeout(), this::printDiagnostic)
                .listMigrations(selectGroups(groupNames)).stream()
                        .filter(report -> state == null || report.state() == state)
                        .toList();
        TextTable table = new TextTable("ID", "STATE", "GROUPS", "PROGRESS", "STARTED", "STATEMENT");
        for (MigrationReport report : reports) {

            String statement = report.statement().replaceAll("\\s+", " ");
            table.addRow(
                    report.id(),
                    report.state(),
                    MigrationText.describeGroups(report),
                    TextFormat.formatPercent(report.progress()),
                    report.startedAt().truncatedTo(ChronoUnit.SECONDS),
                    statement.length() > MAX_STATEMENT_LENGTH
                            ? statement.substring(0, MAX_STATEMENT_LENGTH) + "..."
                            : statement);
        }
        printResult(new Result(reports), table.toString());
    }
}
