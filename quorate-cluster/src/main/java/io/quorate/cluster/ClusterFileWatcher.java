package io.quorate.cluster;

import io.quorate.base.OperationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows edits of the cluster file, so that a running process learns of added groups and new generations. Thread-safe. */
public final class ClusterFileWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterFileWatcher.class);

    private ClusterConfig config;
    private long modificationMillis;
    private long fileBytes;

    public ClusterFileWatcher(ClusterConfig initial) {
        config = initial;
    }

    /** Reads the file if it has changed, and returns its last valid content. */
    public synchronized ClusterConfig readConfig() {
        long currentModificationMillis = config.file().toFile().lastModified();
        // A copy can be read half-written, and complete within the same tick of the file system's clock.
        long currentFileBytes = config.file().toFile().length();
        if (currentModificationMillis != modificationMillis || currentFileBytes != fileBytes) {
            fileBytes = currentFileBytes;
            modificationMillis = currentModificationMillis;
            try {
                config = ClusterFile.read(config.file());
            } catch (OperationException e) {
                LOG.warn("keeping the previous content of the cluster file: {}", e.getMessage());
            }
        }
        return config;
    }
}
