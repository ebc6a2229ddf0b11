package io.quorate.node.admin;

import io.quorate.cluster.AtomicFiles;
import io.quorate.cluster.admin.AccountApi;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.security.Credentials;
import io.quorate.sql.SqlEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.stream.Stream;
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

    /** Counts the changes that clients and operators request, but not those that a node or coordinator makes by itself. */
    public void trackChanges(SqlEngine engine, HttpRoutes routes) {
        engine.setWriteListener(user -> {
            if (!user.equals(Credentials.INTERNAL_USER)) {
                recordUse();
            }
        });
        Stream.<Endpoint<?, ?>>of(
                        AccountApi.ADD, AccountApi.SET_PASSWORD, AccountApi.REMOVE, ImportApi.START, ImportApi.COMPLETE)
                .forEach(endpoint -> routes.addSuccessListener(endpoint, this::recordUse));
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
