package io.quorate.node.replica;

import io.quorate.base.AtomicFiles;
import io.quorate.platform.Directories;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Whether this node is drained. The marker is a file, so that it survives the restart for which the node was drained.
 */
public final class DrainMarker {
    private final Path file;
    private volatile boolean drained;

    public DrainMarker(Path dataDirectory) {
        file = dataDirectory.resolve("drained");
        drained = Files.exists(file);
    }

    public boolean isDrained() {
        return drained;
    }

    public synchronized void setDrained(boolean newValue) {
        if (newValue) {
            AtomicFiles.writePublicFile(file, "");
        } else {
            Directories.deleteRecursively(file);
        }
        drained = newValue;
    }
}
