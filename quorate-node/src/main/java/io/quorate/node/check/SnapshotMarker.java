package io.quorate.node.check;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records that this node's tables come from a snapshot that no third node has confirmed. Thread-safe. */
final class SnapshotMarker {
    static final long NO_INDEX = -1;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotMarker.class);

    private final Path dataDirectory;
    private final Path file;
    private volatile long snapshotIndex;

    /** {@code appliedIndex} is that of the tables at the start, which is not below that of their snapshot. */
    SnapshotMarker(Path dataDirectory, long appliedIndex) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("unconfirmed-snapshot");
        snapshotIndex = Files.exists(file) ? appliedIndex : NO_INDEX;
    }

    boolean isUnconfirmed() {
        return snapshotIndex != NO_INDEX;
    }

    /** Returns the least start index of a pass that can confirm the tables, or {@link #NO_INDEX}. */
    long getSnapshotIndex() {
        return snapshotIndex;
    }

    /** A failure is only logged, because a snapshot may be what frees the disk. */
    void writeMarker(long appliedIndex) {
        snapshotIndex = appliedIndex;
        try {
            Files.write(file, new byte[0]);
            Directories.syncDirectory(dataDirectory);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot create {}: {}", file, e.getMessage());
        }
    }

    void deleteMarker() {
        Directories.deleteRecursively(file);
        snapshotIndex = NO_INDEX;
    }
}
