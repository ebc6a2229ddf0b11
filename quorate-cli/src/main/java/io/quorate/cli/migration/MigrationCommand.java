package io.quorate.cli.migration;

import picocli.CommandLine.Command;

/** {@code quorate migration}. */
@Command(
        name = "migration",
        description = "Change a table's layout online, in one group or many.",
        subcommands = {
            StartCommand.class,
            ListCommand.class,
            ShowCommand.class,
            ControlCommand.Pause.class,
            ControlCommand.Resume.class,
            ControlCommand.Throttle.class,
            ControlCommand.Cancel.class,
            ControlCommand.Complete.class,
            ControlCommand.Retry.class,
            ControlCommand.Revert.class,
            DismissCommand.class
        })
public final class MigrationCommand {}
