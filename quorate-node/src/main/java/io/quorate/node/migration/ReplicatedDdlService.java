package io.quorate.node.migration;

import io.quorate.commit.CommitTag;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import io.quorate.store.payload.CatalogEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the DDL statements of SQL sessions through the log. */
final class ReplicatedDdlService implements DdlService {
    private final EntryCommitter committer;
    private final AlterStatements alterStatements;
    private final MigrationDescriber describer;

    ReplicatedDdlService(EntryCommitter committer, AlterStatements alterStatements, MigrationDescriber describer) {
        this.committer = committer;
        this.alterStatements = alterStatements;
        this.describer = describer;
    }

    @Override
    public CompletableFuture<@Nullable Void> changeCatalog(long epoch, CatalogEntry entry) {
        return committer.commitPayload(epoch, entry.encode());
    }

    @Override
    public CompletableFuture<@Nullable Void> changeCatalog(long epoch, CatalogEntry entry, String account) {
        return committer.withAccount(account).commitPayload(epoch, entry.encode());
    }

    @Override
    public Alteration alterTable(
            long epoch, Supplier<TableDefinition> table, String statement, StatementContext context) {
        return alterStatements.runStatement(epoch, table, statement, context);
    }

    @Override
    public boolean hasMigration(CommitTag tag) {
        return alterStatements.hasMigration(tag);
    }

    @Override
    public List<TableDefinition> listMigrationTargets() {
        return alterStatements.listMigrationTargets();
    }

    @Override
    public boolean mayBeMigrating(long tableId) {
        return alterStatements.isMigrating(tableId);
    }

    @Override
    public RowSet listMigrations() {
        return MigrationRows.createRowSet(describer.describeAll());
    }
}
