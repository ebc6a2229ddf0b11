package io.quorate.schema;

import io.quorate.schema.codec.KeyPart;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Classifies the change between two layouts of one table, whose columns are matched by id. */
public record TableChange(TableDefinition source, TableDefinition target) {
    /** Returns whether stored rows or their primary keys are not valid in the target layout as they are. */
    public boolean requiresRewrite() {
        return getPrimaryKeyEffect() != KeyEffect.SAME_BYTES
                || !listColumnChanges().allMatch(ColumnChange::keepsFields)
                || addsColumnWithoutValue()
                || evaluatesExpressions();
    }

    /**
     * Returns the expressions for which a plan provides. The parts of a build depend on them and must be equal in every
     * release, so the version is fixed; {@link #needsVersion3} tells whether an earlier one differs.
     */
    public RowExpressions findChangedExpressions() {
        return RowExpressions.ofChange(source, target, ConversionVersion.V3);
    }

    private boolean evaluatesExpressions() {
        return !findChangedExpressions().isEmpty();
    }

    private boolean addsColumnWithoutValue() {
        return listColumnsWithoutValue().findAny().isPresent();
    }

    Stream<Column> listColumnsWithoutValue() {
        return target.columns().stream()
                .filter(column -> source.findColumnById(column.id()).isEmpty() && !column.hasValidInitialValue());
    }

    /** Returns a source index that has exactly the entries of the target's {@code index}, whatever the rows are. */
    public Optional<IndexDefinition> findIdenticalIndex(IndexDefinition index) {
        if (getPrimaryKeyEffect() != KeyEffect.SAME_BYTES
                || addsColumnWithoutValue()
                || evaluatesExpressions()
                || !listColumnChanges().allMatch(ColumnChange::acceptsEveryValue)) {
            return Optional.empty();
        }
        return source.indexes().stream()
                .filter(existing -> canReuseEntries(existing, index))
                .findFirst();
    }

    /** Returns whether every row that the source can hold converts without loss, and to a primary key of its own. */
    public boolean convertsEveryRow() {
        return getPrimaryKeyEffect().keepsOrder()
                && target.indexes().stream().noneMatch(this::containsRowNumber)
                && !addsColumnWithoutValue()
                && !evaluatesExpressions()
                && listColumnChanges().allMatch(ColumnChange::cannotFail);
    }

    /** Returns the effect on the primary key, which may have different columns in the two layouts. */
    public KeyEffect getPrimaryKeyEffect() {
        if (containsRowNumber(target.primaryKey())) {
            // A number moves with its row, so one write can give it to a source key before another takes it away.
            return KeyEffect.MAY_COLLIDE;
        }
        if (RowIdColumn.isIn(target) && !RowIdColumn.isIn(source)) {
            return KeyEffect.ORDER_PRESERVED;
        }
        List<IndexPart> sourceParts = source.primaryKey().parts();
        List<IndexPart> targetParts = target.primaryKey().parts();
        if (!target.primaryKey().containsPartsOf(source.primaryKey())) {
            return KeyEffect.MAY_COLLIDE;
        }
        KeyEffect effect = getKeyEffect(source.primaryKey());
        if (targetParts.equals(sourceParts)) {
            return effect;
        }
        boolean isExtended = Collections.indexOfSubList(targetParts, sourceParts) == 0;
        return Collections.max(List.of(effect, isExtended ? KeyEffect.ORDER_PRESERVED : KeyEffect.DISTINCT));
    }

    /**
     * Returns whether a column of the target's {@code index} has the values of a {@link RowNumberColumn}, which are
     * distinct.
     */
    public boolean containsRowNumber(IndexDefinition index) {
        return RowNumberColumn.findIn(source)
                .filter(column -> index.columnIds().contains(column.id())
                        || (index.isHidden()
                                && RowIdColumn.listFormerKeyColumnIds(target).contains(column.id())))
                .isPresent();
    }

    /**
     * Returns whether the target has a new AUTO_INCREMENT column, and the source has none that uses the table's
     * counter.
     */
    public boolean addsFirstAutoIncrementColumn() {
        return source.findAutoIncrementPosition() < 0
                && target.columns().stream()
                        .anyMatch(column -> column.isAutoIncrement()
                                && source.findColumnById(column.id()).isEmpty());
    }

    /** Returns the target's constraints whose names the table did not have in the target's database. */
    public List<CheckConstraint> listChecksWithNewNames() {
        List<String> keptNames = source.database().equals(target.database())
                ? source.checks().stream().map(CheckConstraint::name).toList()
                : List.of();
        return target.checks().stream()
                .filter(check -> !keptNames.contains(check.name()))
                .toList();
    }

    /** Returns the target's foreign keys that the source lacks. One statement cannot drop and add a name. */
    public List<ForeignKey> listAddedForeignKeys() {
        TableDefinition renamed = source.withName(target.database(), target.name());
        return target.foreignKeys().stream()
                .filter(key -> renamed.findForeignKey(key.name()).isEmpty())
                .toList();
    }

    /** Returns the target's foreign keys that its rows may violate: the added ones, and those with a column that is computed again. */
    public List<ForeignKey> listUnprovenForeignKeys() {
        List<ForeignKey> addedKeys = listAddedForeignKeys();
        return target.foreignKeys().stream()
                .filter(key ->
                        addedKeys.contains(key) || key.columnIds().stream().anyMatch(this::computesColumn))
                .toList();
    }

    /** Returns the target's foreign keys whose names the table did not have in the target's database. */
    public List<ForeignKey> listForeignKeysWithNewNames() {
        return target.foreignKeys().stream()
                .filter(key -> !source.database().equals(target.database())
                        || source.findForeignKey(key.name()).isEmpty())
                .toList();
    }

    /** Returns whether the ids of a new hidden key would hold the values of a dropped column. */
    public boolean hidesDroppedKeyColumn() {
        return RowIdColumn.isIn(target)
                && !RowIdColumn.isIn(source)
                && source.primaryKey().columnIds().stream()
                        .anyMatch(id -> target.findColumnById(id).isEmpty());
    }

    /** Returns the effect on the columns of {@code index}, without the primary key that follows them. */
    public KeyEffect getKeyEffect(IndexDefinition index) {
        if (index.columnIds().stream().anyMatch(this::computesColumn) || changesTruncation(index)) {
            return KeyEffect.MAY_COLLIDE;
        }
        return index.columnIds().stream()
                .map(id -> findColumnChange(id).map(ColumnChange::getKeyEffect).orElse(KeyEffect.MAY_COLLIDE))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Returns whether a prefix part of {@code index} cuts the same string differently in the two layouts. */
    private boolean changesTruncation(IndexDefinition index) {
        return index.parts().stream()
                .anyMatch(part -> findColumnChange(part.columnId())
                        .filter(change -> change.getKeyEffect() == KeyEffect.SAME_BYTES)
                        .filter(change -> !new KeyPart(change.source().type(), part, index.unique())
                                .hasSameTruncation(new KeyPart(change.target().type(), part, index.unique())))
                        .isPresent());
    }

    /** Returns whether the releases before {@link ConversionVersion#V3} can lose rows or keep invalid data. */
    public boolean needsVersion3() {
        return containsRowNumber(target.primaryKey())
                || target.indexes().stream().anyMatch(this::changesTruncation)
                || !RowExpressions.ofChange(source, target, ConversionVersion.V2)
                        .equals(RowExpressions.ofChange(source, target, ConversionVersion.V3));
    }

    /** Returns whether a value can convert differently in two time zones. A text can have an offset. */
    public boolean dependsOnTimeZone() {
        return listColumnChanges().anyMatch(change -> {
            TypeKind from = change.source().type().kind();
            TypeKind to = change.target().type().kind();
            return (from == TypeKind.TIMESTAMP) != (to == TypeKind.TIMESTAMP)
                    || (to.isTemporal() && !from.isTemporal());
        });
    }

    /** Returns whether a conversion prints DOUBLE values, as that to JSON does for the numbers in a text. */
    public boolean printsDoubles() {
        return listColumnChanges().anyMatch(change -> {
            TypeKind from = change.source().type().kind();
            TypeKind to = change.target().type().kind();
            return (from == TypeKind.DOUBLE && to.isString()) || (from != TypeKind.JSON && to == TypeKind.JSON);
        });
    }

    /**
     * Returns the target with the keyspace id of each source index whose entries stay valid, and
     * {@link IndexDefinition#UNASSIGNED} for each index to build. An unassigned primary key means a rewrite. That keeps
     * only {@linkplain #findIdenticalIndex identical} indexes, and none if nothing but {@code forceRewrite} causes it.
     */
    public TableDefinition planTarget(boolean forceRewrite) {
        return requiresRewrite()
                ? reuseIndexes(
                        index -> !index.isPrimary() && findIdenticalIndex(index).isPresent())
                : reuseIndexes(_ -> !forceRewrite);
    }

    /** Assigns the keyspace of a source index with the same entries to each target index that {@code mayReuse} accepts. */
    TableDefinition reuseIndexes(Predicate<IndexDefinition> mayReuse) {
        List<IndexDefinition> reusable = new ArrayList<>(source.indexes());
        List<IndexDefinition> planned = new ArrayList<>();
        for (IndexDefinition index : target.indexes()) {
            Optional<IndexDefinition> match = reusable.stream()
                    .filter(_ -> mayReuse.test(index))
                    .filter(candidate -> canReuseEntries(candidate, index))
                    .max(Comparator.comparing(
                                    (IndexDefinition candidate) -> candidate.keyspaceId() == index.keyspaceId())
                            .thenComparing(candidate -> candidate.name().equals(index.name())));
            match.ifPresent(reusable::remove);
            planned.add(
                    index.withKeyspaceId(match.map(IndexDefinition::keyspaceId).orElse(IndexDefinition.UNASSIGNED)));
        }
        return target.withIndexes(planned);
    }

    private boolean canReuseEntries(IndexDefinition existing, IndexDefinition index) {
        // Unique and non-unique indexes truncate a prefix differently.
        return existing.isPrimary() == index.isPrimary()
                && (existing.unique() == index.unique() || (existing.unique() && !index.hasPrefixPart()))
                && existing.parts().equals(index.parts())
                && getKeyEffect(index) == KeyEffect.SAME_BYTES;
    }

    /** Returns the dropped columns that hold data, which a generated or hidden one does not. */
    public List<Column> listDroppedColumns() {
        return source.declaredColumns().stream()
                .filter(column -> !column.isGenerated()
                        && target.findColumnById(column.id()).isEmpty())
                .toList();
    }

    /** Returns a source column whose values can be rounded, normalized or replaced with generated ones. */
    public Optional<Column> findLossyColumn(ZoneId zone) {
        return listColumnChanges()
                .filter(change -> change.target().isGenerated()
                        ? !change.source().isGenerated()
                        : change.mayLoseInformation(zone))
                .map(ColumnChange::source)
                .findFirst();
    }

    /** Returns a description of the data that this change can discard, if any. */
    public Optional<String> findDataLoss() {
        Stream<String> droppedColumns =
                listDroppedColumns().stream().map(column -> "column '%s' was dropped".formatted(column.name()));
        Stream<String> replacedColumns = listColumnChanges()
                .filter(change ->
                        !change.source().isGenerated() && change.target().isGenerated())
                .map(change -> "the values of column '%s' were replaced with generated ones"
                        .formatted(change.source().name()));
        Stream<String> lossyConversions = listColumnChanges()
                .filter(change -> !change.target().isGenerated() && !change.isReversible())
                .map(change -> "the conversion of column '%s' from %s to %s may have changed its values"
                        .formatted(
                                change.source().name(),
                                change.source().type().toSql(),
                                change.target().type().toSql()));
        return Stream.of(droppedColumns, replacedColumns, lossyConversions)
                .flatMap(losses -> losses)
                .findFirst();
    }

    /**
     * Returns the {@linkplain #planTarget planned target} of the change that undoes this completed one. It is valid
     * only if {@link #findDataLoss()} is empty.
     */
    public TableDefinition planInverse() {
        // Stored rows can still hold fields of the columns that this change added, so their ids stay retired.
        TableDefinition renamed = source.withName(target.database(), target.name());
        TableDefinition restored = new TableDefinition(
                target.id(),
                target.database(),
                target.name(),
                source.columns(),
                source.indexes(),
                target.nextColumnId(),
                source.collation(),
                source.comment(),
                renamed.checks(),
                renamed.foreignKeys());
        return new TableChange(target, restored).planTarget(false);
    }

    boolean computesColumn(int columnId) {
        return target.findColumnById(columnId).filter(Column::isGenerated).isPresent()
                && findChangedExpressions().computesColumn(columnId);
    }

    Stream<ColumnChange> listColumnChanges() {
        return source.columns().stream().flatMap(column -> findColumnChange(column.id()).stream());
    }

    Optional<ColumnChange> findColumnChange(int columnId) {
        return source.findColumnById(columnId)
                .flatMap(from -> target.findColumnById(columnId).map(to -> new ColumnChange(from, to)));
    }
}
