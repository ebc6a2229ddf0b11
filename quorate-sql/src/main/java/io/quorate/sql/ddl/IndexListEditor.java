package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Applies the index clauses of one statement to a table whose columns are final. */
final class IndexListEditor {
    /** Leaves room for a suffix within the limit on the length of a name. */
    private static final int MAX_GENERATED_PREFIX_LENGTH = 61;

    private final List<Column> columns;
    private final TableClauses clauses;
    private final List<IndexDefinition> indexes = new ArrayList<>();

    /** The primary key if no declared index can be that. */
    private IndexDefinition hiddenKey;

    IndexListEditor(List<Column> columns, TableClauses clauses) {
        this.columns = columns;
        this.clauses = clauses;
        hiddenKey = RowIdColumn.createIndex(columns.size());
    }

    /** Takes over the indexes of {@code source}, with the statement's drops and renames. */
    void inheritIndexes(TableDefinition source) {
        indexes.addAll(source.declaredIndexes());
        hiddenKey = RowIdColumn.isIn(source)
                ? source.primaryKey()
                : RowIdColumn.createIndex(source.withColumns(columns).nextColumnId());
        for (TableClause.DropIndex drop : clauses.listAll(TableClause.DropIndex.class)) {
            if (!indexes.removeIf(index -> index.name().equalsIgnoreCase(drop.name()))) {
                throw ColumnListEditor.createDropError(drop.name());
            }
        }
        for (TableClause.DropConstraint drop : clauses.listAll(TableClause.DropConstraint.class)) {
            if (!CheckListEditor.isCheck(source, drop.name())
                    && source.findForeignKey(drop.name()).isEmpty()
                    && !indexes.removeIf(index -> index.unique() && index.name().equalsIgnoreCase(drop.name()))) {
                throw CheckListEditor.createUnknownConstraintError(drop.name());
            }
        }
        for (TableClause.RenameIndex rename : clauses.listAll(TableClause.RenameIndex.class)) {
            editIndex(
                    source,
                    rename.name(),
                    index -> index.withName(rename.newName()).withImplicit(false));
        }
        Map<String, Boolean> visibilities = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        clauses.listAll(TableClause.SetIndexVisibility.class)
                .forEach(clause -> visibilities.put(clause.name(), clause.visible()));
        if (visibilities.containsKey(source.primaryKey().name()) && indexes.contains(source.primaryKey())) {
            throw TableValidator.createInvisibleKeyError();
        }
        visibilities.forEach((name, visible) -> editIndex(source, name, index -> index.withVisible(visible)));
        indexes.replaceAll(index -> adaptToColumns(source, index));
        indexes.removeIf(index -> index.parts().isEmpty());
    }

    /** Applies {@code edit} to an index of {@code source} that no other clause has changed or dropped. */
    private void editIndex(TableDefinition source, String name, UnaryOperator<IndexDefinition> edit) {
        IndexDefinition index = source.findIndex(name)
                .filter(indexes::contains)
                .filter(candidate -> !adaptToColumns(source, candidate).parts().isEmpty())
                .orElseThrow(() -> new SqlException(
                        ErrorCode.UNKNOWN_KEY, "Key '%s' doesn't exist in table '%s'".formatted(name, source.name())));
        indexes.set(indexes.indexOf(index), edit.apply(index));
    }

    /** Adds the statement's indexes, and returns the primary key and then the others in MySQL's order. */
    List<IndexDefinition> addIndexes() {
        List<TableClause.AddIndex> additions = removeRedundantIndexes(clauses.listAll(TableClause.AddIndex.class));
        TableValidator.checkIndexCount(indexes.size() + additions.size());
        for (TableClause.AddIndex clause : additions) {
            List<IndexPart> parts =
                    clause.columns().stream().map(this::resolvePart).toList();
            String name = requireNonNullElse(
                    clause.name(),
                    generateName(
                            getKeyColumn(clause.columns().getFirst().name()).name()));
            indexes.add(new IndexDefinition(
                            IndexDefinition.UNASSIGNED,
                            name,
                            clause.unique(),
                            parts,
                            clause.visible(),
                            clause.comment())
                    .withImplicit(clause.implicit()));
        }
        TableValidator.validateIndexNames(indexes);
        indexes.replaceAll(index -> index.withPrimary(false));
        indexes.sort(Comparator.comparing((IndexDefinition index) -> !index.isDeclaredPrimary())
                .thenComparing(index -> !index.unique())
                .thenComparing(index -> index.unique() && hasNullableColumn(index))
                .thenComparing(index -> index.unique() && index.hasPrefixPart()));
        IndexDefinition primaryKey =
                indexes.stream().filter(this::canHoldRows).findFirst().orElse(hiddenKey);
        indexes.remove(primaryKey);
        indexes.addFirst(primaryKey.withPrimary(true));
        return indexes;
    }

    /**
     * As in MySQL, an implicit index yields to an index that starts with its parts, and the earlier of two equal ones to
     * the later. Removes the redundant existing indexes, and returns the other {@code additions}.
     */
    private List<TableClause.AddIndex> removeRedundantIndexes(List<TableClause.AddIndex> additions) {
        if (indexes.stream().noneMatch(IndexDefinition::isImplicit)
                && additions.stream().noneMatch(TableClause.AddIndex::implicit)) {
            return additions;
        }
        List<IndexDefinition> candidates = new ArrayList<>(indexes);
        for (TableClause.AddIndex clause : additions) {
            List<IndexPart> parts =
                    clause.columns().stream().map(this::resolvePart).toList();
            candidates.add(new IndexDefinition(IndexDefinition.UNASSIGNED, "", clause.unique(), parts, true, "")
                    .withImplicit(clause.implicit()));
        }
        BitSet redundant = new BitSet();
        for (int later = 0; later < candidates.size(); later++) {
            for (int earlier = 0; earlier < later; earlier++) {
                if (redundant.get(earlier)) {
                    continue;
                }
                if (yieldsTo(candidates.get(earlier), candidates.get(later))) {
                    redundant.set(earlier);
                    break;
                }
                if (yieldsTo(candidates.get(later), candidates.get(earlier))) {
                    redundant.set(later);
                    break;
                }
            }
        }
        int existingCount = indexes.size();
        redundant.get(0, existingCount).stream().mapToObj(candidates::get).forEach(indexes::remove);
        return IntStream.range(0, additions.size())
                .filter(position -> !redundant.get(existingCount + position))
                .mapToObj(additions::get)
                .toList();
    }

    private static boolean yieldsTo(IndexDefinition index, IndexDefinition other) {
        return index.isImplicit() && Collections.indexOfSubList(other.parts(), index.parts()) == 0;
    }

    private boolean canHoldRows(IndexDefinition index) {
        return index.isDeclaredPrimary()
                || (index.unique() && !hasNullableColumn(index) && !index.hasPrefixPart() && !hasVirtualColumn(index));
    }

    private boolean hasVirtualColumn(IndexDefinition index) {
        return columns.stream()
                .anyMatch(column -> column.isVirtual() && index.columnIds().contains(column.id()));
    }

    private IndexPart resolvePart(TableClause.KeyColumn keyColumn) {
        Column column = getKeyColumn(keyColumn.name());
        if (column.type().kind() == TypeKind.BIT && keyColumn.prefixLength() != 0) {
            throw SqlException.unsupported("a key length for a BIT column");
        }
        return createCheckedPart(column, keyColumn.prefixLength(), keyColumn.descending());
    }

    private static IndexPart createCheckedPart(Column column, int prefixLength, boolean descending) {
        TypeKind kind = column.type().kind();
        int maxPrefixLength = kind.isLargeObject()
                ? Integer.MAX_VALUE
                : kind.isString() ? column.type().length() : 0;
        // MySQL accepts the storage size of any other type as its whole length.
        if (prefixLength > maxPrefixLength
                && (kind.isString()
                        || kind.isEnumOrSet()
                        || prefixLength != TableValidator.getValueSize(column.type()))) {
            throw new SqlException(
                    ErrorCode.INVALID_PREFIX_KEY,
                    "Incorrect prefix key; column '%s' isn't a string, or is shorter than the prefix length %d"
                            .formatted(column.name(), prefixLength));
        }
        IndexPart part = createPart(column, prefixLength, descending);
        TableValidator.checkIndexable(column, part);
        return part;
    }

    /** Indexes the whole column unless its values can be longer than {@code prefixLength}. */
    private static IndexPart createPart(Column column, int prefixLength, boolean descending) {
        ColumnType type = column.type();
        boolean isPrefix = type.kind().isString() && (type.kind().isLargeObject() || prefixLength < type.length());
        return new IndexPart(column.id(), isPrefix ? prefixLength : 0, descending);
    }

    private boolean hasNullableColumn(IndexDefinition index) {
        List<Integer> primaryKeyIds = indexes.stream()
                .filter(IndexDefinition::isDeclaredPrimary)
                .flatMap(primaryKey -> primaryKey.columnIds().stream())
                .toList();
        return columns.stream()
                .anyMatch(column -> column.nullable()
                        && index.columnIds().contains(column.id())
                        && !primaryKeyIds.contains(column.id()));
    }

    /** As in MySQL, a column that is dropped and added again in one statement stays in its indexes. */
    private IndexDefinition adaptToColumns(TableDefinition source, IndexDefinition index) {
        List<IndexPart> parts = new ArrayList<>();
        for (IndexPart part : index.parts()) {
            Column oldColumn = source.findColumnById(part.columnId()).orElseThrow();
            columns.stream()
                    .filter(column -> column.id() == oldColumn.id())
                    .findFirst()
                    .or(() -> findColumn(oldColumn.name()).filter(column -> column.id() >= source.nextColumnId()))
                    .ifPresent(column -> parts.add(inheritPart(part, oldColumn, column)));
        }
        return index.withParts(parts);
    }

    /** MySQL treats the length of the old part as a declared prefix length of a column that is added again. */
    private static IndexPart inheritPart(IndexPart part, Column oldColumn, Column column) {
        boolean isRedeclared =
                oldColumn.id() != column.id() && !oldColumn.type().equals(column.type());
        int length = part.isPrefix() ? part.prefixLength() : inheritPrefixLength(oldColumn.type(), isRedeclared);
        ColumnType type = column.type();
        boolean coversLabel = type.kind().isEnumOrSet()
                && (long) length * type.collation().getCharacterSet().getMaxBytesPerCharacter()
                        == TableValidator.getValueSize(type);
        return isRedeclared && !coversLabel
                ? createCheckedPart(column, length, part.descending())
                : createPart(column, length, part.descending());
    }

    /** Returns 0 unless MySQL takes the storage size of the wholly indexed {@code oldType} for a prefix length. */
    private static int inheritPrefixLength(ColumnType oldType, boolean isRedeclared) {
        if (!oldType.kind().isEnumOrSet()) {
            return !isRedeclared
                    ? 0
                    : oldType.kind().isString() ? oldType.length() : (int) TableValidator.getValueSize(oldType);
        }
        long size = TableValidator.getValueSize(oldType);
        long characterSize = oldType.collation().getCharacterSet().getMaxBytesPerCharacter();
        return !isRedeclared && size == oldType.getMaxLabelLength() * characterSize ? 0 : (int) (size / characterSize);
    }

    private Optional<Column> findColumn(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .findFirst();
    }

    private Column getKeyColumn(String name) {
        return findColumn(name)
                .orElseThrow(() -> new SqlException(
                        ErrorCode.UNKNOWN_KEY_COLUMN, "Key column '" + name + "' doesn't exist in table"));
    }

    private String generateName(String columnName) {
        String prefix = columnName.substring(0, Math.min(columnName.length(), MAX_GENERATED_PREFIX_LENGTH));
        String name = columnName;
        for (int suffix = 2; isNameUsed(name); suffix++) {
            name = prefix + "_" + suffix;
        }
        return name;
    }

    private boolean isNameUsed(String name) {
        return name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)
                || indexes.stream().anyMatch(index -> index.name().equalsIgnoreCase(name));
    }
}
