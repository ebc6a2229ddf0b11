package io.quorate.node.backup;

import io.quorate.base.OperationException;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.WitnessDirectory;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.migration.StoredMigrations;
import io.quorate.node.storage.DataDirectory;
import io.quorate.node.storage.NodeStorage;
import io.quorate.node.storage.StorageOwner;
import io.quorate.platform.Directories;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Succession;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.StoreOptions;
import io.quorate.store.payload.Ancestor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations of {@code quorate backup}. They run in the command's process. */
public final class Backups {
    /** {@code groupId} is the identity that a restore has given to the group. */
    public record RestoreResult(BackupManifest manifest, String groupId) {}

    private Backups() {}

    /** Reads every file, row and index entry of a backup without changing it. */
    public static BackupManifest verifyBackup(Path directory) throws IOException {
        return verifyFiles(directory).verifyContent(BackupManifest.getTablesDirectory(directory));
    }

    private static BackupManifest verifyFiles(Path directory) throws IOException {
        BackupManifest manifest = BackupManifest.read(directory);
        manifest.verifyTables(BackupManifest.getTablesDirectory(directory));
        return manifest;
    }

    /** Makes a stopped, empty node the only voter of a group with a new identity and the backup's tables. */
    public static RestoreResult restoreBackup(RestoreRequest request) throws IOException {
        Path directory = request.directory();
        NodeConfig node = request.node();
        UUID clusterId = request.clusterId();
        DataDirectory dataDirectory = new DataDirectory(node.dataDirectory());
        requireEmptyNode(node);
        if (!request.allowOtherGroup()) {
            BackupManifest origin = BackupManifest.read(directory);
            requireSameGroup(origin.group(), origin.clusterId(), node.group(), clusterId);
        }
        // A backup with a damaged index still holds the rows.
        BackupManifest manifest = verifyFiles(directory);
        StorageOwner owner = new StorageOwner(clusterId, node.id());
        Path witnessDirectory = WitnessDirectory.getNodeDirectory(clusterId, node.id());
        try (NodeStorage storage =
                new NodeStorage(dataDirectory, owner, witnessDirectory, request.profile(), StoreOptions.SMALL)) {
            Path copy = Files.createDirectory(dataDirectory.getIncomingSnapshotDirectory());
            for (BackupManifest.TableFile file : manifest.files()) {
                Files.copy(
                        BackupManifest.getTablesDirectory(directory).resolve(file.name()), copy.resolve(file.name()));
                Files.setPosixFilePermissions(copy.resolve(file.name()), PosixFilePermissions.fromString("rw-------"));
            }
            syncFiles(copy, manifest);
            StoredMigrations.pauseUnfinished(new StoreCheckpoint(copy));
            String parentId = manifest.groupId();
            new StoreCheckpoint(copy)
                    .addAncestor(new Ancestor(
                            parentId == null ? Ancestor.UNKNOWN_GROUP_ID : HexFormat.fromHexDigitsToLong(parentId),
                            manifest.logIndex()));
            PreparedSnapshot snapshot = storage.getStore().prepareSnapshot(copy);
            Membership membership = Succession.createMembership(
                    new NodeId(node.id()),
                    Stream.concat(Stream.of(GroupMember.fromConfig(node)), request.otherMembers().stream())
                            .collect(Collectors.toMap(
                                    member -> new NodeId(member.id()), GroupMember::encodeDescriptor)));
            LogBase base = new LogBase(new LogPosition(manifest.epoch(), manifest.logIndex()), membership);
            // The identity precedes the tables, so an interrupted restore cannot carry them into another group.
            storage.getLogFiles()
                    .saveState(Succession.createRestoredState(
                            manifest.epoch(), SuccessionClock.waitForNextSecond(), base, new SecureRandom()));
            storage.getStore().getApplier().installSnapshot(snapshot);
            storage.getLogFiles().markRestored();
            return new RestoreResult(
                    manifest, NodeStatus.formatGroupId(storage.getLogFiles().getGroupId()));
        }
    }

    /** Refuses a node whose data directory has any content. */
    public static void requireEmptyNode(NodeConfig node) {
        DataDirectory dataDirectory = new DataDirectory(node.dataDirectory());
        String remedy = "stop node " + node.id() + " and move its data directory away";
        // These two may be mount points or symbolic links.
        Path[] subdirectories = {dataDirectory.getLogDirectory(), dataDirectory.getTablesDirectory()};
        requireEmptyDirectory(dataDirectory.root(), remedy, subdirectories);
        Arrays.stream(subdirectories).forEach(subdirectory -> requireEmptyDirectory(subdirectory, remedy));
    }

    /** Moves {@code checkpoint} into a new backup in {@code directory}, whose table files are not synced. */
    public static void writeBackup(Path checkpoint, Path directory, BackupManifest.Origin origin) throws IOException {
        Files.createDirectories(directory);
        BackupManifest.adoptCheckpoint(checkpoint, directory, origin, Instant.now(), false)
                .write(directory);
    }

    /** Group ids are not compared, because every recovery and restore changes them. */
    public static void requireSameGroup(
            String sourceGroup, @Nullable UUID sourceClusterId, String group, UUID clusterId) {
        UUID backupClusterId = Objects.requireNonNullElse(sourceClusterId, clusterId);
        if (!sourceGroup.equals(group) || !backupClusterId.equals(clusterId)) {
            throw OperationException.ofRefusal(
                    "cannot restore a backup of group %s%s into group %s; pass --allow-other-group if that is intended"
                            .formatted(
                                    sourceGroup,
                                    backupClusterId.equals(clusterId)
                                            ? ""
                                            : " of another cluster (cluster_id=" + backupClusterId + ")",
                                    group));
        }
    }

    static void syncFiles(Path directory, BackupManifest manifest) throws IOException {
        for (BackupManifest.TableFile file : manifest.files()) {
            try (FileOutputStream output =
                    new FileOutputStream(directory.resolve(file.name()).toFile(), true)) {
                output.getFD().sync();
            }
        }
        Directories.syncDirectory(directory);
    }

    static void requireEmptyDirectory(Path directory, String remedy, Path... allowedChildren) {
        String[] names = directory
                .toFile()
                .list((_, name) ->
                        !name.equals("lost+found") && !List.of(allowedChildren).contains(directory.resolve(name)));
        if (Files.exists(directory) && (names == null || names.length > 0)) {
            throw OperationException.ofRefusal(directory + " is not an empty directory; " + remedy);
        }
    }
}
