package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SessionOptions;

/**
 * The database of the coordinators' rollouts. Coordinators execute its rows in every group, so only their own account may
 * change it. The checks throw error 1044.
 */
public final class InternalDatabase {
    public static final String NAME = "quorate_coordinator";

    /** The account of coordinators, whose password is the admin token. It cannot be changed or removed. */
    public static final String OWNER = "quorate_internal";

    private InternalDatabase() {}

    /** Throws if {@code database} is the internal one and {@code session} is not that of its owner. */
    public static void checkWriteAccess(String database, SessionOptions session) {
        if (!session.user().equals(OWNER)) {
            checkUserDatabase(database);
        }
    }

    /** Guards migrations and table locks, which no account needs in the internal database. */
    public static void checkUserDatabase(String database) {
        if (database.equals(NAME)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '" + NAME + "': only coordinators change it; use 'quorate migration'");
        }
    }
}
