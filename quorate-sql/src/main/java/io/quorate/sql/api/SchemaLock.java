package io.quorate.sql.api;

import io.quorate.schema.TableDefinition;
import java.util.List;

/**
 * Keeps other DDL statements and new table locks away from the moment that a DDL statement resolves its names until its
 * entry is applied. It is never held during a wait for another session's lock. Cut-overs do not take it.
 */
public interface SchemaLock {
    /**
     * Returns if no other session has locked one of {@code tables} or all tables. Otherwise releases this lock, waits,
     * and restarts the statement. Under LOCK TABLES, throws unless each table is locked for writing.
     */
    void checkAccess(List<TableDefinition> tables);

    /** Like {@link #checkAccess}, for tables that the session need not have locked. */
    void awaitRelatedTables(List<Long> tableIds);

    /** Runs {@code action} while {@code tables} have no writer, those with {@code relatedIds} no commit, and none a cut-over. */
    void runWithWritesHeld(List<TableDefinition> tables, List<Long> relatedIds, Runnable action);

    /** Lets the migrations of {@code table}, and those for which they wait, pass all of the session's own table locks until the statement ends. */
    void admitMigrations(TableDefinition table);

    /** Has no effect if repeated. */
    void release();
}
