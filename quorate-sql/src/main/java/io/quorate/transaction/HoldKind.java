package io.quorate.transaction;

import static io.quorate.transaction.TableAccess.FIRST_SHARED_LOCK;
import static io.quorate.transaction.TableAccess.FIRST_WRITE;
import static io.quorate.transaction.TableAccess.LAYOUT_CHANGE;

import org.jspecify.annotations.Nullable;

/** The purpose of a hold of the {@link WriteGate}. */
public enum HoldKind {
    /** A schema change that open transactions cannot survive. */
    SCHEMA_CHANGE(LAYOUT_CHANGE),

    /** A schema change that keeps all encoded rows and keys valid, uncommitted ones included. */
    METADATA_CHANGE(LAYOUT_CHANGE),
    TABLE_READ_LOCK(FIRST_SHARED_LOCK),
    TABLE_WRITE_LOCK(FIRST_WRITE),

    /** FLUSH TABLES WITH READ LOCK. */
    GLOBAL_READ_LOCK(FIRST_SHARED_LOCK),

    /** Delays nothing, and only waits for the commits in progress. */
    COMMIT_BARRIER(null);

    /** A hold begins once no other one delays this access, or at once if it is null. */
    final @Nullable TableAccess acquisition;

    HoldKind(@Nullable TableAccess acquisition) {
        this.acquisition = acquisition;
    }

    boolean delaysAccess(TableAccess access) {
        return this != COMMIT_BARRIER
                && switch (access) {
                    case PLAIN_READ -> this == TABLE_WRITE_LOCK;
                    case FIRST_SHARED_LOCK -> !isReadLock();
                    case FIRST_WRITE, LAYOUT_CHANGE -> true;
                    case LATER_WRITE -> this == GLOBAL_READ_LOCK;
                    case COMMIT -> this == GLOBAL_READ_LOCK || this == METADATA_CHANGE;
                    case DDL_STATEMENT -> isReadLock() || this == TABLE_WRITE_LOCK;
                };
    }

    /** Returns whether a new hold takes effect only after {@code writer} has ended. */
    boolean awaitsWriter(TableWriter writer) {
        return switch (this) {
            case SCHEMA_CHANGE, TABLE_WRITE_LOCK -> true;
            case TABLE_READ_LOCK -> writer.exclusive;
            case METADATA_CHANGE, GLOBAL_READ_LOCK, COMMIT_BARRIER -> writer.hasState(TableWriter.State.COMMITTING);
        };
    }

    private boolean isReadLock() {
        return this == TABLE_READ_LOCK || this == GLOBAL_READ_LOCK;
    }
}
