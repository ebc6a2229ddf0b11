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
    private volatile boolean hasUnsavedUse;
    private volatile boolean acceptingClients;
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

    /** Writes before this call are the node's own, such as those of a resumed migration. */
    void startCountingWrites() {
        acceptingClients = true;
    }

    public void recordWrite() {
        if (!hasUnsavedUse && acceptingClients) {
            recordUse();
        }
    }

    void recordUse() {
        if (startTime == null) {
            startTime = Instant.now();
        }
        hasUnsavedUse = true;
    }

    synchronized void saveUseTime() {
        if (hasUnsavedUse) {
            hasUnsavedUse = false;
            Instant now = Instant.now();
            lastUseTime = now;
            AtomicFiles.writePublicFile(file, now.toString());
        }
    }

    NodeStatus.Usage getUsage() {
        return new NodeStatus.Usage(startTime, lastUseTime);
    }
}
