package io.quorate.importer.source;

import static java.util.Objects.requireNonNull;

import io.quorate.cluster.admin.importer.SourceOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Opens SQL connections that all reach one history of one server, although its address can move to another. Thread-safe. */
public final class SourceConnector {
    private final SourceOptions source;
    private @Nullable String historyId;

    public SourceConnector(SourceOptions source) {
        this.source = source;
    }

    /** Throws {@link SourceUnavailableException} if the history id is not that of the first connection. */
    public SourceConnection openConnection(Duration responseTimeout) {
        SourceConnection connection = new SourceConnection(source, responseTimeout);
        try {
            checkHistoryId(connection.readHistoryId());
            return connection;
        } catch (RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    /** Call it after {@link #openConnection}. */
    public synchronized String getHistoryId() {
        return requireNonNull(historyId);
    }

    private synchronized void checkHistoryId(String actualId) {
        if (historyId == null) {
            historyId = actualId;
        } else if (!historyId.equals(actualId)) {
            throw new SourceUnavailableException(
                    "the source %s has failed over, restarted or run RESET: %s, expected %s"
                            .formatted(source, actualId, historyId));
        }
    }
}
