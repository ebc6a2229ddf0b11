package io.quorate.cli.archive;

import picocli.CommandLine.Command;

/** {@code quorate archive}. */
@Command(
        name = "archive",
        description = "Archive the log and base backups continuously, and restore to a point in time.",
        subcommands = {
            EnableCommand.class,
            DisableCommand.class,
            ArchiveStatusCommand.class,
            ArchiveChangesCommand.class,
            RestoreCommand.class
        })
public final class ArchiveCommand {}
