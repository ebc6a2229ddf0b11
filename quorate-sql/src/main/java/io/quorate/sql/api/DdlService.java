package io.quorate.sql.api;

import io.quorate.commit.CommitTag;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.store.payload.CatalogEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs DDL through the replicated log. Failures are {@code SqlException}. */
public interface DdlService {
    /** A completed migration, and the number of rows that its build read. */
    record Alteration(TableChange change, long copiedRowCount) {}

    /** Commits {@code entry}. The caller holds the writes to its tables. */
    CompletableFuture<@Nullable Void> changeCatalog(long epoch, CatalogEntry entry);

    /** Like {@link #changeCatalog(long, CatalogEntry)}, and records {@code account} if the log can. */
    default CompletableFuture<@Nullable Void> changeCatalog(long epoch, CatalogEntry entry, String account) {
        return changeCatalog(epoch, entry);
    }

    /**
     * Runs an ALTER TABLE, CREATE INDEX or DROP INDEX statement on {@code table} as a migration, or attaches to an
     * unfinished migration with the same statement. Blocks until the migration ends; KILL cancels a migration that the statement has started. The statement is planned
     * once the earlier migrations of the table have finished. {@code table} is not resolved for a statement that a
     * router repeats, because its migration may have renamed the table. The {@link SchemaLock} is released once the
     * migration is submitted.
     */
    Alteration alterTable(long epoch, Supplier<TableDefinition> table, String statement, StatementContext context);

    /** Returns whether the statement with {@code tag} has started a migration or attached to one. It does not block. */
    boolean hasMigration(CommitTag tag);

    /** Returns whether the table may have a queued or running migration. It does not block. */
    default boolean mayBeMigrating(long tableId) {
        return true;
    }

    /** Returns the layouts that the running migrations build, whose constraint names are reserved. */
    List<TableDefinition> listMigrationTargets();

    /** Returns the result of SHOW MIGRATIONS. */
    RowSet listMigrations();
}
