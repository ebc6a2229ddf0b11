package io.quorate.cli.recovery;

import io.quorate.cli.common.BaseCommand;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.TextFormat;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupCreator;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.BackupRequest;
import io.quorate.node.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate backup}. */
@Command(
        name = "backup",
        description = "Create, verify or restore a backup of one group.",
        subcommands = {BackupCommand.Create.class, BackupCommand.Verify.class, BackupCommand.Restore.class})
public final class BackupCommand {
    record Result(
            String directory,
            String group,
            @Nullable String groupId,
            String node,
            long logIndex,
            Instant createdAt,
            long byteCount,
            @Nullable Long rowCount,
            boolean confirmed) {
        static Result of(Path directory, BackupManifest manifest) {
            return new Result(
                    directory.toString(),
                    manifest.group(),
                    manifest.groupId(),
                    manifest.node(),
                    manifest.logIndex(),
                    manifest.createdAt(),
                    manifest.getByteCount(),
                    manifest.findRowCount(),
                    manifest.confirmed());
        }

        String formatText(String action) {
            return "%s %s: group=%s node=%s log_index=%d created_at=%s bytes=%d rows=%s confirmed=%s"
                    .formatted(
                            action,
                            directory,
                            group,
                            node,
                            logIndex,
                            createdAt,
                            byteCount,
                            TextFormat.formatValue(rowCount),
                            confirmed);
        }
    }

    @Command(
            name = "create",
            description =
                    "Copy a replica's tables, with every write acknowledged so far, into a new local directory, or continue an interrupted copy.")
    static final class Create extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "GROUP", description = "The group to back up.")
        private String groupName = "";

        @Parameters(index = "1", paramLabel = "DIRECTORY", description = "Where to write the backup, on this machine.")
        private Path directory = Path.of("");

        @Option(names = "--from", paramLabel = "NODE", description = "The source (default: the most current replica).")
        private @Nullable String sourceId;

        @Option(
                names = "--allow-unconfirmed",
                description = "Copy a node although it may lack acknowledged writes or be inconsistent.")
        private boolean allowUnconfirmed;

        @Override
        protected void runCommand() throws IOException {
            BackupRequest request = new BackupRequest(
                    Credentials.read(getCluster()).clusterId(),
                    getCluster().getGroup(groupName),
                    directory,
                    sourceId,
                    allowUnconfirmed,
                    startOptionalDeadline(),
                    this::printDiagnostic);
            Result result = Result.of(directory, new BackupCreator(getClient(), request).createBackup());
            printResult(result, result.formatText("created"));
        }
    }

    @Command(name = "verify", description = "Check a backup's files, rows and indexes. Needs no cluster.")
    static final class Verify extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "DIRECTORY", description = "The backup.")
        private Path directory = Path.of("");

        @Override
        public Integer call() throws IOException {
            Result result = Result.of(directory, Backups.verifyBackup(directory));
            printResult(result, result.formatText("verified"));
            return 0;
        }
    }

    @Command(
            name = "restore",
            description = "On the host of a stopped, empty node: rebuild its group from the backup's data.")
    static final class Restore extends ClusterCommand {
        @Parameters(paramLabel = "DIRECTORY", description = "The backup.")
        private Path directory = Path.of("");

        @Option(
                names = "--to",
                paramLabel = "NODE",
                required = true,
                description = "The node whose data directory is filled.")
        private String nodeId = "";

        @Option(names = "--allow-other-group", description = "Restore a backup of another group or cluster.")
        private boolean allowOtherGroup;

        @Mixin
        private SuccessorOptions successor = new SuccessorOptions();

        @Override
        protected void runCommand() throws IOException {
            GroupRestore.Outcome outcome = new GroupRestore(
                            getCluster(), getClient(), nodeId, successor, allowOtherGroup)
                    .restoreBackup(directory, this::printDiagnostic);
            Result result = Result.of(directory, outcome.manifest());
            printResult(result, result.formatText("restored") + outcome.nextSteps());
        }
    }
}
