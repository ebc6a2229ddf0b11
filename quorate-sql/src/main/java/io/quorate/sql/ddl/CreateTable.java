package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.language.stored.ExpressionOwner;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** A CREATE TABLE statement with column definitions. */
public record CreateTable(TableName table, boolean ifNotExists, TableClauses clauses) implements DdlStatement {
    /** Returns the validated definition, with unassigned ids. TIMESTAMP defaults are read in {@code zone}. */
    public TableDefinition buildDefinition(Collation databaseCollation, ZoneId zone) {
        Collation collation = clauses.resolveCollation(databaseCollation);
        List<Column> columns = new ArrayList<>();
        for (TableClause.AddColumn clause : clauses.listAll(TableClause.AddColumn.class)) {
            columns.add(clause.column().buildColumn(columns.size(), collation, zone));
        }
        TableValidator.validateColumns(columns);
        List<IndexDefinition> indexes = new IndexListEditor(columns, clauses).addIndexes();
        List<Column> storedColumns = RowIdColumn.completeColumns(columns, indexes.getFirst());
        TableDefinition definition = TableValidator.completeTable(
                new TableDefinition(
                        0,
                        table.database(),
                        table.name(),
                        storedColumns,
                        indexes,
                        storedColumns.size(),
                        collation,
                        clauses.resolveComment("")),
                clauses);
        if (TableValidator.hasInvisibleCandidateKey(definition)) {
            throw TableValidator.createInvisibleKeyError();
        }
        return ForeignKeyListEditor.createKeys(CheckListEditor.createChecks(definition, clauses), clauses);
    }

    /**
     * Returns {@code definition}, a result of {@link #buildDefinition}, for a statement that SHOW CREATE TABLE has printed. That has
     * DEFAULT NULL for a nullable column unless its default was dropped, or it is a TEXT or BLOB.
     */
    public TableDefinition restoreDroppedDefaults(TableDefinition definition) {
        List<Column> columns = new ArrayList<>(definition.columns());
        for (TableClause.AddColumn clause : clauses.listAll(TableClause.AddColumn.class)) {
            int position = definition.findColumnPosition(clause.column().name());
            Column column = columns.get(position);
            TypeKind kind = column.type().kind();
            if (clause.column().defaultValue() == null
                    && column.defaultValue() instanceof ColumnDefault.None
                    && column.nullable()
                    && !(kind.isString() && kind.isLargeObject())) {
                columns.set(position, column.withDefault(new ColumnDefault.Dropped()));
            }
        }
        return definition.withColumns(columns);
    }

    /** Returns {@code definition}, a result of {@link #buildDefinition}, with only the expressions that select version 2. */
    TableDefinition retainVersion2Expressions(TableDefinition definition) {
        List<Column> columns = new ArrayList<>(definition.columns());
        for (TableClause.AddColumn clause : clauses.listAll(TableClause.AddColumn.class)) {
            if (clause.column().defaultValue() instanceof DefaultClause.Generation generation
                    && !generation.isVersion2()) {
                int position = definition.findColumnPosition(clause.column().name());
                columns.set(position, columns.get(position).withDefault(new ColumnDefault.None()));
            }
        }
        List<TableClause> checks = clauses.clauses().stream()
                .filter(clause -> clause instanceof TableClause.AddCheck check && check.isVersion2())
                .toList();
        return CheckListEditor.createChecks(definition.withColumns(columns), new TableClauses(checks));
    }

    /** Returns the steps of {@link #buildDefinition} that can fail independently, followed by the whole of it. */
    List<Runnable> listValidations() {
        List<Runnable> validations = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (TableClause.AddColumn clause : clauses.listAll(TableClause.AddColumn.class)) {
            validations.add(() -> columns.add(clause.column()
                    .buildColumn(columns.size(), clauses.resolveCollation(Collation.DEFAULT), ZoneOffset.UTC)));
        }
        clauses.listAll(TableClause.AddCheck.class)
                .forEach(check -> validations.add(() -> ExpressionOwner.ofCheck(requireNonNullElse(check.name(), ""))
                        .createUnresolved(check.condition())));
        validations.add(() -> buildDefinition(Collation.DEFAULT, ZoneOffset.UTC));
        return validations;
    }
}
