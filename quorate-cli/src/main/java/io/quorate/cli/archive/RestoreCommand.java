package io.quorate.cli.archive;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.TextFormat;
import io.quorate.cli.recovery.GroupRestore;
import io.quorate.cli.recovery.SuccessorOptions;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.Timeline;
import io.quorate.node.archive.restore.RestoreContext;
import io.quorate.node.archive.restore.RestorePlanner;
import io.quorate.node.archive.restore.RestorePoint;
import io.quorate.node.archive.restore.RestoreProgress;
import io.quorate.node.archive.restore.RestoredState;
import io.quorate.node.archive.restore.TableCopier;
import io.quorate.node.backup.BackupManifest;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate archive restore}. */
@Command(
        name = "restore",
        description =
                "Restore one table beside the live one, or a whole group into a stopped, empty node. The replay runs on this machine.")
final class RestoreCommand extends ReadingCommand {
    /** {@code logIndex} and {@code time} are those of the last restored entry, and {@code groupId} is that of its history. */
    record Result(
            String group,
            String groupId,
            long logIndex,
            Instant time,
            @Nullable String table,
            @Nullable String node,
            @Nullable Long rowCount,
            List<String> warnings) {
        String formatText() {
            return "restored %s: group=%s group_id=%s log_index=%d time=%s rows=%s"
                    .formatted(
                            table != null ? table : node,
                            group,
                            groupId,
                            logIndex,
                            time,
                            TextFormat.formatValue(rowCount));
        }
    }

    /** Uses the restored state, which is deleted afterwards. */
    private interface Installer {
        void installState(RestoredState state, RestoreContext context) throws IOException;
    }

    @Parameters(paramLabel = "GROUP", description = "The group.")
    private String groupName = "";

    @Option(
            names = "--until",
            paramLabel = "TIME|latest",
            description = "Include what was committed up to this time: ISO 8601, with an offset.")
    private @Nullable String until;

    @Option(names = "--before-index", paramLabel = "N", description = "Include every log entry before this one.")
    private @Nullable Long beforeIndex;

    @Option(names = "--table", paramLabel = "DATABASE.TABLE", description = "The table, by the name that it had then.")
    private @Nullable String table;

    @Option(names = "--as", paramLabel = "DATABASE.TABLE", description = "The new table.")
    private @Nullable String newTable;

    @Option(names = "--to", paramLabel = "NODE", description = "Restore the whole group, on the host of this node.")
    private @Nullable String nodeId;

    @Option(names = "--group-id", paramLabel = "ID", description = "The generation, if several have the point.")
    private @Nullable String groupId;

    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = "Needs twice the size of the group's tables (default: the temporary directory).")
    private Path workParent =
            Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir")));

    @Option(names = "--allow-other-group", description = "With --to: restore into a node of another group or cluster.")
    private boolean allowOtherGroup;

    @Option(
            names = "--allow-unconfirmed",
            description =
                    "Also use the base backups of a node that was later found to differ, and with --to, a point within an import.")
    private boolean allowUnconfirmed;

    @Option(names = "--wait", description = "Has no effect: the command always returns at the end of the restore.")
    boolean waits;

    @Mixin
    private SuccessorOptions successor = new SuccessorOptions();

    @Override
    protected void runCommand() throws IOException {
        RestorePoint point = parsePoint();
        GroupConfig group = getCluster().getGroup(groupName);
        if (table != null && newTable != null && nodeId == null) {
            restoreTable(group, point, parseTableName("--table", table), parseTableName("--as", newTable));
        } else if (table == null && newTable == null && nodeId != null) {
            restoreGroup(group, point, nodeId);
        } else {
            throw OperationException.ofInvalidInput("expected either --table with --as, or --to");
        }
    }

    private RestorePoint parsePoint() {
        if (until != null && beforeIndex == null) {
            return until.equals("latest") ? RestorePoint.LATEST : RestorePoint.ofTime(parseTime("--until", until));
        }
        if (until == null && beforeIndex != null && beforeIndex > 0) {
            return RestorePoint.beforeIndex(beforeIndex);
        }
        throw OperationException.ofInvalidInput("expected either --until, or --before-index with a positive index");
    }

    private void restoreTable(
            GroupConfig group, RestorePoint point, ArchiveApi.TableName source, ArchiveApi.TableName target)
            throws IOException {
        getClient().callPrimary(group, ArchiveApi.CHECK_TARGET, target, getTimeout());
        restorePoint(group, point, (state, context) -> {
            TableCopier.Result copy = new TableCopier(getClient(), group, context).copyTable(state, source, target);
            copy.warnings().forEach(warning -> printDiagnostic("warning: " + warning));
            Result result = new Result(
                    group.name(),
                    state.getGroupId(),
                    state.getStore().getAppliedIndex(),
                    state.getTime(),
                    target.toString(),
                    null,
                    copy.rowCount(),
                    copy.warnings());
            printResult(result, result.formatText());
        });
    }

    private void restoreGroup(GroupConfig group, RestorePoint point, String node) throws IOException {
        GroupRestore restore = new GroupRestore(getCluster(), getClient(), node, successor, allowOtherGroup);
        restore.checkTarget(group.name());
        restorePoint(group, point, (state, context) -> {
            if (!allowUnconfirmed) {
                state.checkImports();
            }
            Path backup = context.workDirectory().resolve("backup");
            state.writeBackup(backup);
            GroupRestore.Outcome outcome = restore.restoreBackup(backup, this::printDiagnostic);
            BackupManifest manifest = outcome.manifest();
            Result result = new Result(
                    group.name(),
                    state.getGroupId(),
                    manifest.logIndex(),
                    manifest.createdAt(),
                    null,
                    node,
                    manifest.findRowCount(),
                    List.of());
            printResult(result, result.formatText() + outcome.nextSteps());
        });
    }

    private void restorePoint(GroupConfig group, RestorePoint point, Installer installer) throws IOException {
        Deadline deadline = startOptionalDeadline();
        Optional<ArchiveApi.Status> status = flushLog(group);
        try (Archive archive = openArchive(group, status)) {
            List<Timeline.Window> windows = planRestore(archive, group, point, status);
            // The directory holds unencrypted rows, and createTempDirectory gives it mode 0700.
            Path workDirectory = Files.createTempDirectory(Files.createDirectories(workParent), "quorate-restore-");
            Thread cleanup = new Thread(() -> Directories.deleteRecursively(workDirectory));
            Runtime.getRuntime().addShutdownHook(cleanup);
            RestoreContext context = new RestoreContext(
                    group.name(),
                    Credentials.read(getCluster()),
                    workDirectory,
                    deadline,
                    new RestoreProgress(this::printDiagnostic));
            try (RestoredState state = RestoredState.restorePoint(archive, windows, point, context)) {
                installer.installState(state, context);
            } finally {
                Directories.deleteRecursively(workDirectory);
                Runtime.getRuntime().removeShutdownHook(cleanup);
            }
        }
    }

    private List<Timeline.Window> planRestore(
            Archive archive, GroupConfig group, RestorePoint point, Optional<ArchiveApi.Status> status) {
        List<Timeline> timelines = selectTimelines(archive);
        Long currentGroupId = Optional.ofNullable(groupId)
                .or(() -> findOwnGroupId(group, status, timelines).filter(id -> isOwnArchive(archive, timelines, id)))
                .map(HexFormat::fromHexDigitsToLong)
                .orElse(null);
        List<Timeline.Window> windows = planWindows(timelines, point, currentGroupId);
        long selectedId = windows.getFirst().base().groupId();
        // A stopped group that was never recovered or restored has no id in the cluster file.
        Long ownGroupId = currentGroupId != null
                ? currentGroupId
                : RestorePlanner.findLastSuccessorId(timelines, selectedId).orElse(null);
        if (ownGroupId != null && ownGroupId != selectedId) {
            findAncestorIds(archive, ownGroupId, status.filter(_ -> currentGroupId != null))
                    .ifPresent(ids -> RestorePlanner.checkLineage(timelines, selectedId, ownGroupId, ids));
        }
        return windows;
    }

    /** Returns nothing if neither the primary nor a base backup of {@code ownGroupId} reports them. */
    private static Optional<List<Long>> findAncestorIds(
            Archive archive, long ownGroupId, Optional<ArchiveApi.Status> status) {
        return status.map(ArchiveApi.Status::ancestorIds)
                .map(ids -> ids.stream().map(HexFormat::fromHexDigitsToLong).toList())
                .or(() -> archive.listBases(ownGroupId).reversed().stream()
                        .findFirst()
                        .flatMap(base -> BaseManifest.findManifest(archive, base))
                        .map(BaseManifest::ancestorIds));
    }

    private List<Timeline.Window> planWindows(
            List<Timeline> timelines, RestorePoint point, @Nullable Long currentGroupId) {
        try {
            return RestorePlanner.planRestore(timelines, point, currentGroupId);
        } catch (OperationException e) {
            if (!allowUnconfirmed) {
                throw e;
            }
            List<Timeline.Window> windows = RestorePlanner.planRestore(
                    timelines.stream().map(Timeline::ignoreDamage).toList(), point, currentGroupId);
            printDiagnostic("warning: the base backup is from a node that was later found to differ");
            return windows;
        }
    }

    /** With {@code --allow-other-group}, the cluster file may name the result of an earlier test of this restore. */
    private Optional<String> findOwnGroupId(
            GroupConfig group, Optional<ArchiveApi.Status> status, List<Timeline> timelines) {
        return status.map(ArchiveApi.Status::groupId)
                .or(() -> Optional.ofNullable(group.generation())
                        .filter(_ -> !allowOtherGroup)
                        .map(GenerationId::groupId)
                        .filter(id -> !RestorePlanner.isDisputed(timelines, HexFormat.fromHexDigitsToLong(id))));
    }

    /** The group's own id says nothing about an archive that only other clusters have written. */
    private boolean isOwnArchive(Archive archive, List<Timeline> timelines, String ownGroupId) {
        UUID clusterId = Credentials.read(getCluster()).clusterId();
        return timelines.stream()
                        .anyMatch(timeline -> ownGroupId.equals(NodeStatus.formatGroupId(timeline.getGroupId())))
                || timelines.stream()
                        .flatMap(timeline ->
                                timeline.listBases().reversed().stream().limit(1))
                        .anyMatch(base -> BaseManifest.findManifest(archive, base)
                                .map(manifest -> manifest.clusterId().equals(clusterId))
                                .orElse(true));
    }

    private List<Timeline> selectTimelines(Archive archive) {
        List<Timeline> timelines = archive.listTimelines().stream()
                .filter(timeline -> groupId == null || groupId.equals(NodeStatus.formatGroupId(timeline.getGroupId())))
                .toList();
        if (groupId != null && timelines.isEmpty()) {
            throw OperationException.ofRefusal(
                    "the archive has no group_id=%s; 'quorate archive status' lists them".formatted(groupId));
        }
        return timelines;
    }
}
