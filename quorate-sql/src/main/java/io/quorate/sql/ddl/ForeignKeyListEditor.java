package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ConstraintNames;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/** Applies the foreign key clauses of one statement to a table that is otherwise final. {@link ForeignKeyRules} then checks the other tables. */
final class ForeignKeyListEditor {
    private ForeignKeyListEditor() {}

    /** Returns the new {@code table} with the foreign keys of CREATE TABLE. */
    static TableDefinition createKeys(TableDefinition table, TableClauses clauses) {
        return alterKeys(table, table, clauses);
    }

    /** Returns {@code target} with the foreign keys that ALTER TABLE makes of those of {@code source}. */
    static TableDefinition alterKeys(TableDefinition source, TableDefinition target, TableClauses clauses) {
        List<ForeignKey> keys = new ArrayList<>(source.foreignKeys());
        for (TableClause.DropForeignKey drop : clauses.listAll(TableClause.DropForeignKey.class)) {
            if (!keys.removeIf(key -> key.name().equalsIgnoreCase(drop.name()))) {
                throw ColumnListEditor.createDropError(drop.name());
            }
        }
        clauses.listAll(TableClause.DropConstraint.class)
                .forEach(drop -> keys.removeIf(key -> key.name().equalsIgnoreCase(drop.name())));
        keys.forEach(key -> checkKeptKey(key, source, target));
        keys.replaceAll(key -> key.followRename(source.name(), target.name()).followParent(source, target));

        TableDefinition renamed = source.withName(target.database(), target.name());
        String prefix = ForeignKey.getNamePrefix(target.name());
        long lastNumber = ConstraintNames.findLastNumber(
                prefix, renamed.foreignKeys().stream().map(ForeignKey::name));
        List<ForeignKey> addedKeys = new ArrayList<>();
        for (TableClause.AddForeignKey clause : clauses.listAll(TableClause.AddForeignKey.class)) {
            addedKeys.add(
                    createKey(clause.name() != null ? clause.name() : prefix + ++lastNumber, clause, source, target));
        }
        keys.addAll(addedKeys);
        keys.forEach(key -> checkColumns(key, target));
        // As in MySQL, a statement cannot reuse the name of a key that it drops.
        addedKeys.addAll(renamed.foreignKeys());
        CheckNames.checkAvailable(target.withForeignKeys(addedKeys), List.of());
        return target.withForeignKeys(keys);
    }

    private static void checkKeptKey(ForeignKey key, TableDefinition source, TableDefinition target) {
        for (int columnId : key.columnIds()) {
            if (target.findColumnById(columnId).isEmpty()) {
                throw new SqlException(
                        ErrorCode.DROP_REFERENCING_COLUMN,
                        "Cannot drop column '%s': needed in a foreign key constraint '%s'"
                                .formatted(
                                        source.findColumnById(columnId)
                                                .orElseThrow()
                                                .name(),
                                        key.name()));
            }
        }
        if (key.findChildIndex(target) < 0) {
            throw ForeignKeyRules.createNeededIndexError(source.indexes().get(key.findChildIndex(source)));
        }
    }

    private static ForeignKey createKey(
            String name, TableClause.AddForeignKey clause, TableDefinition source, TableDefinition target) {
        TableClause.Reference reference = clause.reference();
        if (reference.columns().size() != clause.columns().size()) {
            throw new SqlException(
                    ErrorCode.FOREIGN_KEY_COLUMN_COUNT,
                    "Incorrect foreign key definition for '%s': Key reference and table reference don't match"
                            .formatted(requireNonNullElse(clause.name(), "foreign key without name")));
        }
        reference.columns().forEach(ColumnParser::checkName);
        String database = reference.database() == null
                ? source.database()
                : DdlTokens.checkName(reference.database(), "database", ErrorCode.INVALID_DATABASE_NAME);
        String table = DdlTokens.checkName(reference.table(), "table", ErrorCode.INVALID_TABLE_NAME);
        // The implicit index has already resolved the column names.
        List<Integer> columnIds = clause.columns().stream()
                .map(column -> target.columns()
                        .get(target.findColumnPosition(column.name()))
                        .id())
                .toList();
        ForeignKey.Parent parent = source.hasName(database, table)
                ? new ForeignKey.Parent(target.database(), target.name(), reference.columns())
                : new ForeignKey.Parent(database, table, reference.columns());
        ForeignKey key = new ForeignKey(
                name, columnIds, parent, reference.onDelete(), reference.onUpdate(), reference.matchOption(), false);
        if (key.findChildIndex(target) < 0) {
            throw createRefusal(key, "an index of a column prefix cannot support it");
        }
        return key;
    }

    private static void checkColumns(ForeignKey key, TableDefinition table) {
        for (int columnId : key.columnIds()) {
            Column column = table.findColumnById(columnId).orElseThrow();
            ForeignKeyLink.checkNotVirtual(key, column);
            if (column.isGenerated() && key.assignsChildColumns()) {
                throw new SqlException(
                        ErrorCode.FOREIGN_KEY_GENERATED_COLUMN,
                        "Cannot define foreign key with %s clause on a generated column."
                                .formatted(
                                        key.onUpdate().changesChildRows()
                                                ? "ON UPDATE " + key.onUpdate().toSql()
                                                : "ON DELETE SET NULL"));
            }
            if (!column.nullable()
                    && (key.onDelete() == ForeignKey.Action.SET_NULL || key.onUpdate() == ForeignKey.Action.SET_NULL)) {
                throw new SqlException(
                        ErrorCode.SET_NULL_COLUMN_NOT_NULL,
                        "Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL"
                                .formatted(column.name(), key.name()));
            }
            for (CheckConstraint check : table.checks()) {
                if (key.assignsChildColumns() && check.condition().columnIds().contains(columnId)) {
                    throw new SqlException(
                            ErrorCode.CHECK_USES_CASCADED_COLUMN,
                            "Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action."
                                    .formatted(column.name(), check.name(), key.name()));
                }
            }
            if (key.changesChildRows() && isOperandOfStoredColumn(columnId, table)) {
                throw createRefusal(key, "a STORED column is computed from column '" + column.name() + "'");
            }
        }
    }

    private static boolean isOperandOfStoredColumn(int columnId, TableDefinition table) {
        return table.columns().stream()
                .filter(column -> column.findExpression()
                        .filter(expression -> expression.columnIds().contains(columnId))
                        .isPresent())
                .anyMatch(column -> !column.isVirtual() || isOperandOfStoredColumn(column.id(), table));
    }

    private static SqlException createRefusal(ForeignKey key, String reason) {
        return new SqlException(
                ErrorCode.CANNOT_ADD_FOREIGN_KEY,
                "Cannot add foreign key constraint '%s': %s".formatted(key.name(), reason));
    }
}
