package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.stored.ExpressionVersions;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.StatementContext;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogBudget;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogEditor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Resolves one DDL statement against a catalog. Apply checks each change again, against the catalog of that moment. */
final class CatalogChangePlanner {
    /**
     * The errors in a definition that MySQL can reduce to warnings outside strict mode, as for a default of
     * '0000-00-00'.
     */
    private static final Set<ErrorCode> STRICT_MODE_ERRORS = Set.of(
            ErrorCode.INVALID_DEFAULT,
            ErrorCode.BLOB_CANNOT_HAVE_DEFAULT,
            ErrorCode.COLUMN_LENGTH_TOO_BIG,
            ErrorCode.KEY_TOO_LONG,
            ErrorCode.DUPLICATE_ENUM_VALUE);

    private final Catalog catalog;
    private final List<TableDefinition> migrationTargets;
    private final GroupVersion groupVersion;
    private final StatementContext context;

    CatalogChangePlanner(
            Catalog catalog,
            List<TableDefinition> migrationTargets,
            GroupVersion groupVersion,
            StatementContext context) {
        this.migrationTargets = migrationTargets;
        this.groupVersion = groupVersion;
        this.catalog = catalog;
        this.context = context;
    }

    /** Returns the changes, which are none if IF EXISTS or IF NOT EXISTS applies, or for {@link AlterTable}. */
    List<CatalogChange> planChanges(DdlStatement statement) {
        return switch (statement) {
            case DdlStatement.CreateDatabase create -> planCreateDatabase(create);
            case DdlStatement.AlterDatabase(String name, CollationClause collation) ->
                planAlterDatabase(name, collation);
            case DdlStatement.DropDatabase drop -> planDropDatabase(drop);
            case CreateTable create -> planCreateTable(create);
            case DdlStatement.CreateTableLike(TableName table, boolean ifNotExists, TableName source) ->
                planCreateTable(
                        CheckNames.deriveAllNames(RowNumberColumn.removeFrom(getTable(source))
                                .withId(0)
                                .withForeignKeys(List.of())
                                .withName(table.database(), table.name())),
                        0,
                        ifNotExists);
            case DdlStatement.DropTables drop -> planDropTables(drop);
            case DdlStatement.TruncateTable(TableName table) ->
                planTruncation(catalog.getTable(table.database(), table.name()));
            case DdlStatement.RenameTables rename -> planRenames(rename.renames());
            case AlterTable _ -> List.of();
        };
    }

    /** Returns the table, or throws error 1049 or 1146. */
    TableDefinition getTable(TableName table) {
        return catalog.getTable(catalog.getDatabase(table.database()).name(), table.name());
    }

    private List<CatalogChange> planCreateDatabase(DdlStatement.CreateDatabase create) {
        String name = create.database().name();
        InnodbNames.checkDatabaseName(name);
        return catalog.findDatabase(name) == null
                ? List.of(new CatalogChange.CreateDatabase(create.database()))
                : skipOrThrow(
                        create.ifNotExists(),
                        ErrorCode.DATABASE_EXISTS,
                        "Can't create database '" + name + "'; database exists");
    }

    private List<CatalogChange> planAlterDatabase(String name, CollationClause collation) {
        DatabaseDefinition database = catalog.findDatabase(name);
        if (database == null) {
            throw new SqlException(ErrorCode.ALTER_UNKNOWN_DATABASE, "Database '" + name + "' doesn't exist");
        }
        return List.of(new CatalogChange.AlterDatabase(
                new DatabaseDefinition(name, collation.resolveCollation(database.collation()))));
    }

    ForeignKeyRules createForeignKeyRules() {
        return new ForeignKeyRules(catalog, groupVersion, context.getForeignKeyMode());
    }

    /**
     * Returns the other tables whose commits and cut-overs must wait for {@code changes}: the parents of a new table, and
     * the children whose foreign keys change. Throws if a foreign key does not fit its parent afterwards.
     */
    List<Long> listRelatedTableIds(List<CatalogChange> changes) {
        Set<Long> tableIds = new TreeSet<>();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.CreateTable create) {
                create.table().foreignKeys().stream()
                        .map(key -> catalog.findTable(
                                key.parent().database(), key.parent().table()))
                        .filter(Objects::nonNull)
                        .forEach(parent -> tableIds.add(parent.id()));
            }
        }
        if (catalog.hasForeignKeys()) {
            CatalogEditor trial = CatalogEditor.createTrial(catalog, groupVersion.widensLabelKeys());
            changes.forEach(trial::applyChange);
            trial.linkForeignKeys();
            tableIds.addAll(trial.listDependentIds());
        }
        changes.forEach(change -> change.listAffectedTableIds(catalog).forEach(tableIds::remove));
        return List.copyOf(tableIds);
    }

    private List<CatalogChange> planTruncation(TableDefinition table) {
        createForeignKeyRules().checkTruncation(table);
        return List.of(new CatalogChange.TruncateTable(table.id()));
    }

    private void checkDrops(List<TableDefinition> tables) {
        ForeignKeyRules rules = createForeignKeyRules();
        Set<Long> tableIds = tables.stream().map(TableDefinition::id).collect(Collectors.toSet());
        tables.forEach(table -> rules.checkDrop(table, tableIds));
    }

    private List<CatalogChange> planDropDatabase(DdlStatement.DropDatabase drop) {
        checkDrops(catalog.listTables(drop.name()));
        return catalog.findDatabase(drop.name()) != null
                ? List.of(new CatalogChange.DropDatabase(drop.name()))
                : skipOrThrow(
                        drop.ifExists(),
                        ErrorCode.DROP_UNKNOWN_DATABASE,
                        "Can't drop database '" + drop.name() + "'; database doesn't exist");
    }

    TableDefinition buildDefinition(CreateTable create) {
        String engine = create.clauses().findOtherEngine().orElse(null);
        if (engine != null && context.hasSqlMode(SqlMode.NO_ENGINE_SUBSTITUTION)) {
            throw SqlException.unsupported("ENGINE=" + engine + " while sql_mode has NO_ENGINE_SUBSTITUTION");
        }
        try {
            TableDefinition table = create.buildDefinition(
                    catalog.getDatabase(create.table().database()).collation(), context.getTimeZone());
            return ExpressionVersions.assignVersion(
                    table, create.retainVersion2Expressions(table), groupVersion.getExpressionVersion());
        } catch (SqlException e) {
            throw !context.isStrictMode() && STRICT_MODE_ERRORS.contains(e.getCode())
                    ? SqlException.unsupported("a definition that is invalid in strict mode: " + e.getMessage())
                    : e;
        }
    }

    /** Acts as a MySQL server that has only InnoDB. The sql_mode of a dump allows the substitution. */
    private List<CatalogChange> planCreateTable(CreateTable create) {
        TableDefinition table = buildDefinition(create);
        if (create.clauses().findOtherEngine().isPresent()) {
            context.addWarning(new SqlException(
                    ErrorCode.ENGINE_SUBSTITUTED, "Using storage engine InnoDB for table '" + table.name() + "'"));
        }
        return planCreateTable(table, create.clauses().getAutoIncrement(), create.ifNotExists());
    }

    private List<CatalogChange> planCreateTable(TableDefinition table, long autoIncrement, boolean ifNotExists) {
        if (catalog.findTable(table.database(), table.name()) != null) {
            return skipOrThrow(ifNotExists, ErrorCode.TABLE_EXISTS, "Table '" + table.name() + "' already exists");
        }
        InnodbNames.checkNewNames(null, table);
        GeneratedColumnRules.checkDefaultOrder(null, table);
        TableDefinition resolved = createForeignKeyRules().resolveCreation(table);
        CheckNames.checkAvailable(table, catalog.listTables(table.database()));
        CheckNames.checkAvailable(table, migrationTargets);
        CatalogBudget.PROCESS.checkCreation(catalog, migrationTargets, List.of(resolved));
        return List.of(new CatalogChange.CreateTable(resolved, autoIncrement));
    }

    private List<CatalogChange> planDropTables(DdlStatement.DropTables drop) {
        List<CatalogChange> changes = new ArrayList<>();
        for (TableName name : drop.tables()) {
            TableDefinition table = catalog.findTable(name.database(), name.name());
            changes.addAll(
                    table != null
                            ? List.of(new CatalogChange.DropTable(table.id()))
                            : skipOrThrow(drop.ifExists(), ErrorCode.UNKNOWN_TABLE, "Unknown table '" + name + "'"));
        }
        checkDrops(drop.tables().stream()
                .map(name -> catalog.findTable(name.database(), name.name()))
                .filter(Objects::nonNull)
                .toList());
        return changes;
    }

    private List<CatalogChange> planRenames(List<DdlStatement.Rename> renames) {
        Map<TableName, Long> tableIds = new HashMap<>();
        catalog.listTables().forEach(table -> tableIds.put(new TableName(table.database(), table.name()), table.id()));
        List<CatalogChange> changes = new ArrayList<>();
        for (DdlStatement.Rename rename : renames) {
            Long tableId = tableIds.get(rename.source());
            if (tableId == null) {
                throw new SqlException(ErrorCode.NO_SUCH_TABLE, "Table '" + rename.source() + "' doesn't exist");
            }
            if (tableIds.putIfAbsent(rename.target(), tableId) != null) {
                throw new SqlException(
                        ErrorCode.TABLE_EXISTS, "Table '" + rename.target().name() + "' already exists");
            }
            InnodbNames.checkTableName(rename.target().name());
            tableIds.remove(rename.source());
            changes.add(new CatalogChange.RenameTable(
                    tableId, rename.target().database(), rename.target().name()));
        }
        List<TableDefinition> renamedTables = tableIds.entrySet().stream()
                .map(entry -> requireNonNull(catalog.findTable(entry.getValue()))
                        .withName(entry.getKey().database(), entry.getKey().name()))
                .toList();
        // Apply refuses to rename a migrating table, with an error that names the migration.
        List<TableDefinition> otherTargets = migrationTargets.stream()
                .filter(target -> renamedTables.contains(catalog.findTable(target.id())))
                .toList();
        renamedTables.stream()
                .filter(table -> !table.equals(catalog.findTable(table.id())))
                .forEach(table -> {
                    CheckNames.checkAvailable(table, renamedTables);
                    CheckNames.checkAvailable(table, otherTargets);
                });
        return changes;
    }

    private List<CatalogChange> skipOrThrow(boolean skip, ErrorCode code, String message) {
        SqlException condition = new SqlException(code, message);
        if (!skip) {
            throw condition;
        }
        context.addNote(condition);
        return List.of();
    }
}
