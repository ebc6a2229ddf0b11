package io.quorate.node.migration;

import io.quorate.migration.MigrationSpec;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether a statement may attach to a migration. The same text can mean another change in another session. */
final class StatementEquivalence {
    private static final List<Function<TableDefinition, List<?>>> LAYOUT_COMPONENTS = List.of(
            TableDefinition::columns,
            StatementEquivalence::listIndexesWithoutKeyspaces,
            TableDefinition::checks,
            table -> List.of(table.collation(), table.comment()));

    private StatementEquivalence() {}

    /** {@code source} is the layout that {@code existing} changes, or null while an earlier migration may change that. */
    static boolean haveSameEffect(MigrationSpec existing, MigrationSpec requested, @Nullable TableDefinition source) {
        if (!existing.hasSameChange(requested)) {
            return false;
        }
        AlterTable alter = parseStatement(existing);
        if (!alter.resolveTargetName().equals(parseStatement(requested).resolveTargetName())) {
            return false;
        }
        if (existing.zone().normalized().equals(requested.zone().normalized())) {
            return true;
        }
        if (source == null) {
            return false;
        }
        TableDefinition table = RowNumberColumn.removeFrom(source);
        Instant now = Instant.now();
        try {
            TableDefinition target =
                    alter.planChange(table, now, existing.zone()).target();
            return target.equals(alter.planChange(table, now, requested.zone()).target())
                    && !new TableChange(table, target).dependsOnTimeZone();
        } catch (SqlException _) {
            // The statement gets its own error when it is planned.
            return false;
        }
    }

    /**
     * Returns whether the migrations after {@code queue.get(index)} undo any of its change, so that a repetition of its
     * statement must follow them. {@code source} is the layout before the first migration of {@code queue}.
     */
    static boolean isUndoneLater(TableDefinition source, List<MigrationSpec> queue, int index) {
        if (index == queue.size() - 1) {
            return false;
        }
        if (setsCounter(queue.get(index))
                && queue.stream().skip(index + 1L).anyMatch(StatementEquivalence::setsCounter)) {
            return true;
        }
        List<MigrationSpec> repetition = List.of(queue.get(index));
        TableDefinition before = predictLayout(RowNumberColumn.removeFrom(source), queue.subList(0, index));
        TableDefinition after = predictLayout(before, repetition);
        TableDefinition last = predictLayout(after, queue.subList(index + 1, queue.size()));
        TableDefinition repeatedAfter = predictLayout(after, repetition);
        TableDefinition repeatedLast = predictLayout(last, repetition);
        if (repeatedAfter.equals(after)) {
            return !repeatedLast.equals(last);
        }
        // Each repetition changes some component of the layout, as one that adds an index without a name does.
        return LAYOUT_COMPONENTS.stream().anyMatch(component -> {
            List<?> afterElements = component.apply(after);
            List<?> lastElements = component.apply(last);
            if (component.apply(repeatedAfter).equals(afterElements)) {
                return !component.apply(repeatedLast).equals(lastElements);
            }
            boolean losesElement = afterElements.stream()
                    .anyMatch(element -> !component.apply(before).contains(element) && !lastElements.contains(element));
            return losesElement
                    || (component.apply(repeatedAfter).containsAll(afterElements)
                            && !component.apply(repeatedLast).containsAll(lastElements));
        });
    }

    /** The AUTO_INCREMENT counter is no part of a layout. */
    private static boolean setsCounter(MigrationSpec change) {
        try {
            return parseStatement(change).clauses().getAutoIncrement() != 0;
        } catch (SqlException _) {
            // A revert has no statement to parse.
            return false;
        }
    }

    /** Skips the changes that cannot be planned, because their migrations roll back. */
    private static TableDefinition predictLayout(TableDefinition source, List<MigrationSpec> changes) {
        TableDefinition layout = source;
        for (MigrationSpec change : changes) {
            try {
                layout = parseStatement(change)
                        .planChange(layout, Instant.EPOCH, change.zone())
                        .target();
            } catch (SqlException _) {
                // A revert has no statement to parse either.
            }
        }
        return layout;
    }

    private static List<IndexDefinition> listIndexesWithoutKeyspaces(TableDefinition table) {
        return table.indexes().stream()
                .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                .toList();
    }

    private static AlterTable parseStatement(MigrationSpec spec) {
        return DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase());
    }
}
