package io.quorate.node.backup;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.RecoveryApi;
import io.quorate.node.DataDirectory;
import io.quorate.node.NodeStorage;
import io.quorate.node.snapshot.SnapshotDownload;
import io.quorate.platform.Directories;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Succession;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operations of {@code quorate backup}. They run in the command's process. */
public final class Backups {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    private Backups() {}

    /** Copies the tables of {@code source}, at {@code minimumIndex} or later, into a new or empty directory. */
    public static BackupManifest createBackup(
            AdminClient client, GroupMember source, long minimumIndex, Path directory, Deadline deadline)
            throws IOException {
        requireEmptyDirectory(directory, "choose a new directory");
        NodeStatus status = client.call(
                source.httpAddress(), NodeApi.STATUS, Empty.INSTANCE, deadline.limitTimeout(REQUEST_TIMEOUT));
        Files.setPosixFilePermissions(Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        UUID transferId = UUID.randomUUID();
        Function<byte[], CompletableFuture<byte[]>> channel = request -> CompletableFuture.supplyAsync(
                () -> client.call(
                                source.httpAddress(),
                                RecoveryApi.TRANSFER_SNAPSHOT,
                                new RecoveryApi.TransferMessage(transferId, request),
                                deadline.limitTimeout(REQUEST_TIMEOUT))
                        .payload(),
                Thread::startVirtualThread);
        Path downloadDirectory = directory.resolve("incomplete");
        try {
            long groupId = HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(status.groupId(), "0"));
            Path copy = new SnapshotDownload(channel, downloadDirectory, new NodeId(source.id()), deadline::isExpired)
                    .downloadSnapshot(groupId, minimumIndex);
            long logIndex = Store.prepareSnapshot(copy, StoreOptions.SMALL).getAppliedIndex();
            Path tablesDirectory = Files.move(copy, BackupManifest.getTablesDirectory(directory));
            BackupManifest manifest = new BackupManifest(
                    BackupManifest.FORMAT_VERSION,
                    status.group(),
                    source.id(),
                    status.epoch(),
                    logIndex,
                    Instant.now(),
                    BackupManifest.describeFiles(tablesDirectory));
            syncFiles(tablesDirectory, manifest);
            manifest.write(directory);
            Directories.syncDirectory(directory.resolve(".."));
            return manifest;
        } finally {
            Directories.deleteRecursively(downloadDirectory);
        }
    }

    /** Reads every file of a backup without changing it. */
    public static BackupManifest verifyBackup(Path directory) throws IOException {
        BackupManifest manifest = BackupManifest.read(directory);
        manifest.verifyTables(BackupManifest.getTablesDirectory(directory));
        return manifest;
    }

    /** Makes the stopped, empty {@code node} the only member of a group with a new identity and the backup's tables. */
    public static BackupManifest restoreBackup(
            Path directory, NodeConfig node, Path witnessDirectory, MemoryProfile profile) throws IOException {
        requireEmptyDirectory(node.dataDirectory(), "stop node " + node.id() + " and move its data directory away");
        BackupManifest manifest = verifyBackup(directory);
        try (NodeStorage storage =
                new NodeStorage(new DataDirectory(node.dataDirectory()), witnessDirectory, profile)) {
            Path copy = Files.createDirectory(node.dataDirectory().resolve("restore"));
            for (BackupManifest.TableFile file : manifest.files()) {
                Files.copy(
                        BackupManifest.getTablesDirectory(directory).resolve(file.name()), copy.resolve(file.name()));
                Files.setPosixFilePermissions(copy.resolve(file.name()), PosixFilePermissions.fromString("rw-------"));
            }
            syncFiles(copy, manifest);
            PreparedSnapshot snapshot = storage.getStore().prepareSnapshot(copy);
            Membership membership = Succession.createMembership(
                    new NodeId(node.id()), GroupMember.fromConfig(node).encodeDescriptor());
            LogBase base = new LogBase(new LogPosition(manifest.epoch(), manifest.logIndex()), membership);
            // The identity precedes the tables, so an interrupted restore cannot carry them into another group.
            storage.getLogFiles().saveState(Succession.createState(manifest.epoch(), base, new SecureRandom()));
            storage.getStore().getApplier().installSnapshot(snapshot);
        }
        return manifest;
    }

    private static void syncFiles(Path directory, BackupManifest manifest) throws IOException {
        for (BackupManifest.TableFile file : manifest.files()) {
            try (FileOutputStream output =
                    new FileOutputStream(directory.resolve(file.name()).toFile(), true)) {
                output.getFD().sync();
            }
        }
        Directories.syncDirectory(directory);
    }

    private static void requireEmptyDirectory(Path directory, String remedy) {
        String[] names = directory.toFile().list((_, name) -> !name.equals("lost+found"));
        if (Files.exists(directory) && (names == null || names.length > 0)) {
            throw OperationException.ofRefusal(directory + " is not an empty directory; " + remedy);
        }
    }
}
