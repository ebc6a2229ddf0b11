package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Enforces InnoDB's limits on definitions, so that every table can also be created in MySQL. */
final class TableValidator {
    private static final int MAX_COLUMN_COUNT = 1017;
    private static final int MAX_INDEX_COUNT = 64;
    private static final int MAX_KEY_PART_COUNT = 16;
    private static final int MAX_KEY_BYTES = 3072;
    private static final int MAX_ROW_BYTES = 65_535;
    private static final int MAX_EXPRESSION_LENGTH = 128 << 10;

    private TableValidator() {}

    static void validateColumns(List<Column> columns) {
        if (columns.isEmpty()) {
            throw new SqlException(ErrorCode.TABLE_WITHOUT_COLUMNS, "A table must have at least one visible column.");
        }
        checkColumnCount(columns.size());
        checkDistinctNames(columns);
    }

    static void checkColumnCount(int columnCount) {
        checkLimit(columnCount, MAX_COLUMN_COUNT, ErrorCode.TOO_MANY_COLUMNS, "Too many columns");
    }

    static void checkIndexCount(int indexCount) {
        checkLimit(indexCount, MAX_INDEX_COUNT, ErrorCode.TOO_MANY_KEYS, "Too many keys specified");
    }

    static void validateIndexNames(List<IndexDefinition> indexes) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (IndexDefinition index : indexes) {
            if (!names.add(index.name())) {
                throw index.isPrimary()
                        ? new SqlException(ErrorCode.MULTIPLE_PRIMARY_KEYS, "Multiple primary key defined")
                        : new SqlException(ErrorCode.DUPLICATE_KEY_NAME, "Duplicate key name '" + index.name() + "'");
            }
        }
    }

    /** Makes the primary key columns NOT NULL, and validates the result. */
    static TableDefinition completeTable(TableDefinition draft, TableClauses clauses) {
        draft.declaredIndexes().forEach(index -> validateIndex(draft, index));
        Predicate<Column> isInPrimaryKey =
                column -> draft.primaryKey().columnIds().contains(column.id());
        for (TableClause.ColumnClause clause : clauses.listAll(TableClause.ColumnClause.class)) {
            Column column =
                    draft.columns().get(draft.findColumnPosition(clause.column().name()));
            if (clause.column().isExplicitlyNullable() && isInPrimaryKey.test(column)) {
                throw new SqlException(
                        ErrorCode.NULLABLE_PRIMARY_KEY,
                        "All parts of a PRIMARY KEY must be NOT NULL; if you need NULL in a key, use UNIQUE instead");
            }
        }
        TableDefinition table = draft.withColumns(draft.columns().stream()
                .map(column -> isInPrimaryKey.test(column) ? column.withNullable(false) : column)
                .toList());

        validateAutoIncrement(table);

        long nullBitmapSize =
                Math.ceilDiv(table.columns().stream().filter(Column::nullable).count(), Byte.SIZE);
        long rowSize = nullBitmapSize
                + table.declaredColumns().stream()
                        .mapToLong(column -> getInlineSize(column.type()))
                        .sum();
        checkLimit(
                rowSize,
                MAX_ROW_BYTES,
                ErrorCode.ROW_TOO_LARGE,
                "Row size in bytes, not counting TEXT and BLOB columns, is too large");
        return GeneratedColumnRules.resolveColumns(table);
    }

    /** Limits the memory of a table's bound expressions, and the operations that one row needs. */
    static void validateExpressionLength(TableDefinition table) {
        if (RowExpressions.of(table)
                        .listExpressions()
                        .mapToLong(expression -> expression.text().length())
                        .sum()
                > MAX_EXPRESSION_LENGTH) {
            throw SqlException.unsupported("more than " + MAX_EXPRESSION_LENGTH
                    + " characters in the generated columns and CHECK constraints of one table");
        }
    }

    /** For visibility, MySQL also counts a unique key on prefixes of NOT NULL columns as the primary key. */
    static boolean hasInvisibleCandidateKey(TableDefinition table) {
        return RowIdColumn.isIn(table)
                && table.declaredIndexes().stream()
                        .filter(index -> index.unique()
                                && table.getIndexColumns(index).stream().noneMatch(Column::nullable))
                        .limit(1)
                        .anyMatch(index -> !index.visible());
    }

    static SqlException createInvisibleKeyError() {
        return new SqlException(ErrorCode.INVISIBLE_PRIMARY_KEY, "A primary key index cannot be invisible");
    }

    private static void validateIndex(TableDefinition table, IndexDefinition index) {
        if (index.isPrimary() && !index.visible()) {
            throw createInvisibleKeyError();
        }
        List<Column> columns = table.getIndexColumns(index);
        checkLimit(columns.size(), MAX_KEY_PART_COUNT, ErrorCode.TOO_MANY_KEY_PARTS, "Too many key parts specified");
        checkDistinctNames(columns);
        long keySize = 0;
        for (int i = 0; i < columns.size(); i++) {
            checkIndexable(columns.get(i), index.parts().get(i));
            keySize += getPartSize(columns.get(i).type(), index.parts().get(i));
        }
        checkLimit(keySize, MAX_KEY_BYTES, ErrorCode.KEY_TOO_LONG, "Specified key was too long in bytes");
    }

    /** Throws unless {@code part} is valid for the type of {@code column}. */
    static void checkIndexable(Column column, IndexPart part) {
        TypeKind kind = column.type().kind();
        if (kind == TypeKind.JSON) {
            throw new SqlException(ErrorCode.JSON_USED_AS_KEY, "JSON column '" + column.name() + "' cannot be indexed");
        }
        if (kind.isLargeObject() && !part.isPrefix()) {
            throw new SqlException(
                    ErrorCode.BLOB_KEY_WITHOUT_LENGTH,
                    "BLOB/TEXT column '" + column.name() + "' used in key specification without a key length");
        }
        if (getValueSize(column.type()) == 0) {
            throw new SqlException(
                    ErrorCode.COLUMN_NOT_INDEXABLE,
                    "The used storage engine can't index column '" + column.name() + "'");
        }
        int maxSize = (int) Math.min(MAX_KEY_BYTES, getValueSize(column.type()));
        checkLimit(
                getPartSize(column.type(), part),
                maxSize,
                ErrorCode.KEY_TOO_LONG,
                "Specified key was too long in bytes");
    }

    private static long getPartSize(ColumnType type, IndexPart part) {
        return part.isPrefix() ? part.getMaxByteLength(type) : getValueSize(type);
    }

    private static void validateAutoIncrement(TableDefinition table) {
        List<Integer> ids = table.columns().stream()
                .filter(Column::isAutoIncrement)
                .map(Column::id)
                .toList();
        if (!ids.isEmpty()
                && table.indexes().stream()
                        .noneMatch(index -> index.columnIds().subList(0, 1).equals(ids))) {
            throw new SqlException(
                    ErrorCode.INVALID_AUTO_INCREMENT_KEY,
                    "Incorrect table definition; there can be only one auto column and it must be defined as a key");
        }
    }

    private static void checkDistinctNames(List<Column> columns) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Column column : columns) {
            if (!names.add(column.name())) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_COLUMN_NAME, "Duplicate column name '" + column.name() + "'");
            }
        }
    }

    private static void checkLimit(long actual, int maximum, ErrorCode code, String problem) {
        if (actual > maximum) {
            throw new SqlException(code, "%s: actual=%d, maximum=%d".formatted(problem, actual, maximum));
        }
    }

    /** Returns the bytes that MySQL reserves for the type in a row. */
    private static long getInlineSize(ColumnType type) {
        if (type.kind().isLargeObject()) {
            return (long) type.kind().getByteWidth() + Long.BYTES;
        }
        long size = getValueSize(type);
        return type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.VARBINARY
                ? size + getCounterSize(size)
                : size;
    }

    /** Returns the size of the type's largest value in MySQL. */
    static long getValueSize(ColumnType type) {
        if (type.kind().isBitOrYear()) {
            return Math.max(1, Math.ceilDiv(type.length(), Byte.SIZE));
        }
        return switch (type.kind().getFamily()) {
            case TEXT, BINARY, JSON -> type.getMaxByteLength();
            case DECIMAL -> getPackedSize(type.length() - type.scale()) + getPackedSize(type.scale());
            case ENUM -> type.getLabelByteCount();
            default -> type.kind().getByteWidth() + Math.ceilDiv(type.scale(), 2L);
        };
    }

    private static long getPackedSize(int digitCount) {
        return digitCount / 9 * 4L + Math.ceilDiv(digitCount % 9, 2);
    }

    private static int getCounterSize(long maxValue) {
        return maxValue < 256 ? 1 : 2;
    }
}
