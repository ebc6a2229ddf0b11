package io.quorate.store;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import java.util.Map;

/** The databases of unfinished imports, which clients may read but not change. Thread-safe. */
public final class ImportTargets {
    private volatile Map<String, String> importIdsByDatabase = Map.of();

    public void replaceTargets(Map<String, String> idsByDatabase) {
        importIdsByDatabase = Map.copyOf(idsByDatabase);
    }

    /** Throws error 1044 if an import writes to {@code database}. */
    public void checkWriteAccess(String database) {
        String id = importIdsByDatabase.get(database);
        if (id != null) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '%s': it is read-only until 'quorate import complete %s'"
                            .formatted(database, id));
        }
    }
}
