package io.quorate.sql.api;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.Role;
import io.quorate.schema.value.GtidSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The state of the node's binary log, for statements and variables. It exists from group version 4. The methods may block. */
public interface BinaryLog {
    /** For an engine without a replicated log. */
    BinaryLog NONE = Optional::empty;

    /** A byte offset in a file. */
    record Position(String fileName, long offset) {}

    /** The binary log of one generation of the group. */
    interface Contents {
        String getServerUuid();

        long getServerId();

        Duration getRetention();

        /** Returns the transactions of the log entries through {@code index}. */
        GtidSet listExecutedGtids(long index);

        /** Returns the transactions that this node can no longer send. */
        GtidSet listPurgedGtids();

        /** Returns the position after the log entry at {@code index}, or throws error 1236. */
        Position findPosition(long index);

        /** Returns the end of each file of this node, oldest first. Only the last one is exact. */
        List<Position> listFiles();
    }

    /** Does not block. */
    Optional<Contents> findContents();

    /** Throws error 1227 unless {@code role} may read the binary log. */
    static void checkAccess(Role role) {
        if (!role.includes(Role.REPLICATION)) {
            throw new SqlException(
                    ErrorCode.PRIVILEGE_REQUIRED, "Access denied; the binary log needs the replication or admin role");
        }
    }

    static SqlException createMissingError() {
        return new SqlException(
                ErrorCode.NOT_SUPPORTED, "The binary log needs group version=4; upgrade every node of the group");
    }
}
