package io.quorate.cli.migration;

import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import io.quorate.cluster.security.Credentials;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate migration start}. */
@Command(name = "start", description = "Start a migration and print its id.")
final class StartCommand extends ReportingCommand {

    @Parameters(paramLabel = "STATEMENT", description = "An ALTER TABLE, CREATE INDEX or DROP INDEX statement.")
    private String statement = "";

    @Option(names = "--database", required = true, paramLabel = "NAME", description = "The database of the table.")
    private String database = "";

    @Option(
            names = "--groups",
            paramLabel = "LIST|all",
            description = "Comma-separated groups; optional if the cluster has one. Several groups need a coordinator.")
    private @Nullable String groupNames;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The migration id (default: generated). Repeating the command with the same id is safe.")
    private @Nullable String id;

    @Option(
            names = "--dry-run",
            description =
                    "Report the method, disk space, time, rows that would not fit and schema drift, and change nothing. Exits with 1 on a conflict, and 3 on a refusal.")
    private boolean dryRun;

    @Option(names = "--postpone-cut-over", description = "Stay ready until 'quorate migration complete'.")
    private boolean postponeCutOver;

    @Option(
            names = "--max-rows-per-second",
            paramLabel = "N",
            description = "Limit the build rate on each node (default: 0, no limit).")
    private long maxRowsPerSecond;

    @Option(
            names = "--on-conflict",
            paramLabel = "rollback|wait",
            description = "What to do when a row does not fit the new layout (default: rollback).")
    private MigrationRequest.OnConflict onConflict = MigrationRequest.OnConflict.ROLLBACK;

    @Option(
            names = "--canary",
            paramLabel = "N",
            description = "Finish N groups before starting the others (default: 0).")
    private int canaryCount;

    @Option(
            names = "--max-concurrent-groups",
            paramLabel = "N",
            description =
                    "The number of groups that migrate at once (default: as many as the load on their hosts allows).")
    private @Nullable Integer maxConcurrentGroups;

    @Mixin
    private DataLossOption dataLoss = new DataLossOption();

    @Override
    protected void runCommand() {
        if (groupNames == null && getCluster().groups().size() > 1) {
            throw OperationException.ofInvalidInput("the cluster has %d groups; pass --groups LIST or --groups all"
                    .formatted(getCluster().groups().size()));
        }
        List<GroupConfig> groups = selectGroups(groupNames);
        RolloutApi.StartRequest request = createRequest(groups);
        if (!dataLoss.isAccepted()) {
            new DataLossCheck(getClient(), groups, getTimeout())
                    .checkGroups(
                            guard -> guard.checkStatement(request.migration().id(), database, statement));
        }
        if (dryRun) {
            reportDryRun(groups, MigrationApi.DRY_RUN, request.migration());
        } else {
            MigrationClient client = createMigrationClient();
            Optional<MigrationReport> repeated =
                    id != null && groups.size() == 1 ? client.findRepeatedRollout(request) : Optional.empty();
            MigrationReport report = repeated.orElseGet(() -> client.startMigration(request));
            if (report.state() == GroupMigration.State.ROLLED_BACK) {
                setFailure(OperationException.Kind.FAILED);
            }
            reportMigration(client, report, groups);
        }
    }

    private RolloutApi.StartRequest createRequest(List<GroupConfig> groups) {
        String migrationId = Objects.requireNonNullElseGet(
                id, () -> "m" + Credentials.generateSecret().substring(0, 10));
        try {
            MigrationRequest migration = new MigrationRequest(
                            Names.validateName(migrationId),
                            database,
                            statement,
                            postponeCutOver,
                            maxRowsPerSecond,
                            onConflict)
                    .withAcceptDataLoss(dataLoss.isAccepted());
            return new RolloutApi.StartRequest(
                    migration,
                    groups.stream().map(GroupConfig::name).toList(),
                    canaryCount,
                    Objects.requireNonNullElse(maxConcurrentGroups, groups.size()),
                    maxConcurrentGroups == null);
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid option: " + e.getMessage());
        }
    }
}
