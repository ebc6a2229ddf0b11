package io.quorate.store.catalog;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/**
 * The statements that the binary log needs besides a cut-over's ALTER TABLE. Each has a GTID, so apply decides this, from
 * group version 5 on.
 *
 * @param dropsFirst whether the first statement {@link RenamingSteps#applyDrops drops generated columns}. MySQL does not rename their operands.
 * @param releasesNames whether an earlier statement gives {@link RenamingSteps#applyTemporaryNames temporary names}. Debezium needs a name
 *     to be free before the clause that takes it.
 * @param renamesFirst whether an earlier statement renames the columns. MySQL renames a column of a foreign key only in place.
 * @param shieldsTimestamps whether the {@link #listShieldedColumns shielded columns} are DATETIME in UTC during the
 *     statement. MySQL copies a TIMESTAMP through local time, which shifts the second occurrence of a repeated hour.
 */
public record CutOverSplit(boolean dropsFirst, boolean releasesNames, boolean renamesFirst, boolean shieldsTimestamps) {
    public static final CutOverSplit NONE = new CutOverSplit(false, false, false, false);

    private static final int RENAMES_FLAG = 1;
    private static final int SHIELDS_FLAG = 2;
    private static final int RELEASES_FLAG = 4;
    private static final int DROPS_FLAG = 8;

    /** {@code isParent} says whether a foreign key of any table, itself included, references the source. */
    static CutOverSplit planSplit(TableChange change, ZoneId zone, boolean isParent) {
        TableDefinition reduced = RenamingSteps.applyDrops(change);
        boolean dropsFirst = !reduced.equals(change.source());
        TableDefinition released = RenamingSteps.applyTemporaryNames(new TableChange(reduced, change.target()));
        boolean releasesNames = !released.columns().equals(reduced.columns());
        TableChange remainder = new TableChange(releasesNames ? released : reduced, change.target());
        return new CutOverSplit(
                dropsFirst,
                releasesNames,
                RenamingSteps.renamesKeyBesideOtherChange(remainder, isParent),
                !zone.getRules().isFixedOffset()
                        && needsZoneRules(change)
                        && !listShieldedColumns(change).isEmpty());
    }

    int countAdditionalStatements() {
        return (dropsFirst ? 1 : 0) + (releasesNames ? 1 : 0) + (renamesFirst ? 1 : 0) + (shieldsTimestamps ? 2 : 0);
    }

    int encodeFlags() {
        return (dropsFirst ? DROPS_FLAG : 0)
                | (releasesNames ? RELEASES_FLAG : 0)
                | (renamesFirst ? RENAMES_FLAG : 0)
                | (shieldsTimestamps ? SHIELDS_FLAG : 0);
    }

    static CutOverSplit decodeFlags(int flags) {
        return new CutOverSplit(
                (flags & DROPS_FLAG) != 0,
                (flags & RELEASES_FLAG) != 0,
                (flags & RENAMES_FLAG) != 0,
                (flags & SHIELDS_FLAG) != 0);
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

    /** Returns the definition after each statement that precedes the change itself and its shielding. */
    public List<TableDefinition> listRenamingSteps(TableChange change) {
        List<TableDefinition> steps = new ArrayList<>();
        TableDefinition table = change.source();
        if (dropsFirst) {
            table = RenamingSteps.applyDrops(change);
            steps.add(table);
        }
        if (releasesNames) {
            table = RenamingSteps.applyTemporaryNames(new TableChange(table, change.target()));
            steps.add(table);
        }
        if (renamesFirst) {
            steps.add(RenamingSteps.applyRenames(new TableChange(table, change.target())));
        }
        return steps;
    }
}
