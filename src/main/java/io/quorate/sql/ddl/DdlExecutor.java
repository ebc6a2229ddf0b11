package io.quorate.sql.ddl;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.CommitTag;
import io.quorate.sql.DdlService;
import io.quorate.sql.InternalDatabase;
import io.quorate.sql.StatementContext;
import io.quorate.sql.UpdateResult;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.SessionResult;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs DDL statements. Thread-safe; each call blocks until its change is applied or its migration has ended. */
public final class DdlExecutor {
    private final Store store;
    private final DdlService service;

    public DdlExecutor(Store store, DdlService service) {
        this.store = store;
        this.service = service;
    }

    /** Throws the errors that must precede the implicit commit: those of MySQL's parser, and error 1235. */
    public void checkSupported(String statementText, StatementContext context) {
        DdlStatement statement = DdlParser.parseStatement(
                TokenCursor.convertToDefaultMode(statementText, context.getLexicalMode()), context.getDatabase());
        if (statement instanceof CreateTable create) {
            create.clauses().checkDeclarations(context.getTimeZone());
        } else if (statement instanceof AlterTable alter) {
            alter.clauses().checkDeclarations(context.getTimeZone());
        }
        CatalogChangePlanner planner = new CatalogChangePlanner(store.getCatalog(), store.getGroupVersion(), context);
        try {
            if (statement instanceof CreateTable create) {
                planner.buildDefinition(create);
            } else if (statement instanceof AlterTable alter) {
                TableDefinition table = RowNumberColumn.removeFrom(planner.getTable(alter.table()));
                AlterPlan plan = alter.planChange(table, context.getStartTime(), context.getTimeZone());
                store.getGroupVersion().checkTable(plan.target());
                if (context.getAutoIncrementStep() != 1
                        && new TableChange(table, plan.target()).addsFirstAutoIncrementColumn()) {
                    throw SqlException.unsupported(
                            "adding an AUTO_INCREMENT column unless auto_increment_increment is 1");
                }
            }
        } catch (SqlException e) {
            // As in MySQL, any other error follows the commit; execute() then throws it.
            if (e.getCode() == ErrorCode.NOT_SUPPORTED) {
                throw e;
            }
        }
    }

    public UpdateResult execute(String statementText, StatementContext context) {
        String sql = TokenCursor.convertToDefaultMode(statementText, context.getLexicalMode());
        DdlStatement statement = DdlParser.parseStatement(sql, context.getDatabase());
        long epoch = context.requireWritableEpoch();
        Catalog catalog = store.getCatalog();
        CatalogChangePlanner planner = new CatalogChangePlanner(catalog, store.getGroupVersion(), context);
        if (statement instanceof AlterTable alter) {
            if (alter.clauses().clauses().isEmpty()) {
                planner.getTable(alter.table());
            } else {
                // A repeated statement can name a table that its first execution has renamed.
                Optional.ofNullable(catalog.findTable(
                                alter.table().database(), alter.table().name()))
                        .ifPresent(context::awaitDdlAccess);
                DdlService.Alteration alteration =
                        service.alterTable(epoch, () -> planner.getTable(alter.table()), sql, context);
                long rowCount = CopyAlgorithm.isRequired(alter.clauses(), alteration.change())
                        ? alteration.copiedRowCount()
                        : 0;
                return new UpdateResult(
                        rowCount, 0, UpdateResult.formatRecordSummary(rowCount, 0, context.getWarningCount()));
            }
            return UpdateResult.EMPTY;
        }
        List<CatalogChange> changes = planner.planChanges(statement);
        changes.stream()
                .flatMap(change -> change.listAffectedDatabases(catalog))
                .forEach(database -> {
                    InternalDatabase.checkWriteAccess(database, context.getOptions());
                    store.getImportTargets().checkWriteAccess(database);
                });
        long affectedRows = switch (statement) {
            case DdlStatement.CreateDatabase _, DdlStatement.AlterDatabase _ -> 1;
            case DdlStatement.DropDatabase drop ->
                catalog.listTables(drop.name()).size();
            default -> 0;
        };
        changes.stream()
                .flatMap(change -> change.listAffectedTableIds(catalog).stream())
                .flatMap(tableId -> Stream.ofNullable(catalog.findTable(tableId)))
                .forEach(context::awaitDdlAccess);
        if (!changes.isEmpty()) {
            CommitTag tag = context.getCommitTag();
            SessionResult result =
                    tag == null ? null : new SessionResult(tag.sessionId(), tag.sequence(), affectedRows, 0);
            context.awaitCommit(service.changeCatalog(epoch, changes, result));
        }
        return new UpdateResult(affectedRows, 0, "");
    }
}
