package io.quorate.node;

import io.quorate.cluster.OperationException;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a node's durable state. */
public record DataDirectory(Path root) {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    public Path getLogDirectory() {
        return root.resolve("log");
    }

    public Path getTablesDirectory() {
        return root.resolve("tables");
    }

    Path getDamageMarker() {
        return root.resolve("tables-damaged");
    }

    Path getMigrationDirectory() {
        return root.resolve("migrations");
    }

    Path getIncomingSnapshotDirectory() {
        return root.resolve("snapshot-incoming");
    }

    public Path getOutgoingSnapshotDirectory() {
        return root.resolve("snapshot-outgoing");
    }

    Path getWarmUpDirectory() {
        return root.resolve("warm-up");
    }

    Path getEventFile() {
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

    /** Keeps an unusable directory for manual recovery, in place of the previous one of that name. */
    void quarantine(Path directory) throws IOException {
        if (Files.exists(directory)) {
            Path target = Files.createDirectories(root.resolve("quarantine")).resolve(root.relativize(directory));
            Directories.deleteRecursively(target);
            Files.move(directory, target);
            Directories.syncDirectory(root);
            LOG.warn("moved {} to {}; delete it once this node has caught up", directory, target);
        }
    }
}
