package io.quorate.node.admin;

import io.quorate.cluster.AtomicFiles;
import io.quorate.cluster.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Tracks this node's {@link NodeStatus.Usage}. The last time is in a file, so that it survives a restart. Thread-safe.
 */
public final class UsageMarker {
    private final Path file;
    private volatile @Nullable Instant unsavedUseTime;
    private volatile @Nullable Instant startTime;
    private volatile @Nullable Instant lastUseTime;

    public UsageMarker(Path dataDirectory) {
        file = dataDirectory.resolve("last-use");
        try {
            lastUseTime = Instant.parse(Files.readString(file));
        } catch (IOException | DateTimeParseException e) {
            // Without a time, the epoch ranges decide.
            lastUseTime = null;
        }
    }

    public void recordUse() {
        if (unsavedUseTime == null) {
            Instant now = Instant.now();
            if (startTime == null) {
                startTime = now;
            }
            lastUseTime = now;
            unsavedUseTime = now;
        }
    }

    /** Saves the time of the first use since the previous call. */
    void saveUseTime() {
        Instant time = unsavedUseTime;
        if (time != null) {
            unsavedUseTime = null;
            AtomicFiles.writePublicFile(file, time.toString());
        }
    }

    NodeStatus.Usage getUsage() {
        return new NodeStatus.Usage(startTime, lastUseTime);
    }
}
