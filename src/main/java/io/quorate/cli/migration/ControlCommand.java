package io.quorate.cli.migration;

import static io.quorate.cli.OptionChecks.requireAtLeast;

import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that apply one {@link Action} to a migration and then show it. */
abstract class ControlCommand extends ShowCommand {
    private final Action action;

    ControlCommand(Action action) {
        this.action = action;
    }

    @Override
    final MigrationReport sendRequest(MigrationClient client, String migrationId, List<GroupConfig> groups) {
        return client.controlMigration(
                new MigrationApi.ControlRequest(migrationId, action, getMaxRowsPerSecond()), groups);
    }

    long getMaxRowsPerSecond() {
        return 0;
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
        Retry() {
            super(Action.RETRY);
        }
    }

    @Command(
            name = "revert",
            description = "Start the inverse of a completed migration, with the id ID-revert. Later writes are kept.")
    static final class Revert extends ControlCommand {
        Revert() {
            super(Action.REVERT);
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
        long getMaxRowsPerSecond() {
            return requireAtLeast("--max-rows-per-second", maxRowsPerSecond, 0);
        }
    }
}
