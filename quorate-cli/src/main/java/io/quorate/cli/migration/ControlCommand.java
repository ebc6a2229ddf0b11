package io.quorate.cli.migration;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;

import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that apply one {@link Action} to a migration and then show it. */
abstract class ControlCommand extends ShowCommand {
    private final Action action;

    ControlCommand(Action action) {
        this.action = action;
    }

    @Override
    final MigrationReport sendRequest(MigrationClient client, String migrationId, List<GroupConfig> groups) {
        MigrationReport report = client.controlMigration(createRequest(migrationId), groups);
        if ((action == Action.RETRY || action == Action.REVERT) && report.state() == GroupMigration.State.ROLLED_BACK) {
            setFailure(OperationException.Kind.FAILED);
        }
        return report;
    }

    MigrationApi.ControlRequest createRequest(String migrationId) {
        return new MigrationApi.ControlRequest(migrationId, action, 0);
    }

    /** Returns the check of the groups of {@code report} that are in {@code state}. */
    final DataLossCheck createLossCheck(MigrationReport report, GroupMigration.State state) {
        return new DataLossCheck(
                getClient(),
                report.groups().stream()
                        .filter(group -> group.state() == state)
                        .map(group -> getCluster().getGroup(group.group()))
                        .toList(),
                getTimeout());
    }

    @Command(name = "pause", description = "Suspend the backfill and the cut-over, and keep the finished work.")
    static final class Pause extends ControlCommand {
        Pause() {
            super(Action.PAUSE);
        }
    }

    @Command(name = "resume", description = "Continue a paused migration.")
    static final class Resume extends ControlCommand {
        Resume() {
            super(Action.RESUME);
        }
    }

    @Command(name = "cancel", description = "Roll back in the groups that have not cut over.")
    static final class Cancel extends ControlCommand {
        Cancel() {
            super(Action.CANCEL);
        }
    }

    @Command(name = "complete", description = "Allow a postponed cut-over.")
    static final class Complete extends ControlCommand {
        Complete() {
            super(Action.COMPLETE);
        }
    }

    @Command(name = "retry", description = "Run a rolled-back migration again.")
    static final class Retry extends ControlCommand {
        @Mixin
        private DataLossOption dataLoss = new DataLossOption();

        Retry() {
            super(Action.RETRY);
        }

        @Override
        MigrationApi.ControlRequest createRequest(String migrationId) {
            return super.createRequest(migrationId).withAcceptDataLoss(dataLoss.isAccepted());
        }

        @Override
        void handleMigration(MigrationClient client, String migrationId, List<GroupConfig> groups) {
            if (!dataLoss.isAccepted()) {
                MigrationReport report = client.showMigration(migrationId, groups);
                createLossCheck(report, GroupMigration.State.ROLLED_BACK)
                        .checkGroups(guard -> report.findRevertedId()
                                .ifPresentOrElse(
                                        guard::checkRevert,
                                        () -> guard.checkStatement(
                                                migrationId, report.database(), report.statement())));
            }
            super.handleMigration(client, migrationId, groups);
        }
    }

    @Command(
            name = "revert",
            description = "Start the inverse of a completed migration, with the id ID-revert. Later writes are kept.")
    static final class Revert extends ControlCommand {
        @Option(
                names = "--max-rows-per-second",
                paramLabel = "N",
                description = "The limit on each node, or 0 for none (default: that of the migration).")
        private @Nullable Long maxRowsPerSecond;

        @Option(
                names = "--postpone-cut-over",
                negatable = true,
                description =
                        "Stay ready until 'quorate migration complete ID-revert' (default: if the migration was postponed).")
        private @Nullable Boolean postponeCutOver;

        @Option(
                names = "--dry-run",
                description = "Report the method, disk space, time and rows that would not fit, and change nothing.")
        private boolean dryRun;

        @Mixin
        private DataLossOption dataLoss = new DataLossOption();

        Revert() {
            super(Action.REVERT);
        }

        @Override
        MigrationApi.ControlRequest createRequest(String migrationId) {
            if (maxRowsPerSecond != null) {
                requireAtLeast("--max-rows-per-second", maxRowsPerSecond, 0);
            }
            return new MigrationApi.ControlRequest(
                    migrationId,
                    Action.REVERT,
                    0,
                    0,
                    new MigrationApi.RevertOptions(maxRowsPerSecond, postponeCutOver),
                    dataLoss.isAccepted(),
                    0,
                    null);
        }

        @Override
        void handleMigration(MigrationClient client, String migrationId, List<GroupConfig> groups) {
            if (!dataLoss.isAccepted()) {
                MigrationReport report = client.showMigration(migrationId, groups);
                createLossCheck(report, GroupMigration.State.COMPLETED)
                        .checkGroups(guard -> guard.checkRevert(migrationId));
            }
            if (!dryRun) {
                super.handleMigration(client, migrationId, groups);
                return;
            }
            List<GroupConfig> completed = client.showMigration(migrationId, groups).groups().stream()
                    .filter(group -> group.state() == GroupMigration.State.COMPLETED
                            && group.revertState() != GroupMigration.RevertState.COMPLETED)
                    .map(group -> getCluster().getGroup(group.group()))
                    .toList();
            if (completed.isEmpty()) {
                throw OperationException.ofRefusal(
                        "cannot revert migration %s: it is not in effect in any selected group".formatted(migrationId));
            }
            reportDryRun(completed, MigrationApi.DRY_RUN_REVERT, createRequest(migrationId));
        }
    }

    @Command(name = "throttle", description = "Change the backfill rate limit.")
    static final class Throttle extends ControlCommand {
        @Option(
                names = "--max-rows-per-second",
                required = true,
                paramLabel = "N",
                description = "The limit on each node; 0 removes it.")
        private long maxRowsPerSecond;

        Throttle() {
            super(Action.THROTTLE);
        }

        @Override
        MigrationApi.ControlRequest createRequest(String migrationId) {
            return new MigrationApi.ControlRequest(
                    migrationId, Action.THROTTLE, requireAtLeast("--max-rows-per-second", maxRowsPerSecond, 0));
        }
    }
}
