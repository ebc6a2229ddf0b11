package io.quorate.cli.recovery;

import io.quorate.cli.BaseCommand;
import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.WitnessDirectory;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupView.NodeView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate backup}. */
@Command(
        name = "backup",
        description = "Create, verify or restore a backup of one group.",
        subcommands = {BackupCommand.Create.class, BackupCommand.Verify.class, BackupCommand.Restore.class})
public final class BackupCommand {
    record Result(String directory, String group, String node, long logIndex, Instant createdAt, long byteCount) {
        static Result of(Path directory, BackupManifest manifest) {
            return new Result(
                    directory.toString(),
                    manifest.group(),
                    manifest.node(),
                    manifest.logIndex(),
                    manifest.createdAt(),
                    manifest.getByteCount());
        }

        String formatText(String action) {
            return "%s %s: group=%s node=%s log_index=%d created_at=%s bytes=%d"
                    .formatted(action, directory, group, node, logIndex, createdAt, byteCount);
        }
    }

    @Command(
            name = "create",
            description = "Copy a replica's tables, with every write acknowledged so far, into a new local directory.")
    static final class Create extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "GROUP", description = "The group to back up.")
        private String groupName = "";

        @Parameters(index = "1", paramLabel = "DIRECTORY", description = "Where to write the backup, on this machine.")
        private Path directory = Path.of("");

        @Option(names = "--from", paramLabel = "NODE", description = "The source (default: the most current replica).")
        private @Nullable String sourceId;

        @Override
        protected void runCommand() throws IOException {
            Deadline deadline = startOptionalDeadline();
            GroupConfig group = getCluster().getGroup(groupName);
            GroupView view = getClient().readGroup(group);
            long minimumIndex = view.listStatuses().stream()
                    .filter(NodeStatus::isWritable)
                    .mapToLong(NodeStatus::commitIndex)
                    .max()
                    .orElse(1);
            if (view.findPrimary().isEmpty()) {
                printDiagnostic("group " + groupName + " has no primary, so the backup may lack recent writes");
            }
            GroupMember source = selectSource(view);
            AdminClient client = getClient().getAdminClient();
            if (!Deadline.after(getTimeout())
                    .waitUntil(
                            () -> client.findStatus(source.httpAddress(), ClusterClient.STATUS_TIMEOUT)
                                    .filter(status -> status.appliedIndex() >= minimumIndex)
                                    .isPresent(),
                            Duration.ofMillis(100))) {
                throw OperationException.ofRefusal("node %s has not applied log_index=%d; choose another with --from"
                        .formatted(source.id(), minimumIndex));
            }
            Result result =
                    Result.of(directory, Backups.createBackup(client, source, minimumIndex, directory, deadline));
            printResult(result, result.formatText("created"));
        }

        private GroupMember selectSource(GroupView view) {
            Comparator<NodeStatus> preference = Comparator.comparing(
                            (NodeStatus status) -> status.state() == NodeStatus.State.STREAMING)
                    .thenComparingLong(NodeStatus::appliedIndex);
            return view.listStatuses().stream()
                    .filter(status -> sourceId == null || status.id().equals(sourceId))
                    .max(preference)
                    .flatMap(status -> view.findNode(status.id()))
                    .map(NodeView::member)
                    .orElseThrow(() -> OperationException.ofRefusal("cannot back up group %s from %s: %s"
                            .formatted(
                                    groupName,
                                    Objects.requireNonNullElse(sourceId, "any node"),
                                    view.describeNodes())));
        }
    }

    @Command(name = "verify", description = "Check every file of a backup against its manifest. Needs no cluster.")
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
            description =
                    "On the host of a stopped, empty node: make it the only member of a group with the backup's data.")
    static final class Restore extends ClusterCommand {
        @Parameters(paramLabel = "DIRECTORY", description = "The backup.")
        private Path directory = Path.of("");

        @Option(
                names = "--to",
                paramLabel = "NODE",
                required = true,
                description = "The node whose data directory is filled.")
        private String nodeId = "";

        @Override
        protected void runCommand() throws IOException {
            NodeConfig node = getCluster().getNode(nodeId);
            List<String> activeIds = getClient().readGroup(getCluster().getGroup(node.group())).listStatuses().stream()
                    .filter(status -> status.state() != NodeStatus.State.EMPTY)
                    .map(NodeStatus::id)
                    .toList();
            if (!activeIds.isEmpty()) {
                throw OperationException.ofRefusal(
                        "cannot restore into group %s: nodes %s run with its present data; stop them first"
                                .formatted(node.group(), activeIds));
            }
            Path witnessDirectory = WitnessDirectory.getNodeDirectory(
                    Credentials.read(getCluster()).clusterId(), nodeId);
            Result result = Result.of(
                    directory,
                    Backups.restoreBackup(
                            directory, node, witnessDirectory, getCluster().memoryProfile()));
            printResult(
                    result,
                    result.formatText("restored") + "\nStart " + nodeId
                            + ", start the other nodes with empty data directories, run 'quorate node add NODE...' and restart the routers.");
        }
    }
}
