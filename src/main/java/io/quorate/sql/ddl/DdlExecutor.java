package io.quorate.sql.ddl;

import io.quorate.sql.CommitTag;
import io.quorate.sql.DdlService;
import io.quorate.sql.StatementContext;
import io.quorate.sql.UpdateResult;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.SessionResult;
import java.util.List;

/** Runs DDL statements. Thread-safe; each call blocks until its change is applied or its migration has ended. */
public final class DdlExecutor {
    private final Store store;
    private final DdlService service;

    public DdlExecutor(Store store, DdlService service) {
        this.store = store;
        this.service = service;
    }

    public UpdateResult execute(String statementText, StatementContext context) {
        String sql = TokenCursor.convertToDefaultMode(statementText, context.getLexicalMode());
        DdlStatement statement = DdlParser.parseStatement(sql, context.getDatabase());
        long epoch = context.requireWritableEpoch();
        Catalog catalog = store.getCatalog();
        CatalogChangePlanner planner = new CatalogChangePlanner(catalog, context);
        if (statement instanceof AlterTable alter) {
            if (alter.clauses().clauses().isEmpty()) {
                planner.getTable(alter.table());
            } else {
                service.alterTable(epoch, () -> planner.getTable(alter.table()), sql, context);
            }
            return UpdateResult.EMPTY;
        }
        List<CatalogChange> changes = planner.planChanges(statement);
        long affectedRows = switch (statement) {
            case DdlStatement.CreateDatabase _, DdlStatement.AlterDatabase _ -> 1;
            case DdlStatement.DropDatabase drop ->
                catalog.listTables(drop.name()).size();
            default -> 0;
        };
        if (!changes.isEmpty()) {
            CommitTag tag = context.getCommitTag();
            SessionResult result =
                    tag == null ? null : new SessionResult(tag.sessionId(), tag.sequence(), affectedRows, 0);
            context.awaitCommit(service.changeCatalog(epoch, changes, result));
        }
        return new UpdateResult(affectedRows, 0, "");
    }
}
