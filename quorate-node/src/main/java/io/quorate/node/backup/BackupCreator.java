package io.quorate.node.backup;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.node.snapshot.IncomingDirectory;
import io.quorate.node.snapshot.SnapshotDownload;
import io.quorate.platform.Directories;
import io.quorate.replication.NodeId;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Copies a node's tables into a directory. After a failure the directory keeps the partial copy, which a later run continues. */
public final class BackupCreator {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);
    /** Outlasts a reboot of the source. */
    private static final Duration SOURCE_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final AdminClient client;
    private final BackupRequest request;
    private final SourceSelector selector;
    private final IncomingDirectory download;
    /** Marks an incomplete backup, and holds the id under which the source keeps its checkpoint. */
    private final Path transferFile;

    private final Set<String> corruptSourceIds = new HashSet<>();
    private final Set<String> failedSourceIds = new HashSet<>();
    private volatile Deadline sourceDeadline = Deadline.after(SOURCE_TIMEOUT);

    public BackupCreator(ClusterClient cluster, BackupRequest request) {
        this.request = request;
        client = cluster.getAdminClient();
        selector = new SourceSelector(cluster, request);
        download = new IncomingDirectory(request.directory().resolve("incomplete"));
        transferFile = request.directory().resolve("transfer-id");
    }

    public BackupManifest createBackup() throws IOException {
        Path directory = request.directory();
        if (!Files.exists(transferFile)
                || (Files.exists(directory.resolve(BackupManifest.FILE_NAME))
                        && BackupManifest.read(directory).confirmed())) {
            Backups.requireEmptyDirectory(directory, "choose a new directory");
        }
        BackupSource source = selectSource();
        Files.setPosixFilePermissions(Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        try (RandomAccessFile file = new RandomAccessFile(transferFile.toFile(), "rw")) {
            if (file.getChannel().tryLock() == null) {
                throw OperationException.ofRefusal("another process is writing a backup to " + directory);
            }
            BackupManifest manifest = copyWithRetries(source, readTransferId(file));
            writeManifest(manifest);
            download.deleteFiles();
            Files.delete(transferFile);
            return manifest;
        }
    }

    private static UUID readTransferId(RandomAccessFile file) throws IOException {
        if (file.length() < Long.BYTES) {
            file.writeLong(new SecureRandom().nextLong());
            file.getFD().sync();
            file.seek(0);
        }
        return new UUID(0, file.readLong());
    }

    private BackupSource selectSource() {
        return selector.selectSource(
                download.findPartialTransfer()
                        .map(partial -> partial.source().name())
                        .orElse(null),
                corruptSourceIds,
                failedSourceIds);
    }

    private BackupManifest copyWithRetries(BackupSource firstSource, UUID transferId) {
        BackupSource source = firstSource;
        for (int attempt = 1; ; attempt++) {
            try {
                return copyTables(source, transferId);
            } catch (IOException | StoreException e) {
                boolean corrupt = e instanceof StoreException failure && failure.isDamage();
                if (corrupt) {
                    excludeCorruptSource(source.member());
                }
                String error = "cannot back up node %s: %s%s"
                        .formatted(source.member().id(), corrupt ? "a table file is corrupt: " : "", e.getMessage());
                if (attempt == MAX_ATTEMPT_COUNT
                        || request.deadline().isExpired()
                        || (corrupt && request.sourceId() != null)) {
                    throw new OperationException(
                            OperationException.Kind.FAILED,
                            error + (corrupt ? "; choose another node" : "; run the command again to continue"),
                            e);
                }
                request.diagnostics().accept("warning: " + error);
                failedSourceIds.add(source.member().id());
                source = selectSource();
            }
        }
    }

    private void excludeCorruptSource(GroupMember source) {
        download.deleteFiles();
        corruptSourceIds.add(source.id());
        try {
            callSource(source, CheckApi.VERIFY_FILES, Empty.INSTANCE);
        } catch (OperationException e) {
            request.diagnostics()
                    .accept("warning: node %s has not finished verifying its files: %s"
                            .formatted(source.id(), e.getMessage()));
        }
    }

    private BackupManifest copyTables(BackupSource source, UUID transferId) throws IOException {
        NodeStatus status = waitForApply(source);
        long groupId = HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(status.groupId(), "0"));
        Path snapshot = downloadSnapshot(source, groupId, transferId);
        CheckReport.Result checkResult =
                source.confirmed() ? selector.recheckSource(source) : CheckReport.Result.INCOMPLETE;
        if (checkResult == CheckReport.Result.INCONSISTENT) {
            download.deleteFiles();
            throw new IOException("a consistency check after the copy has found a fault in its data");
        }
        BackupManifest manifest = BackupManifest.adoptCheckpoint(
                download.createWorkingCopy(snapshot),
                request.directory(),
                new BackupManifest.Origin(
                        request.clusterId(), status.group(), status.groupId(), status.id(), status.epoch()),
                source.selectionTime(),
                checkResult == CheckReport.Result.CONSISTENT);
        BackupManifest.describeMismatches(manifest.tables())
                .ifPresent(mismatches -> selector.reportUnconfirmed("on node " + status.id() + ", " + mismatches));
        if (source.confirmed() && !manifest.confirmed()) {
            // If the group is lost, this may be the last copy. The transfer file stays, so that a later run continues.
            writeManifest(manifest);
            selector.reportUnconfirmed(
                    "the consistency check after the copy did not confirm the data of %s, so the backup has confirmed=false"
                            .formatted(status.id()));
        }
        return manifest;
    }

    private void writeManifest(BackupManifest manifest) throws IOException {
        Backups.syncFiles(BackupManifest.getTablesDirectory(request.directory()), manifest);
        manifest.write(request.directory());
        Directories.syncDirectory(request.directory().resolve(".."));
    }

    private NodeStatus waitForApply(BackupSource source) throws IOException {
        Deadline deadline = Deadline.after(request.deadline().limitTimeout(APPLY_TIMEOUT));
        do {
            Optional<NodeStatus> status =
                    client.findStatus(source.member().httpAddress(), ClusterClient.STATUS_TIMEOUT);
            if (status.isPresent() && status.get().appliedIndex() >= source.minimumIndex()) {
                return status.get();
            }
            deadline.sleepAtMost(RETRY_INTERVAL);
        } while (!deadline.isExpired());
        throw new IOException("it has not applied log_index=" + source.minimumIndex());
    }

    private Path downloadSnapshot(BackupSource source, long groupId, UUID transferId) throws IOException {
        sourceDeadline = Deadline.after(SOURCE_TIMEOUT);
        SnapshotDownload transfer = new SnapshotDownload(
                message -> CompletableFuture.supplyAsync(
                        () -> callSource(
                                        source.member(),
                                        RecoveryApi.TRANSFER_SNAPSHOT,
                                        new RecoveryApi.TransferMessage(transferId, message))
                                .payload(),
                        Thread::startVirtualThread),
                download.root(),
                new NodeId(source.member().id()),
                request.deadline()::isExpired);
        for (int failureCount = 0; ; failureCount++) {
            try {
                return transfer.downloadSnapshot(groupId, source.minimumIndex());
            } catch (IOException e) {
                if (!isSourceUnreachable(e)
                        || sourceDeadline.isExpired()
                        || request.deadline().isExpired()) {
                    throw e;
                }
                if (failureCount == 0) {
                    request.diagnostics()
                            .accept("node %s is unreachable; waiting up to %d minutes to continue"
                                    .formatted(source.member().id(), SOURCE_TIMEOUT.toMinutes()));
                }
                request.deadline().sleepAtMost(RETRY_INTERVAL);
            }
        }
    }

    private static boolean isSourceUnreachable(IOException failure) {
        return failure.getCause() instanceof CompletionException completion
                && completion.getCause() instanceof OperationException cause
                && cause.getKind() == OperationException.Kind.UNREACHABLE;
    }

    private <Q, R> R callSource(GroupMember source, Endpoint<Q, R> endpoint, Q message) {
        R response = client.call(
                source.httpAddress(), endpoint, message, request.deadline().limitTimeout(REQUEST_TIMEOUT));
        sourceDeadline = Deadline.after(SOURCE_TIMEOUT);
        return response;
    }
}
