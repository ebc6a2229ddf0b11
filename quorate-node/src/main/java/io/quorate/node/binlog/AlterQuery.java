package io.quorate.node.binlog;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import io.quorate.sql.metadata.DefinitionFormatter;
import io.quorate.store.catalog.CatalogTransition;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the ALTER TABLE statement of a cut-over from the two definitions. The submitted text would not do: a revert has
 * none, and it can use syntax, defaults and names that MySQL resolves differently.
 */
final class AlterQuery {
    private final TableDefinition source;
    private final TableDefinition target;
    private final ZoneId zone;
    private final List<String> clauses = new ArrayList<>();

    private AlterQuery(TableDefinition source, TableDefinition target, ZoneId conversionZone) {
        this.source = DdlQueries.omitUnkeyedAutoIncrement(source);
        this.target = DdlQueries.omitUnkeyedAutoIncrement(target);
        boolean usesZone = new TableChange(source, target).dependsOnTimeZone()
                || listAddedColumns()
                        .anyMatch(column -> column.type().kind() != TypeKind.TIMESTAMP
                                && findStartTime(column, conversionZone) != null);
        zone = usesZone ? conversionZone : ZoneOffset.UTC;
    }

    /** Returns nothing for the entry that only adds a {@link RowNumberColumn}. */
    static Optional<Query> findQuery(SchemaChange change) {
        TableDefinition target = change.addedTables().getFirst();
        if (RowNumberColumn.findIn(target).isPresent()) {
            return Optional.empty();
        }
        CatalogTransition.CutOver cutOver = requireNonNull(change.transition().cutOver());
        return Optional.of(new AlterQuery(change.removedTables().getFirst(), target, cutOver.zone())
                .createQuery(cutOver.autoIncrement()));
    }

    private Query createQuery(long autoIncrement) {
        addColumnClauses();
        addIndexClauses();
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
        if (isRenamed) {
            clauses.add("RENAME TO " + DdlQueries.formatName(target));
        }
        // Each candidate is the start time, truncated to the precision of its column.
        Instant startTime = listAddedColumns()
                .flatMap(column -> Stream.ofNullable(findStartTime(column, zone)))
                .max(Comparator.naturalOrder())
                .orElse(null);
        return new Query(
                "ALTER TABLE " + DdlQueries.formatName(source) + " " + String.join(", ", clauses),
                source.database(),
                true,
                zone,
                startTime);
    }

    private Stream<Column> listAddedColumns() {
        return target.declaredColumns().stream().filter(column -> findDeclaredPosition(source, column.id()) < 0);
    }

    /** Returns a value of NOW() that gives the existing rows the initial value of {@code column}, if that depends on it. */
    private static @Nullable Instant findStartTime(Column column, ZoneId zone) {
        ColumnDefault.Function function = switch (column.defaultValue()) {
            case ColumnDefault.CurrentTimestamp _ -> ColumnDefault.Function.NOW;
            case ColumnDefault.Call call -> call.function();
            default -> null;
        };
        if (function == null) {
            return null;
        }
        Object value = column.initialValue();
        ZoneId valueZone = function == ColumnDefault.Function.UTC_TIMESTAMP ? ZoneOffset.UTC : zone;
        if (value instanceof Instant instant) {
            return instant.atZone(zone).withZoneSameLocal(valueZone).toInstant();
        }
        if (function == ColumnDefault.Function.UNIX_TIMESTAMP) {
            return value == null ? null : Instant.ofEpochSecond(new BigDecimal(value.toString()).longValue());
        }
        LocalDateTime time = value == null ? null : Temporals.toDateTime(value, zone);
        return time == null ? null : time.atZone(valueZone).toInstant();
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
        int lastUnmovedPosition = -1;
        String placement = " FIRST";
        for (Column column : target.declaredColumns()) {
            int position = findDeclaredPosition(source, column.id());
            if (position < 0) {
                placements.add("ADD COLUMN " + formatColumn(column) + placement);
            } else {
                Column previous = source.columns().get(position);
                if (position < lastUnmovedPosition) {
                    placements.add(formatChange(previous.name(), column) + placement);
                } else if (!formatColumn(column).equals(formatColumn(previous))) {
                    changesByOldName.put(previous.name(), column);
                }
                lastUnmovedPosition = Math.max(lastUnmovedPosition, position);
            }
            placement = " AFTER " + quoteIdentifier(column.name());
        }
        addChangeClauses(changesByOldName);
        clauses.addAll(placements);
    }

    /** Debezium applies the clauses one by one, so a name is released before another column takes it. */
    private void addChangeClauses(Map<String, Column> changesByOldName) {
        while (!changesByOldName.isEmpty()) {
            String oldName = changesByOldName.entrySet().stream()
                    .filter(change -> change.getValue().name().equals(change.getKey())
                            || !changesByOldName.containsKey(change.getValue().name()))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(changesByOldName.keySet().iterator().next());
            clauses.add(formatChange(oldName, requireNonNull(changesByOldName.remove(oldName))));
        }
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
        for (IndexDefinition index : subtractIndexes(source, target)) {
            clauses.add(index.isDeclaredPrimary() ? "DROP PRIMARY KEY" : "DROP KEY " + quoteIdentifier(index.name()));
        }
        for (IndexDefinition index : subtractIndexes(target, source)) {
            clauses.add("ADD " + DefinitionFormatter.formatIndex(target, index));
        }
        // MySQL keeps the visibility of an index that one statement drops and adds.
        for (IndexDefinition index : target.declaredIndexes()) {
            if (source.findIndex(index.name())
                    .filter(previous -> previous.visible() != index.visible()
                            && omitStorage(previous).equals(omitStorage(index)))
                    .isPresent()) {
                clauses.add(
                        "ALTER INDEX " + quoteIdentifier(index.name()) + (index.visible() ? " VISIBLE" : " INVISIBLE"));
            }
        }
    }

    private static List<IndexDefinition> subtractIndexes(TableDefinition table, TableDefinition other) {
        List<IndexDefinition> otherIndexes =
                other.declaredIndexes().stream().map(AlterQuery::omitStorage).toList();
        return table.declaredIndexes().stream()
                .filter(index -> !otherIndexes.contains(omitStorage(index)))
                .toList();
    }

    /** Keeps what only a new index can change. */
    private static IndexDefinition omitStorage(IndexDefinition index) {
        return index.withKeyspaceId(IndexDefinition.UNASSIGNED)
                .withPrimary(false)
                .withVisible(true);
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
