package io.quorate.sql.ddl;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.ValueFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the column clauses of one ALTER TABLE statement. As in MySQL, clauses refer to existing columns by their old
 * names, and AFTER refers to the new names.
 */
final class ColumnListEditor {
    private final TableDefinition source;
    private final TableClauses clauses;
    private final Collation tableCollation;
    private final ZoneId zone;
    private final List<Column> columns;

    ColumnListEditor(TableDefinition source, TableClauses clauses, Collation tableCollation, ZoneId zone) {
        this.source = source;
        this.clauses = clauses;
        this.tableCollation = tableCollation;
        this.zone = zone;
        columns = new ArrayList<>(source.declaredColumns());
        columns.replaceAll(this::roundFloatDefault);
    }

    static SqlException createDropError(String name) {
        return new SqlException(
                ErrorCode.CANNOT_DROP_COLUMN_OR_KEY, "Can't DROP '" + name + "'; check that column/key exists");
    }

    List<Column> editColumns() {
        for (TableClause.DropColumn drop : clauses.listAll(TableClause.DropColumn.class)) {
            if (!columns.removeIf(column -> column.name().equalsIgnoreCase(drop.name()))) {
                throw createDropError(drop.name());
            }
        }
        if (clauses.listAll(TableClause.ColumnEdit.class).size()
                        + clauses.listAll(TableClause.AddColumn.class).size()
                == 1) {
            clauses.listAll(TableClause.ChangeColumn.class).forEach(this::checkNotAfterItself);
        }
        List<Column> uneditedColumns = new ArrayList<>(columns);
        for (TableClause.ColumnEdit edit : clauses.listAll(TableClause.ColumnEdit.class)) {
            Column column = uneditedColumns.remove(getPosition(uneditedColumns, edit.name()));
            columns.set(columns.indexOf(column), editColumn(column, edit));
        }
        positionColumns();
        if (columns.isEmpty()) {
            throw new SqlException(
                    ErrorCode.CANNOT_DROP_ALL_COLUMNS,
                    "You can't delete all columns with ALTER TABLE; use DROP TABLE instead");
        }
        if (clauses.contains(TableClause.ConvertColumns.class)) {
            columns.forEach(this::checkConvertible);
            columns.replaceAll(column -> column.type().hasCollation() ? convertColumn(column) : column);
        }
        return columns;
    }

    /** MySQL reports this error before any in the column's default. */
    private void checkNotAfterItself(TableClause.ChangeColumn change) {
        String preceding = change.position() == null ? null : change.position().precedingColumn();
        if (preceding != null && preceding.equalsIgnoreCase(change.name())) {
            throw createUnknownColumnError(preceding);
        }
    }

    /** MySQL carries a default over as text, in which a FLOAT has six digits. */
    private Column roundFloatDefault(Column column) {
        return column.defaultValue() instanceof ColumnDefault.Constant(Float value)
                ? column.withDefault(new ColumnDefault.Constant(Float.valueOf(ValueFormat.format(value, 0, zone))))
                : column;
    }

    private Column editColumn(Column column, TableClause.ColumnEdit edit) {
        return switch (edit) {
            case TableClause.ChangeColumn change -> change.column().buildColumn(column.id(), tableCollation, zone);
            case TableClause.RenameColumn rename -> column.withName(rename.newName());
            case TableClause.AlterDefault alter -> {
                DefaultClause clause = alter.defaultValue();
                if (clause != null && column.isAutoIncrement()) {
                    throw SqlException.unsupported("SET DEFAULT on an AUTO_INCREMENT column");
                }
                if (clause != null && column.isGenerated()) {
                    throw GeneratedColumnRules.createDefaultError(column.name());
                }
                if (clause != null) {
                    DefaultClause.checkAcceptsDefault(column);
                    yield column.withDefault(clause.resolveDefault(column, zone));
                }
                yield column.isAutoIncrement() || column.isGenerated()
                        ? column
                        : column.withDefault(new ColumnDefault.Dropped());
            }
        };
    }

    /** Adds the new columns and moves the changed ones, in statement order. */
    private void positionColumns() {
        int nextColumnId = source.nextColumnId();
        for (TableClause.ColumnClause clause : clauses.listAll(TableClause.ColumnClause.class)) {
            if (!(clause instanceof TableClause.ChangeColumn change)) {
                insertColumn(clause.column().buildColumn(nextColumnId++, tableCollation, zone), clause.position());
                TableValidator.checkColumnCount(columns.size());
            } else if (change.position() != null) {
                int id = source.columns()
                        .get(source.findColumnPosition(change.name()))
                        .id();
                insertColumn(
                        columns.remove(columns.stream().map(Column::id).toList().indexOf(id)), change.position());
            }
        }
    }

    private void insertColumn(Column column, TableClause.@Nullable Position position) {
        if (position == null) {
            columns.add(column);
        } else {
            String preceding = position.precedingColumn();
            columns.add(preceding == null ? 0 : getPosition(columns, preceding) + 1, column);
        }
    }

    /** Under CONVERT TO, MySQL sizes a TEXT or BLOB column by its old type unless the new one is the largest. */
    private void checkConvertible(Column column) {
        TypeKind kind = column.type().kind();
        boolean isResized =
                kind.isString() && kind.isLargeObject() && kind != TypeKind.LONGTEXT && kind != TypeKind.LONGBLOB;
        if (isResized
                && source.findColumnById(column.id())
                        .filter(old -> !old.type().equals(column.type()))
                        .isPresent()) {
            throw SqlException.unsupported(
                    "CONVERT TO together with a change of a column to " + kind + "; use two statements");
        }
    }

    private Column convertColumn(Column column) {
        // A TEXT type grows to keep its capacity unless this statement adds the column.
        boolean keepsKind = column.type().kind().isLargeObject()
                && tableCollation != Collation.BINARY
                && column.id() >= source.nextColumnId();
        Column converted = column.withType(
                keepsKind
                        ? column.type().withCollation(tableCollation)
                        : TypeSpecification.convertType(column, tableCollation));
        return switch (column.defaultValue()) {
            case ColumnDefault.Constant(Object value) ->
                converted.withDefault(new DefaultClause.Literal(value).resolveDefault(converted, zone));
            case ColumnDefault.ConstantExpression expression ->
                converted.withDefault(new DefaultClause.ConstantExpression(expression.text(), expression.value())
                        .resolveDefault(converted, zone));
            default -> converted;
        };
    }

    private int getPosition(List<Column> candidates, String name) {
        return IntStream.range(0, candidates.size())
                .filter(position -> candidates.get(position).name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> createUnknownColumnError(name));
    }

    private SqlException createUnknownColumnError(String name) {
        return new SqlException(ErrorCode.UNKNOWN_COLUMN, "Unknown column '%s' in '%s'".formatted(name, source.name()));
    }
}
