package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.ValueFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the column clauses of one ALTER TABLE statement. As in MySQL, clauses refer to existing columns by their old
 * names, and AFTER refers to the new names.
 */
final class ColumnListEditor {
    private final TableDefinition source;
    private final TableClauses clauses;
    private final Collation columnCollation;
    private final ZoneId zone;
    private final List<Column> columns;
    private final Map<Integer, ColumnSpecification> specificationsById = new HashMap<>();

    ColumnListEditor(TableDefinition source, TableClauses clauses, Collation tableCollation, ZoneId zone) {
        this.source = source;
        this.clauses = clauses;
        columnCollation = clauses.findConversionCollation().orElse(tableCollation);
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
            columns.replaceAll(column ->
                    column.type().hasCollation() || column.type().kind().isString() ? convertColumn(column) : column);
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
            case TableClause.ChangeColumn change -> buildColumn(change.column(), column.id());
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
                insertColumn(buildColumn(clause.column(), nextColumnId++), clause.position());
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

    private Column buildColumn(ColumnSpecification specification, int id) {
        specificationsById.put(id, specification);
        return specification.buildColumn(id, columnCollation, zone);
    }

    /** Under CONVERT TO, MySQL sizes a changed TEXT or BLOB column by its old type, unless it has a length or the largest type. */
    private ColumnType convertType(Column column) {
        ColumnType type = column.type();
        ColumnSpecification specification = specificationsById.get(column.id());
        CollationClause attributes = specification == null ? CollationClause.NONE : specification.collation();
        Collation collation =
                type.hasCollation() ? attributes.resolveConvertedCollation(columnCollation) : Collation.BINARY;
        TypeSpecification declared = specification == null ? null : specification.type();
        if (declared == null || !type.kind().isLargeObject()) {
            return type.hasCollation() ? TypeSpecification.convertType(column, collation) : type;
        }
        boolean keepsSize = declared.length() != TypeSpecification.OMITTED
                || type.kind() == TypeKind.LONGTEXT
                || type.kind() == TypeKind.LONGBLOB;
        return source.findColumnById(column.id())
                .filter(_ -> !keepsSize)
                .map(old -> new TypeSpecification(
                        declared.kind(), getInheritedLength(old.type()), TypeSpecification.OMITTED, false, List.of()))
                .orElse(declared)
                .resolveType(column.name(), collation);
    }

    /** MySQL divides even a length that is already in characters by the character size. Omitted types fit a TINYTEXT. */
    private static long getInheritedLength(ColumnType type) {
        int characterSize =
                type.hasCollation() ? type.collation().getCharacterSet().getMaxBytesPerCharacter() : 1;
        if (type.kind().isLargeObject()) {
            return type.getMaxByteLength() / characterSize;
        }
        if (type.kind() == TypeKind.DECIMAL) {
            return type.length() + (type.scale() > 0 ? 1L : 0L) + (type.unsigned() ? 0 : 1);
        }
        long length = type.kind().isEnumOrSet()
                ? type.getMaxLabelLength()
                : type.kind().isString() ? type.length() : 0;
        return length / characterSize;
    }

    private Column convertColumn(Column column) {
        Column converted = column.withType(convertType(column));
        if (!column.type().hasCollation() && converted.equals(column)) {
            return column;
        }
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
