package io.quorate.importer.source;

import static java.util.Objects.requireNonNull;

import io.quorate.cluster.admin.importer.SourceOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Opens SQL connections that all reach the same server, although its address can move to another. Thread-safe. */
public final class SourceConnector {
    private final SourceOptions source;
    private @Nullable String serverUuid;

    public SourceConnector(SourceOptions source) {
        this.source = source;
    }

    /** Throws {@link SourceUnavailableException} if the server is not that of the first connection. */
    public SourceConnection openConnection(Duration responseTimeout) {
        SourceConnection connection = new SourceConnection(source, responseTimeout);
        try {
            checkServerUuid(connection.readServerUuid());
            return connection;
        } catch (RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    /** Call it after {@link #openConnection}. */
    public synchronized String getServerUuid() {
        return requireNonNull(serverUuid);
    }

    private synchronized void checkServerUuid(String actualUuid) {
        if (serverUuid == null) {
            serverUuid = actualUuid;
        } else if (!serverUuid.equals(actualUuid)) {
            throw new SourceUnavailableException("the source %s is now another server: server_uuid=%s, expected=%s"
                    .formatted(source, actualUuid, serverUuid));
        }
    }
}
