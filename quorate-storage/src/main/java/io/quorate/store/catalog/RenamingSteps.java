package io.quorate.store.catalog;

import io.quorate.schema.Column;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the definitions that a table has between the first statements of a {@link CutOverSplit}. */
final class RenamingSteps {
    private RenamingSteps() {}

    /**
     * If a dropped generated column reads a renamed one, returns the source without the dropped generated columns. Returns the
     * source itself otherwise, or if its clustered index, a foreign key or another expression needs one of them.
     */
    static TableDefinition applyDrops(TableChange change) {
        TableDefinition source = change.source();
        List<Integer> droppedIds = source.columns().stream()
                .filter(column -> column.isGenerated()
                        && change.target().findColumnById(column.id()).isEmpty())
                .map(Column::id)
                .toList();
        List<Column> keptColumns = source.columns().stream()
                .filter(column -> !droppedIds.contains(column.id()))
                .toList();
        List<Integer> keptOperandIds = listOperandIds(keptColumns);
        boolean freesOperand = streamRenamedColumns(change)
                .anyMatch(column -> listOperandIds(source.columns()).contains(column.id())
                        && !keptOperandIds.contains(column.id()));
        boolean isNeeded = Stream.concat(
                        Stream.of(keptOperandIds, source.primaryKey().columnIds()),
                        source.foreignKeys().stream().map(ForeignKey::columnIds))
                .flatMap(List::stream)
                .anyMatch(droppedIds::contains);
        if (!freesOperand || isNeeded) {
            return source;
        }
        return omitBlockingChecks(change)
                .withIndexes(source.indexes().stream()
                        .map(index -> omitParts(index, droppedIds))
                        .filter(index -> !index.parts().isEmpty())
                        .toList())
                .withColumns(keptColumns);
    }

    /** The remaining parts may serve a foreign key, and need not be unique. */
    private static IndexDefinition omitParts(IndexDefinition index, List<Integer> columnIds) {
        List<IndexPart> parts = index.parts().stream()
                .filter(part -> !columnIds.contains(part.columnId()))
                .toList();
        return parts.equals(index.parts())
                ? index
                : new IndexDefinition(index.keyspaceId(), index.name(), false, parts, index.visible(), index.comment());
    }

    /**
     * Returns the source with a temporary name for each column whose name a renamed or added column takes, unless that is only
     * a replacement of a dropped column. Debezium also ignores a change of case, so that counts as taking the name.
     */
    static TableDefinition applyTemporaryNames(TableChange change) {
        List<Integer> operandIds = listOperandIds(change.source().columns());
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
    private static List<Integer> listOperandIds(List<Column> columns) {
        return columns.stream()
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

    /** Returns the source with the target name for each column that {@link #canRenameFirst can have it first}. */
    static TableDefinition applyRenames(TableChange change) {
        return omitBlockingChecks(change)
                .withColumns(change.source().columns().stream()
                        .map(column -> canRenameFirst(change, column)
                                ? column.withName(getTargetName(change, column))
                                : column)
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

    /** An operand of a generated column, and a column whose target name is not free yet, are renamed by the last statement. */
    private static boolean canRenameFirst(TableChange change, Column column) {
        TableDefinition source = change.source();
        return !listOperandIds(source.columns()).contains(column.id())
                && source.findColumnPosition(getTargetName(change, column)) < 0;
    }

    static boolean renamesKeyBesideOtherChange(TableChange change, boolean isParent) {
        TableDefinition source = change.source();
        List<Integer> keyColumnIds = Stream.concat(
                        source.foreignKeys().stream().flatMap(key -> key.columnIds().stream()),
                        source.indexes().stream()
                                .filter(index -> isParent && index.unique())
                                .flatMap(index -> index.columnIds().stream()))
                .toList();
        return streamRenamedColumns(change)
                        .anyMatch(column -> keyColumnIds.contains(column.id()) && canRenameFirst(change, column))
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
