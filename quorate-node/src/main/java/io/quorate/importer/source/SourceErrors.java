package io.quorate.importer.source;

import io.quorate.cluster.admin.importer.SourceOptions;
import java.sql.SQLException;
import java.util.Set;

/** Decides whether a statement that has failed on the source is retried. */
final class SourceErrors {
    static final int TABLE_ACCESS_DENIED = 1142;
    static final int LOCK_WAIT_TIMEOUT = 1205;
    static final int DEADLOCK = 1213;
    static final int SERVER_READ_ONLY = 1290;
    static final int DATABASE_READ_ONLY = 3989;

    private static final String CONNECTION_STATE_CLASS = "08";
    private static final Set<Integer> TRANSIENT_CODES = Set.of(
            LOCK_WAIT_TIMEOUT,
            DEADLOCK,
            1028, // ER_FILSORT_ABORT, after a KILL
            1037, // ER_OUTOFMEMORY
            1041, // ER_OUT_OF_RESOURCES
            1053, // ER_SERVER_SHUTDOWN
            1226, // ER_USER_LIMIT_REACHED
            1317, // ER_QUERY_INTERRUPTED
            1412, // ER_TABLE_DEF_CHANGED, after OPTIMIZE TABLE
            3024, // ER_QUERY_TIMEOUT
            3032, // ER_SERVER_OFFLINE_MODE
            3169, // ER_SESSION_WAS_KILLED
            4031); // ER_CLIENT_INTERACTION_TIMEOUT

    private SourceErrors() {}

    /** An error of the driver has no positive code, and is treated as a lost connection. */
    static RuntimeException convertError(SourceOptions source, SQLException error) {
        if (error.getErrorCode() <= 0
                || String.valueOf(error.getSQLState()).startsWith(CONNECTION_STATE_CLASS)
                || TRANSIENT_CODES.contains(error.getErrorCode())) {
            return new SourceUnavailableException(source, error);
        }
        return new ImportException(
                "the source %s refuses a query with error %d: %s"
                        .formatted(source, error.getErrorCode(), error.getMessage()),
                error);
    }
}
