package io.quorate.cli.migration;

import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate migration show}, and the arguments that the controls share with it. */
@Command(
        name = "show",
        description =
                "Show the state of each group, or with one group the phase, progress and wait reason of each node.")
class ShowCommand extends ReportingCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "The migration id.")
    private String id = "";

    @Option(
            names = "--groups",
            paramLabel = "LIST",
            description = "Comma-separated groups (default: all groups of the migration).")
    private @Nullable String groupNames;

    @Override
    protected final void runCommand() {
        handleMigration(createMigrationClient(), id, selectGroups(groupNames));
    }

    void handleMigration(MigrationClient client, String migrationId, List<GroupConfig> groups) {
        reportMigration(client, sendRequest(client, migrationId, groups), groups);
    }

    MigrationReport sendRequest(MigrationClient client, String migrationId, List<GroupConfig> groups) {
        return client.showMigration(migrationId, groups);
    }
}
