package io.quorate.sql.ddl;

import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A statement that takes effect before an earlier, running migration of its table (journal/overtaking.md).
 *
 * @param source the table's layout after the statement
 * @param target the layout that the running migration then produces, which is the one that their submission order gives
 */
public record Overtaking(TableDefinition source, TableDefinition target) {
    /**
     * Returns nothing unless {@code statement} only adds the same ordinary columns to both layouts of {@code running}, or
     * changes defaults.
     */
    public static Optional<Overtaking> planOvertaking(
            TableChange running, Function<TableDefinition, AlterPlan> statement) {
        TableDefinition source = running.source();
        TableDefinition target = running.target();
        if (RowNumberColumn.findIn(source).isPresent() || reassignsName(running)) {
            return Optional.empty();
        }

        // A column has the same field in both layouts, behind all those that the build converts.
        int nextColumnId = Math.max(source.nextColumnId(), target.nextColumnId());
        return findInstantTarget(source.withNextColumnId(nextColumnId), statement)
                .flatMap(newSource -> findInstantTarget(target.withNextColumnId(nextColumnId), statement)
                        .map(newTarget -> new Overtaking(newSource, keepAddedColumns(running, newTarget))))
                .filter(overtaking -> overtaking.fitsBuild(running, nextColumnId));
    }

    /** Every statement rounds FLOAT defaults, but a MySQL replica fills the migration's new columns from theirs. */
    private static TableDefinition keepAddedColumns(TableChange running, TableDefinition newTarget) {
        return newTarget.withColumns(newTarget.columns().stream()
                .map(column -> running.source().findColumnById(column.id()).isPresent()
                        ? column
                        : running.target().findColumnById(column.id()).orElse(column))
                .toList());
    }

    private static boolean reassignsName(TableChange running) {
        TableDefinition source = running.source();
        return running.target().columns().stream().anyMatch(column -> {
            int position = source.findColumnPosition(column.name());
            return position >= 0 && source.columns().get(position).id() != column.id();
        });
    }

    private static Optional<TableDefinition> findInstantTarget(
            TableDefinition layout, Function<TableDefinition, AlterPlan> statement) {
        AlterPlan plan;
        try {
            plan = statement.apply(layout);
        } catch (SqlException _) {
            // The statement gets its error, if it still has one, when its turn comes.
            return Optional.empty();
        }

        TableDefinition changed = plan.target();
        boolean isInstant = plan.autoIncrement() == 0
                && listColumnsFrom(changed, layout.nextColumnId()).stream().allMatch(Overtaking::isOrdinary)
                && omitDefaults(changed.omitColumnsFrom(layout.nextColumnId())).equals(omitDefaults(layout));
        return isInstant ? Optional.of(changed) : Optional.empty();
    }

    private boolean fitsBuild(TableChange running, int firstAddedId) {
        List<Column> addedColumns = listColumnsFrom(source, firstAddedId);
        boolean keepsRows =
                source.primaryKey().keyspaceId() == target.primaryKey().keyspaceId();
        boolean migrationAddsColumn = running.target().columns().stream()
                .anyMatch(column -> running.source().findColumnById(column.id()).isEmpty());
        // A row with a later field stores NULL for the migration's own new columns, which only a rewrite replaces.
        return addedColumns.equals(listColumnsFrom(target, firstAddedId))
                && (addedColumns.isEmpty() || !keepsRows || !migrationAddsColumn);
    }

    private static List<Column> listColumnsFrom(TableDefinition table, int firstId) {
        return table.columns().stream()
                .filter(column -> column.id() >= firstId)
                .sorted(Comparator.comparingInt(Column::id))
                .toList();
    }

    private static boolean isOrdinary(Column column) {
        return !column.isAutoIncrement() && !column.isGenerated() && !column.isHidden();
    }

    private static TableDefinition omitDefaults(TableDefinition table) {
        return table.withColumns(table.columns().stream()
                .map(column -> isOrdinary(column) ? column.withDefault(new ColumnDefault.None()) : column)
                .toList());
    }
}
