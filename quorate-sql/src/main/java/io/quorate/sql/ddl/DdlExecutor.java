package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.parse.TokenCursor;
import io.quorate.language.runtime.Suspension;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.SchemaLock;
import io.quorate.sql.api.StatementContext;
import io.quorate.sql.api.UpdateResult;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.SessionResult;
import io.quorate.transaction.InternalDatabase;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
        DeferredChecks checks = new DeferredChecks();
        DdlStatement statement = DdlParser.parseStatement(
                createCursor(TokenCursor.convertToDefaultMode(statementText, context.getLexicalMode()), context),
                context.getDatabase(),
                checks);
        if (statement instanceof CreateTable create) {
            create.clauses().checkDeclarations(context.getTimeZone());
        } else if (statement instanceof AlterTable alter) {
            alter.clauses().checkDeclarations(context.getTimeZone());
        }
        if (checks.hasError()) {
            return;
        }
        CatalogChangePlanner planner = new CatalogChangePlanner(
                store.getCatalog(), service.listMigrationTargets(), store.getGroupVersion(), context);
        try {
            if (statement instanceof CreateTable create) {
                planner.createForeignKeyRules().resolveCreation(planner.buildDefinition(create));
            } else if (statement instanceof AlterTable alter) {
                TableDefinition table = RowNumberColumn.removeFrom(planner.getTable(alter.table()));
                AlterPlan plan = alter.planChange(table, context.getStartTime(), context.getTimeZone());
                planner.createForeignKeyRules().resolveChange(table, plan.target());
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

    /** The caller holds the {@link SchemaLock}. The statement is restarted if its names may have a new meaning. */
    public UpdateResult execute(String statementText, StatementContext context) {
        String sql = TokenCursor.convertToDefaultMode(statementText, context.getLexicalMode());
        DdlStatement statement = DdlParser.parseStatement(createCursor(sql, context), context.getDatabase());
        long epoch = context.requireWritableEpoch();
        return statement instanceof AlterTable alter
                ? alterTable(epoch, alter, sql, context)
                : changeCatalog(epoch, statement, context);
    }

    /** The session selects no version for ALTER TABLE, which every node parses again from its text alone. */
    private static TokenCursor createCursor(String sql, StatementContext context) {
        TokenCursor cursor = TokenCursor.of(sql);
        if (cursor.peekToken(0).hasText("CREATE")
                && cursor.peekToken(1).hasText("TABLE")
                && "ON".equals(context.listSystemVariables(false).get(ExpressionDeclaration.VERSION_2_VARIABLE))) {
            cursor.selectVersion2Expressions();
        }
        return cursor;
    }

    private UpdateResult alterTable(long epoch, AlterTable alter, String sql, StatementContext context) {
        if (alter.clauses().clauses().isEmpty()) {
            resolveTable(alter, context);
            return UpdateResult.EMPTY;
        }
        DdlService.Alteration alteration = service.alterTable(
                epoch,
                () -> {
                    TableDefinition table = resolveTable(alter, context);
                    context.getSchemaLock().checkAccess(List.of(table));

                    context.getSchemaLock().admitMigrations(table);

                    return table;
                },
                sql,
                context);
        long rowCount = CopyAlgorithm.isRequired(alter.clauses(), alteration.change(), context.getForeignKeyMode())
                ? alteration.copiedRowCount()
                : 0;
        return new UpdateResult(rowCount, 0, UpdateResult.formatRecordSummary(rowCount, 0, context.getWarningCount()));
    }

    private TableDefinition resolveTable(AlterTable alter, StatementContext context) {
        return createPlanner(store.getCatalog(), context).getTable(alter.table());
    }

    private CatalogChangePlanner createPlanner(Catalog catalog, StatementContext context) {
        // As in MySQL, the wait for the global read lock precedes every error of the plan.
        context.getSchemaLock().checkAccess(List.of());
        return new CatalogChangePlanner(catalog, service.listMigrationTargets(), store.getGroupVersion(), context);
    }

    private UpdateResult changeCatalog(long epoch, DdlStatement statement, StatementContext context) {
        Catalog catalog = store.getCatalog();
        CatalogChangePlanner planner = createPlanner(catalog, context);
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
        UpdateResult result = new UpdateResult(affectedRows, 0, "");
        if (!changes.isEmpty()) {
            String droppedDatabase = statement instanceof DdlStatement.DropDatabase drop ? drop.name() : null;
            commitChanges(
                    epoch,
                    catalog,
                    changes,
                    planner.listRelatedTableIds(changes),
                    context.createSessionResult(result, droppedDatabase),
                    context);
        }
        return result;
    }

    /** The schema lock does not exclude a cut-over, which can rename a table until that table is held. */
    private void commitChanges(
            long epoch,
            Catalog catalog,
            List<CatalogChange> changes,
            List<Long> relatedIds,
            @Nullable SessionResult result,
            StatementContext context) {
        List<Long> tableIds = changes.stream()
                .flatMap(change -> change.listAffectedTableIds(catalog).stream())
                .distinct()
                .toList();
        List<TableDefinition> tables = tableIds.stream()
                .map(tableId -> requireNonNull(catalog.findTable(tableId)))
                .toList();
        SchemaLock lock = context.getSchemaLock();
        lock.checkAccess(tables);
        lock.awaitRelatedTables(relatedIds);
        List<Long> heldIds =
                Stream.concat(tableIds.stream(), relatedIds.stream()).toList();
        store.createSpareKeyspaces(changes.stream()
                .mapToInt(change -> change.countNewKeyspaces(catalog))
                .sum());
        lock.runWithWritesHeld(tables, relatedIds, () -> {
            if (hasChangedSince(catalog)) {
                throw Suspension.planAgain();
            }
            try {
                context.awaitCommit(service.changeCatalog(
                        epoch,
                        new CatalogEntry(changes, heldIds, result),
                        context.getOptions().user()));
            } catch (SqlException e) {
                boolean wasRejected =
                        e.getCode() != ErrorCode.OUTCOME_UNKNOWN && e.getCode() != ErrorCode.WRITE_REFUSED;
                throw wasRejected && hasChangedSince(catalog) ? Suspension.planAgain() : e;
            }
        });
    }

    private boolean hasChangedSince(Catalog catalog) {
        return store.getCatalog().getSchemaVersion() != catalog.getSchemaVersion();
    }
}
