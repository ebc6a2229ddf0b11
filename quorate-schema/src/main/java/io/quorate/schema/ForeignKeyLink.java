package io.quorate.schema;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A foreign key with both of its tables. Equal values of the two column lists have equal bytes in the two indexes, apart
 * from the direction of a part.
 *
 * @param childIndex the position of an index of {@code child} that starts with the key's columns
 * @param parentIndex the position of a unique index of {@code parent} on exactly the referenced columns
 */
public record ForeignKeyLink(
        ForeignKey key, TableDefinition child, int childIndex, TableDefinition parent, int parentIndex) {

    /** Throws MySQL's error if {@code parent} lacks the referenced columns, their types or their unique index. */
    public static ForeignKeyLink resolveKey(TableDefinition child, ForeignKey key, TableDefinition parent) {
        List<Integer> parentColumnIds = new ArrayList<>();
        for (String name : key.parent().columns()) {
            int position = parent.findColumnPosition(name);
            if (position < 0) {
                throw createMissingError(ErrorCode.MISSING_PARENT_COLUMN, "column '" + name + "'", key);
            }
            Column referenced = parent.columns().get(position);
            checkNotVirtual(key, referenced);
            Column referencing = child.findColumnById(key.columnIds().get(parentColumnIds.size()))
                    .orElseThrow();
            if (!areCompatible(referencing.type(), referenced.type())) {
                throw createIncompatibilityError(key, referencing, name, "");
            }
            parentColumnIds.add(referenced.id());
        }
        int childIndex = key.findChildIndex(child);
        // As in MySQL, a self-reference needs two indexes.
        int parentIndex = findParentIndex(parent, parentColumnIds, key.referencesTable(child) ? childIndex : -1);
        if (parentIndex < 0) {
            throw createMissingError(ErrorCode.MISSING_PARENT_KEY, "unique key", key);
        }
        return new ForeignKeyLink(key, child, childIndex, parent, parentIndex);
    }

    /** Returns the position of the first unique index of {@code parent} on exactly the whole columns, other than {@code excludedIndex}, or -1. */
    public static int findParentIndex(TableDefinition parent, List<Integer> columnIds, int excludedIndex) {
        return IntStream.range(0, parent.indexes().size())
                .filter(number ->
                        number != excludedIndex && parent.indexes().get(number).isUniqueKeyOf(columnIds))
                .findFirst()
                .orElse(-1);
    }

    /** Throws error 3733 if {@code column} is VIRTUAL. */
    public static void checkNotVirtual(ForeignKey key, Column column) {
        if (column.isVirtual()) {
            throw new SqlException(
                    ErrorCode.FOREIGN_KEY_VIRTUAL_COLUMN,
                    "Foreign key '%s' uses virtual column '%s' which is not supported."
                            .formatted(key.name(), column.name()));
        }
    }

    public List<Column> listChildColumns() {
        return child.getIndexColumns(child.indexes().get(childIndex))
                .subList(0, key.columnIds().size());
    }

    public List<Column> listParentColumns() {
        return parent.getIndexColumns(parent.indexes().get(parentIndex));
    }

    /** Throws error 1829 unless {@code changedParent} has every referenced column. Another column of that name does not count. */
    public void checkReferencedColumnsKept(TableDefinition changedParent) {
        for (Column column : listParentColumns()) {
            if (changedParent.findColumnById(column.id()).isEmpty()) {
                throw new SqlException(
                        ErrorCode.DROP_REFERENCED_COLUMN,
                        "Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'"
                                .formatted(column.name(), key.name(), child.name()));
            }
        }
    }

    /** Throws error 1833 if a row can have other referenced values in {@code changedParent}, which must have those columns. */
    public void checkReferencedValuesKept(TableDefinition changedParent) {
        for (Column column : listParentColumns()) {
            Column changed = changedParent.findColumnById(column.id()).orElseThrow();
            if (new ColumnChange(column, changed).mayChangeKeys()
                    || new TableChange(parent, changedParent).computesColumn(column.id())) {
                throw createReferencedChangeError(column);
            }
        }
    }

    public SqlException createReferencedChangeError(Column column) {
        return new SqlException(
                ErrorCode.CHANGE_REFERENCED_COLUMN,
                "Cannot change column '%s': used in a foreign key constraint '%s' of table '%s'"
                        .formatted(column.name(), key.name(), child.getQualifiedName()));
    }

    public boolean isSelfReference() {
        return key.referencesTable(child);
    }

    /** Returns whether a child column has a wider integer type than its parent column. */
    public boolean isWidened() {
        return findWidenedPart().isPresent();
    }

    /** Returns whether appended labels make an ENUM or SET larger in MySQL on one side than on the other. */
    public boolean hasDifferentLabelSizes() {
        List<Column> childColumns = listChildColumns();
        List<Column> parentColumns = listParentColumns();
        return IntStream.range(0, childColumns.size())
                .filter(part -> childColumns.get(part).type().kind().isEnumOrSet())
                .anyMatch(part -> childColumns.get(part).type().getLabelByteCount()
                        != parentColumns.get(part).type().getLabelByteCount());
    }

    /** Throws error 3780 if the link {@link #isWidened}. */
    public void checkNotWidened() {
        findWidenedPart().ifPresent(part -> {
            throw createIncompatibilityError(
                    key,
                    listChildColumns().get(part),
                    key.parent().columns().get(part),
                    " To widen the child's column first, use 'quorate migration start' or foreign_key_checks=0.");
        });
    }

    private OptionalInt findWidenedPart() {
        List<Column> childColumns = listChildColumns();
        List<Column> parentColumns = listParentColumns();
        return IntStream.range(0, childColumns.size())
                .filter(part -> isWiderInteger(
                        childColumns.get(part).type(), parentColumns.get(part).type()))
                .findFirst();
    }

    private static boolean isWiderInteger(ColumnType child, ColumnType parent) {
        return isPlainInteger(child)
                && isPlainInteger(parent)
                && child.kind().getByteWidth() > parent.kind().getByteWidth()
                && (parent.unsigned() || !child.unsigned());
    }

    private static boolean isPlainInteger(ColumnType type) {
        return type.kind().isInteger() && !type.kind().isBitOrYear();
    }

    /** Throws error 1235 for the pairs that InnoDB accepts and then compares as the bytes of two different formats. */
    private static boolean areCompatible(ColumnType child, ColumnType parent) {
        if (isPlainInteger(child) && isPlainInteger(parent)) {
            return isWiderInteger(child, parent)
                    || (child.kind() == parent.kind() && child.unsigned() == parent.unsigned());
        }
        if (child.kind().isString() && parent.kind().isString()) {
            return child.collation() == parent.collation();
        }
        if (child.equals(parent)) {
            return true;
        }
        if (child.kind() == parent.kind()
                && child.kind().isEnumOrSet()
                && (Collections.indexOfSubList(child.enumValues(), parent.enumValues()) == 0
                        || Collections.indexOfSubList(parent.enumValues(), child.enumValues()) == 0)) {
            return true;
        }
        if (child.kind() == parent.kind()
                || (isStoredAsBinary(child) && isStoredAsBinary(parent))
                || (getUnsignedWidth(child) > 0 && getUnsignedWidth(child) == getUnsignedWidth(parent))) {
            throw SqlException.unsupported("a foreign key from %s to %s".formatted(child.toSql(), parent.toSql()));
        }
        return false;
    }

    private static boolean isStoredAsBinary(ColumnType type) {
        TypeKind kind = type.kind();
        return kind.isBinary()
                || kind == TypeKind.DECIMAL
                || kind == TypeKind.BIT
                || (kind.isTemporal() && kind != TypeKind.DATE);
    }

    /** Returns the bytes of the unsigned integer as which InnoDB stores a short ENUM, SET or YEAR, or 0 for other types. */
    private static int getUnsignedWidth(ColumnType type) {
        if (type.kind().isEnumOrSet() || type.kind() == TypeKind.YEAR) {
            return 1;
        }
        return isPlainInteger(type) && type.unsigned() ? type.kind().getByteWidth() : 0;
    }

    private static SqlException createIncompatibilityError(
            ForeignKey key, Column referencing, String referenced, String advice) {
        return new SqlException(
                ErrorCode.INCOMPATIBLE_FOREIGN_KEY_COLUMNS,
                "Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible.%s"
                        .formatted(referencing.name(), referenced, key.name(), advice));
    }

    private static SqlException createMissingError(ErrorCode code, String object, ForeignKey key) {
        return new SqlException(
                code,
                "Failed to add the foreign key constraint. Missing %s for constraint '%s' in the referenced table '%s'"
                        .formatted(object, key.name(), key.parent().table()));
    }
}
