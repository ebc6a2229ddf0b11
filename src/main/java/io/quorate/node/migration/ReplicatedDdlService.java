package io.quorate.node.migration;

import io.quorate.schema.TableDefinition;
import io.quorate.sql.DdlService;
import io.quorate.sql.RowSet;
import io.quorate.sql.StatementContext;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.SessionResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the DDL statements of SQL sessions through the log. */
final class ReplicatedDdlService implements DdlService {
    private final Store store;
    private final EntryCommitter committer;
    private final AlterStatements alterStatements;
    private final MigrationDescriber describer;

    ReplicatedDdlService(
            Store store, EntryCommitter committer, AlterStatements alterStatements, MigrationDescriber describer) {
        this.store = store;
        this.committer = committer;
        this.alterStatements = alterStatements;
        this.describer = describer;
    }

    @Override
    public CompletableFuture<@Nullable Void> changeCatalog(
            long epoch, List<CatalogChange> changes, @Nullable SessionResult sessionResult) {
        Catalog catalog = store.getCatalog();
        store.createSpareKeyspaces(changes.stream()
                .mapToInt(change -> change.countNewKeyspaces(catalog))
                .sum());
        List<Long> tableIds = changes.stream()
                .flatMap(change -> change.listAffectedTableIds(catalog).stream())
                .distinct()
                .toList();
        byte[] payload = new CatalogEntry(changes, tableIds, sessionResult).encode();
        return committer.runWithWritesHeld(tableIds, () -> committer.commitPayload(epoch, payload));
    }

    @Override
    public Alteration alterTable(
            long epoch, Supplier<TableDefinition> table, String statement, StatementContext context) {
        return alterStatements.runStatement(epoch, table, statement, context);
    }

    @Override
    public RowSet listMigrations() {
        return MigrationRows.createRowSet(describer.describeAll());
    }
}
