package io.quorate.node.storage;

import io.quorate.base.OperationException;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of a node's durable state; docs/internals/formats.md lists its parts. If {@code log/} or {@code tables/} is on
 * another mount, it has its own {@code quarantine/}, and the latter also holds the work directories.
 */
public record DataDirectory(Path root) {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String QUARANTINE_NAME = "quarantine";
    static final String DAMAGED_TABLES_NAME = "tables.damaged";
    private static final Pattern COPY_WITHOUT_LOG = Pattern.compile("tables|tables\\.[0-9a-f-]{36}|storage-id-.*");

    private static final String MIGRATIONS_NAME = "migrations";
    private static final String INCOMING_SNAPSHOT_NAME = "snapshot-incoming";
    private static final String OUTGOING_SNAPSHOT_NAME = "snapshot-outgoing";
    private static final String ARCHIVE_NAME = "archive-outgoing";

    /** The directories whose files are hard links to table files, or become table files by a rename. */
    private static final List<String> WORK_DIRECTORY_NAMES =
            List.of(MIGRATIONS_NAME, INCOMING_SNAPSHOT_NAME, OUTGOING_SNAPSHOT_NAME, ARCHIVE_NAME);

    /** Starts the name of a copy of the tables that a repair has replaced. */
    public static final String REPAIR_COPY_PREFIX = "tables-";

    /** The name of such a copy while it is written. */
    public static final String INCOMPLETE_COPY_NAME = "incomplete";

    public Path getLogDirectory() {
        return root.resolve("log");
    }

    public Path getTablesDirectory() {
        return root.resolve("tables");
    }

    public Path getDamageMarker() {
        return root.resolve("tables-damaged");
    }

    public Path getQuarantineMarker() {
        return root.resolve("quarantined.json");
    }

    public Path getMigrationDirectory() {
        return getTablesFileSystemRoot().resolve(MIGRATIONS_NAME);
    }

    public Path getIncomingSnapshotDirectory() {
        return getTablesFileSystemRoot().resolve(INCOMING_SNAPSHOT_NAME);
    }

    /** Neither a hard link nor a rename can cross mounts. */
    private Path getTablesFileSystemRoot() {
        Path tables = getTablesDirectory();
        try {
            return Files.exists(tables) && !Directories.isSameMount(root, tables) ? tables : root;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot find the file system of " + tables, e);
        }
    }

    public Path getOutgoingSnapshotDirectory() {
        return getTablesFileSystemRoot().resolve(OUTGOING_SNAPSHOT_NAME);
    }

    public Path getArchiveDirectory() {
        return getTablesFileSystemRoot().resolve(ARCHIVE_NAME);
    }

    /** Returns the {@code quarantine/} into which table files can be linked. */
    public Path getTablesQuarantineDirectory() {
        return getTablesFileSystemRoot().resolve(QUARANTINE_NAME);
    }

    /** Deletes the work directories that remain from a time when the tables were on another mount. */
    void deleteMisplacedWorkDirectories() {
        Path otherRoot = getTablesFileSystemRoot().equals(root) ? getTablesDirectory() : root;
        if (Files.isDirectory(otherRoot)) {
            WORK_DIRECTORY_NAMES.forEach(name -> Directories.deleteRecursively(otherRoot.resolve(name)));
        }
    }

    /** Lists the files of the current tables, without their quarantined copies and their links in work directories. */
    List<Path> listTableFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path child : listContent(getTablesDirectory())) {
            if (WORK_DIRECTORY_NAMES.stream().noneMatch(child::endsWith)) {
                Directories.listRecursively(child).stream()
                        .filter(Files::isRegularFile)
                        .forEach(files::add);
            }
        }
        return files;
    }

    public Path getWarmUpDirectory() {
        return root.resolve("warm-up");
    }

    public Path getEventFile() {
        return root.resolve("events.json");
    }

    /** Creates the directory if it is missing, and excludes other processes until the returned channel is closed. */
    FileChannel acquireLock() throws IOException {
        Files.createDirectories(
                root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Directories.syncDirectory(root.resolve(".."));
        FileChannel channel =
                FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw OperationException.ofRefusal("another process uses the data directory " + root + "; stop it first");
        }
        return channel;
    }

    /**
     * Keeps the content of an unusable directory for manual recovery, in place of the previous content of that name. A
     * mount point or a symbolic link stays, and its content moves to a subdirectory.
     */
    void quarantine(Path directory) throws IOException {
        moveToQuarantine(directory, root.relativize(directory), directory.resolve(QUARANTINE_NAME));
    }

    /** As {@link #quarantine}, but replaces only content that was quarantined under the same {@code name}. */
    void quarantineUnderName(Path directory, String name) throws IOException {
        moveToQuarantine(directory, Path.of(name), directory.resolve(QUARANTINE_NAME, name));
    }

    /** As {@link #quarantine}, but replaces nothing: an earlier copy may be the only one with the group's rows. */
    void quarantineAsNewCopy(Path directory) throws IOException {
        Path name = root.relativize(directory);
        if (Files.exists(root.resolve(QUARANTINE_NAME).resolve(name))
                || Files.exists(directory.resolve(QUARANTINE_NAME))) {
            quarantineUnderName(directory, name + "." + UUID.randomUUID());
        } else {
            quarantine(directory);
        }
    }

    /** Lists the quarantined tables that were set aside only because {@code log/} was missing or was not theirs. */
    List<Path> listTablesWithoutLog() throws IOException {
        Path ownVolumeQuarantine = getTablesDirectory().resolve(QUARANTINE_NAME);
        List<Path> copies = new ArrayList<>(List.of(ownVolumeQuarantine));
        for (Path parent : List.of(root.resolve(QUARANTINE_NAME), ownVolumeQuarantine)) {
            listContent(parent).stream().filter(DataDirectory::isCopyWithoutLog).forEach(copies::add);
        }
        return copies;
    }

    private static boolean isCopyWithoutLog(Path path) {
        return Files.isDirectory(path)
                && COPY_WITHOUT_LOG.matcher(path.toFile().getName()).matches();
    }

    /** The first copy on the tables' own volume is {@code quarantine/} itself, which also holds the later ones. */
    private static boolean isOtherCopy(Path path) {
        String name = path.toFile().getName();
        return isCopyWithoutLog(path)
                || name.equals(DAMAGED_TABLES_NAME)
                || name.startsWith(REPAIR_COPY_PREFIX)
                || name.startsWith(INCOMPLETE_COPY_NAME);
    }

    /** Copies the markers of damage into the tables, because a run with other tables deletes them. */
    void attachMarkers() throws IOException {
        for (Path marker : List.of(getDamageMarker(), getQuarantineMarker())) {
            if (Files.exists(marker) && !listContent(getTablesDirectory()).isEmpty()) {
                Files.copy(
                        marker,
                        getTablesDirectory().resolve(marker.getFileName()),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    /** Deletes the current tables, and keeps the quarantined ones on their volume. */
    void deleteTables() throws IOException {
        listContent(getTablesDirectory()).forEach(Directories::deleteRecursively);
    }

    /** Moves {@code copy} back into the empty tables directory. {@code lastFile} moves last, so a crash can be resumed. */
    void returnTables(Path copy, Path lastFile) throws IOException {
        Path tables = Files.createDirectories(getTablesDirectory());
        List<Path> markers = List.of(getDamageMarker(), getQuarantineMarker());
        for (Path path : listContent(copy)) {
            Path marker = root.resolve(path.getFileName());
            if (markers.contains(marker)) {
                Files.move(path, marker, StandardCopyOption.REPLACE_EXISTING);
            } else if (!path.equals(lastFile) && !isOtherCopy(path)) {
                Files.move(path, tables.resolve(path.getFileName()));
            }
        }
        Directories.syncDirectory(root);
        Directories.syncDirectory(tables);
        Files.move(lastFile, tables.resolve(lastFile.getFileName()));
        Directories.syncDirectory(tables);
        if (Directories.listChildren(copy).isEmpty()) {
            Files.delete(copy);
        }
        LOG.warn("moved {} back to {}, because the log of these tables has returned", copy, tables);
    }

    private void moveToQuarantine(Path directory, Path name, Path targetOnOwnVolume) throws IOException {
        List<Path> content = listContent(directory);
        if (content.isEmpty()) {
            return;
        }
        Path target = Files.createDirectories(root.resolve(QUARANTINE_NAME)).resolve(name);
        Directories.deleteRecursively(target);
        if (!tryRenameDirectory(directory, target)) {
            target = targetOnOwnVolume;
            Directories.deleteRecursively(target);
            Files.createDirectories(target);
            for (Path path : content) {
                Files.move(path, target.resolve(path.getFileName()));
            }
            Directories.syncDirectory(directory);
        }
        Directories.syncDirectory(root);
        LOG.warn("moved the content of {} to {}; delete it once this node has caught up", directory, target);
    }

    private static List<Path> listContent(Path directory) throws IOException {
        if (!Files.exists(directory) || Files.isRegularFile(directory)) {
            return List.of();
        }
        return Directories.listChildren(directory).stream()
                .filter(path -> !path.endsWith(QUARANTINE_NAME) && !path.endsWith("lost+found"))
                .toList();
    }

    /** Only the attempt can tell a bind mount from a plain directory. */
    private static boolean tryRenameDirectory(Path directory, Path target) throws IOException {
        if (Files.isSymbolicLink(directory)) {
            return false;
        }
        try {
            Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    /** Throws for the empty mount point of a missing log volume, which usually belongs to another user. */
    void checkLogWritable() throws IOException {
        Path log = getLogDirectory();
        if (Files.exists(log) && !Files.isWritable(log)) {
            throw new IOException(log + " is not writable; mount its volume, or correct its owner and mode");
        }
    }

    /** Throws if the target of a symbolic link is missing, which would otherwise count as the loss of its files. */
    void checkLinks() throws IOException {
        for (Path directory : List.of(getLogDirectory(), getTablesDirectory())) {
            if (Files.isSymbolicLink(directory) && !Files.isDirectory(directory)) {
                throw new IOException("%s is a symbolic link to %s, which is not a directory; mount or create it"
                        .formatted(directory, Files.readSymbolicLink(directory)));
            }
        }
    }
}
