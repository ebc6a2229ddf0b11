package io.quorate.node.binlog;

import static java.util.Objects.requireNonNull;

import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.catalog.CutOverSplit;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** Derives the statements of a cut-over: one {@link AlterQuery} for each step of its {@link CutOverSplit}. */
final class CutOverQueries {
    private CutOverQueries() {}

    /** Returns none for the entry that only adds a {@link RowNumberColumn}. */
    static List<Query> listQueries(SchemaChange change, boolean isVersion5) {
        TableDefinition source = change.removedTables().getFirst();
        TableDefinition target = change.addedTables().getFirst();
        if (RowNumberColumn.findIn(target).isPresent()) {
            return List.of();
        }
        CatalogTransition.CutOver cutOver = requireNonNull(change.transition().cutOver());
        List<Query> queries = new ArrayList<>();
        for (TableDefinition step : cutOver.split().listRenamingSteps(new TableChange(source, target))) {
            queries.add(createAdditionalQuery(source, step));
            source = step;
        }
        if (!cutOver.split().shieldsTimestamps()) {
            queries.add(
                    new AlterQuery(source, target, cutOver.zone(), isVersion5).createQuery(cutOver.autoIncrement()));
            return queries;
        }
        List<Integer> shieldedIds = CutOverSplit.listShieldedColumns(new TableChange(source, target)).stream()
                .map(Column::id)
                .toList();
        TableDefinition shieldedSource = shieldColumns(source, shieldedIds);
        // A new CHECK can compare a shielded column with a converted one, so it comes last.
        TableDefinition shieldedTarget = shieldColumns(target, shieldedIds)
                .withChecks(source.withName(target.database(), target.name()).checks().stream()
                        .filter(target.checks()::contains)
                        .toList());
        queries.add(createAdditionalQuery(source, shieldedSource));
        queries.add(new AlterQuery(shieldedSource, shieldedTarget, cutOver.zone(), true)
                .createQuery(cutOver.autoIncrement()));
        queries.add(createAdditionalQuery(shieldedTarget, target));
        return queries;
    }

    private static Query createAdditionalQuery(TableDefinition source, TableDefinition target) {
        return new AlterQuery(source, target, ZoneOffset.UTC, true).createQuery(0);
    }

    private static TableDefinition shieldColumns(TableDefinition table, List<Integer> columnIds) {
        return table.withColumns(table.columns().stream()
                .map(column -> columnIds.contains(column.id()) ? shieldColumn(column) : column)
                .toList());
    }

    private static Column shieldColumn(Column column) {
        Column shielded = column.withType(ColumnType.of(
                        TypeKind.DATETIME, column.type().length(), column.type().scale()))
                .withInitialValue(null);
        return column.defaultValue() instanceof ColumnDefault.Constant(Instant instant)
                ? shielded.withDefault(new ColumnDefault.Constant(LocalDateTime.ofInstant(instant, ZoneOffset.UTC)))
                : shielded;
    }
}
