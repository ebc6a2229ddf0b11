package io.quorate.cli.archive;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.archive.ArchiveApi;
import picocli.CommandLine.Command;

/** {@code quorate archive disable}. */
@Command(name = "disable", description = "Stop archiving and pruning. The archived objects stay, and can be restored.")
final class DisableCommand extends SettingsCommand {
    @Override
    protected void runCommand() {
        changeGroups("disabled", group -> {
            getClient().callPrimary(group, ArchiveApi.FLUSH, Empty.INSTANCE, getTimeout());
            getClient().callPrimary(group, ArchiveApi.DISABLE, Empty.INSTANCE, getTimeout());
        });
    }
}
