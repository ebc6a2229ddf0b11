package io.quorate.store.catalog;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The statements that the binary log needs besides a cut-over's ALTER TABLE. Each has a GTID, so apply decides this, from
 * group version 5 on.
 *
 * @param renamesFirst whether an earlier statement renames the columns. MySQL renames a column of a foreign key only in
 *     place, and Debezium needs a name to be free before the clause that takes it.
 * @param shieldsTimestamps whether the {@link #listShieldedColumns shielded columns} are DATETIME in UTC during the
 *     statement. MySQL copies a TIMESTAMP through local time, which shifts the second occurrence of a repeated hour.
 */
public record CutOverSplit(boolean renamesFirst, boolean shieldsTimestamps) {
    public static final CutOverSplit NONE = new CutOverSplit(false, false);

    private static final int RENAMES_FLAG = 1;
    private static final int SHIELDS_FLAG = 2;

    /** {@code hasDependents} says whether the foreign keys of other tables follow the change. */
    static CutOverSplit planSplit(TableChange change, ZoneId zone, boolean hasDependents) {
        return new CutOverSplit(
                canRenameFirst(change)
                        && (renamesKeyBesideOtherChange(change, hasDependents) || reusesNameWhileMoving(change)),
                !zone.getRules().isFixedOffset()
                        && needsZoneRules(change)
                        && !listShieldedColumns(change).isEmpty());
    }

    int countAdditionalStatements() {
        return (renamesFirst ? 1 : 0) + (shieldsTimestamps ? 2 : 0);
    }

    int encodeFlags() {
        return (renamesFirst ? RENAMES_FLAG : 0) | (shieldsTimestamps ? SHIELDS_FLAG : 0);
    }

    static CutOverSplit decodeFlags(int flags) {
        return new CutOverSplit((flags & RENAMES_FLAG) != 0, (flags & SHIELDS_FLAG) != 0);
    }

    /** Returns whether the change needs its zone's offset at other times than its start. */
    public static boolean needsZoneRules(TableChange change) {
        return change.dependsOnTimeZone()
                || change.target().declaredColumns().stream()
                        .filter(column ->
                                change.source().findColumnById(column.id()).isEmpty())
                        .anyMatch(column -> switch (column.defaultValue()) {
                            case ColumnDefault.ConstantExpression _ ->
                                column.type().kind().isTemporal();
                            case ColumnDefault.Call call ->
                                call.function() == ColumnDefault.Function.UTC_TIMESTAMP && isTimestamp(column);
                            default -> false;
                        });
    }

    /** Returns the target's TIMESTAMP columns whose instants the zone must not change. */
    public static List<Column> listShieldedColumns(TableChange change) {
        return change.target().declaredColumns().stream()
                .filter(column -> isTimestamp(column)
                        && change.source()
                                .findColumnById(column.id())
                                .map(CutOverSplit::isTimestamp)
                                .orElse(column.defaultValue() instanceof ColumnDefault.Constant))
                .toList();
    }

    private static boolean isTimestamp(Column column) {
        return column.type().kind() == TypeKind.TIMESTAMP;
    }

    /** Returns the source with the names that its columns have in the target. */
    public static TableDefinition applyRenames(TableChange change) {
        return change.source()
                .withColumns(change.source().columns().stream()
                        .map(column -> column.withName(getTargetName(change, column)))
                        .toList());
    }

    private static String getTargetName(TableChange change, Column column) {
        return column.isHidden()
                ? column.name()
                : change.target().findColumnById(column.id()).map(Column::name).orElse(column.name());
    }

    private static Stream<Column> streamRenamedColumns(TableChange change) {
        return change.source().columns().stream()
                .filter(column -> !getTargetName(change, column).equals(column.name()));
    }

    /** A column or an expression that the cut-over drops can be in the way. */
    private static boolean canRenameFirst(TableChange change) {
        TableDefinition source = change.source();
        List<Integer> operandIds = Stream.concat(
                        source.columns().stream().flatMap(column -> column.findExpression().stream()),
                        source.checks().stream().map(CheckConstraint::condition))
                .flatMap(expression -> expression.columnIds().stream())
                .toList();
        return streamRenamedColumns(change).allMatch(column -> {
            int position = source.findColumnPosition(getTargetName(change, column));
            return !operandIds.contains(column.id())
                    && (position < 0
                            || change.target()
                                    .findColumnById(
                                            source.columns().get(position).id())
                                    .isPresent());
        });
    }

    private static boolean renamesKeyBesideOtherChange(TableChange change, boolean hasDependents) {
        TableDefinition source = change.source();
        boolean isParent = hasDependents || source.foreignKeys().stream().anyMatch(key -> key.referencesTable(source));
        List<Integer> keyColumnIds = Stream.concat(
                        source.foreignKeys().stream().flatMap(key -> key.columnIds().stream()),
                        source.indexes().stream()
                                .filter(index -> isParent && index.unique())
                                .flatMap(index -> index.columnIds().stream()))
                .toList();
        return streamRenamedColumns(change).anyMatch(column -> keyColumnIds.contains(column.id()))
                && !(applyRenames(change)
                                .declaredColumns()
                                .equals(change.target().declaredColumns())
                        && omitKeyspaces(source).equals(omitKeyspaces(change.target())));
    }

    private static List<IndexDefinition> omitKeyspaces(TableDefinition table) {
        return table.declaredIndexes().stream()
                .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                .toList();
    }

    private static boolean reusesNameWhileMoving(TableChange change) {
        TableDefinition target = change.target();
        return streamRenamedColumns(change).anyMatch(column -> {
                    int position = target.findColumnPosition(column.name());
                    return position >= 0 && target.columns().get(position).id() != column.id();
                })
                && !listSharedIds(change.source(), target).equals(listSharedIds(target, change.source()));
    }

    private static List<Integer> listSharedIds(TableDefinition table, TableDefinition other) {
        return table.columns().stream()
                .filter(column -> !column.isHidden()
                        && other.findColumnById(column.id())
                                .filter(counterpart -> !counterpart.isHidden())
                                .isPresent())
                .map(Column::id)
                .toList();
    }
}
