package io.quorate.node.binlog;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.sql.metadata.DefinitionFormatter;
import io.quorate.store.catalog.CutOverSplit;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the ALTER TABLE statement of a cut-over from the two definitions. The submitted text would not do: a revert has
 * none, and it can use syntax, defaults and names that MySQL resolves differently.
 */
final class AlterQuery {
    private static final int MAX_COMPACT_KEY_PART_BYTES = 767;

    private final TableDefinition source;
    private final TableDefinition target;
    private final ZoneId zone;
    private final @Nullable Instant startTime;

    /** The text of an entry below group version 5 must stay as release 0.3.0 serves it. */
    private final boolean isVersion5;

    private final List<String> clauses = new ArrayList<>();

    AlterQuery(TableDefinition source, TableDefinition target, ZoneId conversionZone, boolean isVersion5) {
        this.source = DdlQueries.adaptTable(source);
        this.target = DdlQueries.adaptTable(target);
        this.isVersion5 = isVersion5;
        TableChange change = new TableChange(source, target);
        boolean usesZone =
                change.dependsOnTimeZone() || listAddedColumns().stream().anyMatch(InitialValues::dependsOnTimeZone);
        ZoneId valueZone = usesZone ? conversionZone : ZoneOffset.UTC;
        startTime = InitialValues.findStartTime(listAddedColumns(), valueZone, isVersion5);
        // At a fixed offset, MySQL's copy keeps every TIMESTAMP.
        zone = isVersion5 && !CutOverSplit.needsZoneRules(change)
                ? (startTime == null ? ZoneOffset.UTC : valueZone.getRules().getOffset(startTime))
                : valueZone;
    }

    Query createQuery(long autoIncrement) {
        addColumnClauses();
        addIndexClauses();
        addForeignKeyClauses();
        addCheckClauses();
        if (source.collation() != target.collation()) {
            clauses.add(DdlQueries.formatCollation(target.collation()));
        }
        if (autoIncrement != 0 && target.findAutoIncrementPosition() >= 0) {
            clauses.add("AUTO_INCREMENT=" + Long.toUnsignedString(autoIncrement));
        }
        boolean isRenamed = !target.hasName(source.database(), source.name());
        // A rebuild that changes nothing costs a replica nothing.
        if (!source.comment().equals(target.comment()) || (clauses.isEmpty() && !isRenamed)) {
            clauses.add("COMMENT=" + SqlQuoting.quoteString(target.comment()));
        }
        if (recomputesGeneratedColumn() || convertsCharToBinary() || (isVersion5 && referencesNewIndex())) {
            // MySQL can change a collation in place, and then keeps outdated generated values and the padding of CHAR.
            clauses.add("ALGORITHM=COPY");
        }
        if (isVersion5 && hasLongKeyPart(target) && !hasLongKeyPart(source)) {
            // The former source of an import can have ROW_FORMAT=COMPACT. A compressed table must give up its block
            // size.
            clauses.add("ROW_FORMAT=DYNAMIC KEY_BLOCK_SIZE=0");
        }
        if (isRenamed) {
            clauses.add("RENAME TO " + DdlQueries.formatName(target));
        }
        return new Query(
                "ALTER TABLE " + DdlQueries.formatName(source) + " " + String.join(", ", clauses),
                source.database(),
                true,
                zone,
                startTime);
    }

    private static boolean hasLongKeyPart(TableDefinition table) {
        return table.declaredIndexes().stream()
                .flatMap(index -> index.parts().stream())
                .anyMatch(part -> {
                    ColumnType type =
                            table.findColumnById(part.columnId()).orElseThrow().type();
                    return type.kind().isString() && part.getMaxByteLength(type) > MAX_COMPACT_KEY_PART_BYTES;
                });
    }

    private boolean recomputesGeneratedColumn() {
        return new TableChange(source, target)
                .findChangedExpressions().generatedColumns().stream()
                        .anyMatch(column -> findDeclaredPosition(source, column.id()) >= 0);
    }

    /** In place, MySQL looks for the parent index of a new self-reference only among the earlier indexes. */
    private boolean referencesNewIndex() {
        return listReplacedIndexes(target).stream().anyMatch(IndexDefinition::unique)
                && new TableChange(source, target)
                        .listAddedForeignKeys().stream().anyMatch(key -> key.referencesTable(target));
    }

    private boolean convertsCharToBinary() {
        return source.declaredColumns().stream()
                .filter(column -> column.type().kind() == TypeKind.CHAR)
                .flatMap(column -> target.findColumnById(column.id()).stream())
                .anyMatch(column -> column.type().kind() == TypeKind.BINARY);
    }

    private List<Column> listAddedColumns() {
        return target.declaredColumns().stream()
                .filter(column -> findDeclaredPosition(source, column.id()) < 0)
                .toList();
    }

    private static int findDeclaredPosition(TableDefinition table, int columnId) {
        int position = table.findColumnPositionById(columnId);
        return position >= 0 && table.columns().get(position).isHidden() ? -1 : position;
    }

    /** The columns that are still in ascending order stay where they are, and each other one follows its predecessor. */
    private void addColumnClauses() {
        for (Column column : source.declaredColumns()) {
            if (findDeclaredPosition(target, column.id()) < 0) {
                clauses.add("DROP COLUMN " + quoteIdentifier(column.name()));
            }
        }
        Map<String, Column> changesByOldName = new LinkedHashMap<>();
        List<String> placements = new ArrayList<>();
        Set<Integer> movedIds = listMovedColumnIds();
        String placement = " FIRST";
        for (Column column : target.declaredColumns()) {
            int position = findDeclaredPosition(source, column.id());
            if (position < 0) {
                placements.add("ADD COLUMN " + formatColumn(column) + placement);
            } else {
                Column previous = source.columns().get(position);
                if (movedIds.contains(column.id())) {
                    placements.add(formatChange(previous.name(), column) + placement);
                } else if (!formatColumn(column).equals(formatColumn(previous))) {
                    changesByOldName.put(previous.name(), column);
                }
            }
            placement = " AFTER " + quoteIdentifier(column.name());
        }
        addChangeClauses(changesByOldName);
        clauses.addAll(placements);
    }

    /** From version 5 on, columns move only forward, because Debezium can duplicate one that moves behind the last. */
    private Set<Integer> listMovedColumnIds() {
        Set<Integer> movedIds = new HashSet<>();
        int direction = isVersion5 ? -1 : 1;
        int lastUnmovedRank = Integer.MIN_VALUE;
        for (Column column : isVersion5 ? target.declaredColumns().reversed() : target.declaredColumns()) {
            int position = findDeclaredPosition(source, column.id());
            if (position >= 0) {
                if (direction * position < lastUnmovedRank) {
                    movedIds.add(column.id());
                }
                lastUnmovedRank = Math.max(lastUnmovedRank, direction * position);
            }
        }
        return movedIds;
    }

    /** Debezium applies the clauses one by one, so a name is released before another column takes it. */
    private void addChangeClauses(Map<String, Column> changesByOldName) {
        Set<String> heldNames = new HashSet<>();
        changesByOldName.keySet().forEach(name -> heldNames.add(normalizeName(name)));
        while (!changesByOldName.isEmpty()) {
            String oldName = changesByOldName.entrySet().stream()
                    .filter(change -> {
                        String newName = normalizeName(change.getValue().name());
                        return newName.equals(normalizeName(change.getKey())) || !heldNames.contains(newName);
                    })
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(changesByOldName.keySet().iterator().next());
            Column column = requireNonNull(changesByOldName.remove(oldName));
            // MySQL can copy the table for CHANGE COLUMN, and then refuses to rename a column of a foreign key.
            clauses.add(
                    isVersion5 && changesOnlyName(column)
                            ? "RENAME COLUMN " + quoteIdentifier(oldName) + " TO " + quoteIdentifier(column.name())
                            : formatChange(oldName, column));
            heldNames.remove(normalizeName(oldName));
        }
    }

    private boolean changesOnlyName(Column column) {
        Column previous = source.findColumnById(column.id()).orElseThrow();
        return formatColumn(previous.withName(column.name())).equals(formatColumn(column));
    }

    private String normalizeName(String columnName) {
        return isVersion5 ? columnName.toLowerCase(Locale.ROOT) : columnName;
    }

    private String formatChange(String oldName, Column column) {
        return "CHANGE COLUMN " + quoteIdentifier(oldName) + " " + formatColumn(column);
    }

    /** Names the collation, whatever the table's default is. */
    private String formatColumn(Column column) {
        return DefinitionFormatter.formatColumn(
                column,
                target,
                column.type().collation() == Collation.BINARY ? Collation.DEFAULT : Collation.BINARY,
                zone);
    }

    private void addIndexClauses() {
        for (IndexDefinition index : listReplacedIndexes(source)) {
            clauses.add(index.isDeclaredPrimary() ? "DROP PRIMARY KEY" : "DROP KEY " + quoteIdentifier(index.name()));
        }
        for (IndexDefinition index : listReplacedIndexes(target)) {
            clauses.add("ADD " + DefinitionFormatter.formatIndex(target, index));
        }
        if (promotesUniqueIndex()) {
            // MySQL can otherwise ignore an index that one statement drops and adds.
            clauses.add("FORCE");
        }
        // MySQL keeps the visibility of an index that one statement drops and adds.
        for (IndexDefinition index : target.declaredIndexes()) {
            if (source.findIndex(index.name())
                    .filter(previous -> previous.visible() != index.visible() && isKept(index))
                    .isPresent()) {
                clauses.add(
                        "ALTER INDEX " + quoteIdentifier(index.name()) + (index.visible() ? " VISIBLE" : " INVISIBLE"));
            }
        }
    }

    private List<IndexDefinition> listReplacedIndexes(TableDefinition table) {
        return table.declaredIndexes().stream().filter(index -> !isKept(index)).toList();
    }

    /**
     * Without a primary key, MySQL stores and numbers the rows in the order of the first suitable unique index, and
     * puts the kept indexes before the added ones. So when another index becomes the first, no other unique index is kept.
     */
    private boolean isKept(IndexDefinition index) {
        boolean mayPrecedeClustered =
                promotesUniqueIndex() && index.unique() && !isSameIndex(target.primaryKey(), index);
        return !mayPrecedeClustered && hasIndex(source, index) && hasIndex(target, index) && !mayBeReplaced(index);
    }

    /**
     * The former source of an import can have generated {@code index} for a foreign key, and then silently drops it for a
     * new index or key on its columns. Dropping and adding it makes it explicit.
     */
    private boolean mayBeReplaced(IndexDefinition index) {
        return isVersion5
                && !index.unique()
                && !index.hasPrefixPart()
                && (target.declaredIndexes().stream()
                                .anyMatch(
                                        other -> !hasIndex(source, other) && other.startsWithColumns(index.columnIds()))
                        || new TableChange(source, target)
                                .listAddedForeignKeys().stream()
                                        .anyMatch(key -> key.columnIds().equals(index.columnIds())));
    }

    private boolean promotesUniqueIndex() {
        IndexDefinition clustered = target.primaryKey();
        return !clustered.isDeclaredPrimary() && !clustered.isHidden() && !isSameIndex(clustered, source.primaryKey());
    }

    private static boolean hasIndex(TableDefinition table, IndexDefinition index) {
        return table.declaredIndexes().stream().anyMatch(other -> isSameIndex(other, index));
    }

    private static boolean isSameIndex(IndexDefinition first, IndexDefinition second) {
        return omitStorage(first).equals(omitStorage(second));
    }

    /** Keeps what only a new index can change. */
    private static IndexDefinition omitStorage(IndexDefinition index) {
        return index.withKeyspaceId(IndexDefinition.UNASSIGNED)
                .withPrimary(false)
                .withImplicit(false)
                .withVisible(true);
    }

    /** MySQL carries the keys that it keeps through every change of a name. */
    private void addForeignKeyClauses() {
        for (ForeignKey key : source.foreignKeys()) {
            if (target.findForeignKey(
                            key.followRename(source.name(), target.name()).name())
                    .isEmpty()) {
                clauses.add("DROP FOREIGN KEY " + quoteIdentifier(key.name()));
            }
        }
        new TableChange(source, target)
                .listAddedForeignKeys()
                .forEach(key -> clauses.add("ADD " + key.toQualifiedSql(target)));
    }

    /** MySQL renames the constraints that it keeps together with their table. */
    private void addCheckClauses() {
        List<CheckConstraint> addedChecks = new ArrayList<>(target.checks());
        for (CheckConstraint check : source.checks()) {
            if (!addedChecks.remove(check.followRename(source.name(), target.name()))) {
                clauses.add("DROP CHECK " + quoteIdentifier(check.name()));
            }
        }
        addedChecks.forEach(check -> clauses.add("ADD " + DefinitionFormatter.formatCheck(target, check)));
    }
}
