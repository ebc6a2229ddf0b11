package io.quorate.store.catalog;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The statements that the binary log needs besides a cut-over's ALTER TABLE. Each has a GTID, so apply decides this, from
 * group version 5 on.
 *
 * @param releasesNames whether the first statement gives {@link #applyTemporaryNames temporary names}. Debezium needs a name
 *     to be free before the clause that takes it.
 * @param renamesFirst whether an earlier statement renames the columns. MySQL renames a column of a foreign key only in place.
 * @param shieldsTimestamps whether the {@link #listShieldedColumns shielded columns} are DATETIME in UTC during the
 *     statement. MySQL copies a TIMESTAMP through local time, which shifts the second occurrence of a repeated hour.
 */
public record CutOverSplit(boolean releasesNames, boolean renamesFirst, boolean shieldsTimestamps) {
    public static final CutOverSplit NONE = new CutOverSplit(false, false, false);

    private static final int RENAMES_FLAG = 1;
    private static final int SHIELDS_FLAG = 2;
    private static final int RELEASES_FLAG = 4;

    /** {@code hasDependents} says whether the foreign keys of other tables follow the change. */
    static CutOverSplit planSplit(TableChange change, ZoneId zone, boolean hasDependents) {
        TableDefinition released = applyTemporaryNames(change);
        boolean releasesNames = !released.columns().equals(change.source().columns());
        TableChange remainder = new TableChange(releasesNames ? released : change.source(), change.target());
        return new CutOverSplit(
                releasesNames,
                canRenameFirst(remainder) && renamesKeyBesideOtherChange(remainder, hasDependents),
                !zone.getRules().isFixedOffset()
                        && needsZoneRules(change)
                        && !listShieldedColumns(change).isEmpty());
    }

    int countAdditionalStatements() {
        return (releasesNames ? 1 : 0) + (renamesFirst ? 1 : 0) + (shieldsTimestamps ? 2 : 0);
    }

    int encodeFlags() {
        return (releasesNames ? RELEASES_FLAG : 0)
                | (renamesFirst ? RENAMES_FLAG : 0)
                | (shieldsTimestamps ? SHIELDS_FLAG : 0);
    }

    static CutOverSplit decodeFlags(int flags) {
        return new CutOverSplit((flags & RELEASES_FLAG) != 0, (flags & RENAMES_FLAG) != 0, (flags & SHIELDS_FLAG) != 0);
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

    /**
     * Returns the source with a temporary name for each column whose name a renamed or added column takes, unless that is only
     * a replacement of a dropped column. Debezium also ignores a change of case, so that counts as taking the name.
     */
    public static TableDefinition applyTemporaryNames(TableChange change) {
        List<Integer> operandIds = listOperandIds(change.source());
        return omitBlockingChecks(change)
                .withColumns(change.source().columns().stream()
                        .map(column -> !operandIds.contains(column.id()) && releasesName(change, column)
                                ? column.withName(findTemporaryName(change, column))
                                : column)
                        .toList());
    }

    private static boolean releasesName(TableChange change, Column column) {
        int position = change.target().findColumnPosition(column.name());
        if (column.isHidden() || position < 0) {
            return false;
        }
        Column successor = change.target().columns().get(position);
        return successor.id() == column.id()
                ? !successor.name().equals(column.name())
                : change.target().findColumnById(column.id()).isPresent()
                        || change.source().findColumnById(successor.id()).isPresent();
    }

    private static String findTemporaryName(TableChange change, Column column) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> "quorate_tmp_" + column.id() + "_" + number)
                .filter(name -> change.source().findColumnPosition(name) < 0
                        && change.target().findColumnPosition(name) < 0)
                .findFirst()
                .orElseThrow();
    }

    /** MySQL does not rename a column that a generated one reads. */
    private static List<Integer> listOperandIds(TableDefinition table) {
        return table.columns().stream()
                .flatMap(column -> column.findExpression().stream())
                .flatMap(expression -> expression.columnIds().stream())
                .toList();
    }

    /**
     * Returns the source without the constraints that the change drops, or that keep MySQL from renaming a column in place: it
     * copies a table at every change while an enforced one reads a temporal, ENUM or SET column. The last statement adds those again.
     */
    private static TableDefinition omitBlockingChecks(TableChange change) {
        TableDefinition source = change.source();
        return source.withChecks(source.checks().stream()
                .filter(check -> change.target()
                        .checks()
                        .contains(check.followRename(
                                source.name(), change.target().name())))
                .filter(check -> !check.enforced()
                        || check.condition().columnIds().stream()
                                .map(id -> source.findColumnById(id)
                                        .orElseThrow()
                                        .type()
                                        .kind())
                                .noneMatch(kind -> kind.isTemporal() || kind.isEnumOrSet()))
                .toList());
    }

    /** Returns the source with the names that its columns have in the target. */
    public static TableDefinition applyRenames(TableChange change) {
        return omitBlockingChecks(change)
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
        List<Integer> operandIds = listOperandIds(source);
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
                        && source.checks().equals(change.target().checks())
                        && omitBlockingChecks(change).equals(source)
                        && listKeyNames(source).equals(listKeyNames(change.target()))
                        && omitKeyspaces(source).equals(omitKeyspaces(change.target())));
    }

    private static List<String> listKeyNames(TableDefinition table) {
        return table.foreignKeys().stream()
                .filter(key -> !key.isWidened())
                .map(ForeignKey::name)
                .toList();
    }

    private static List<IndexDefinition> omitKeyspaces(TableDefinition table) {
        return table.declaredIndexes().stream()
                .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                .toList();
    }
}
