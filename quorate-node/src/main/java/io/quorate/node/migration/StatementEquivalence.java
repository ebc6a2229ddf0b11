package io.quorate.node.migration;

import io.quorate.base.SqlException;
import io.quorate.migration.MigrationSpec;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
        MigrationSpec change = queue.get(index);
        long counter = parseCounter(change);
        TableDefinition before = predictLayout(RowNumberColumn.removeFrom(source), queue.subList(0, index));
        TableDefinition layout = predictLayout(before, List.of(change));
        // Every step counts, because a migration that would restore the change can fail.
        for (MigrationSpec later : queue.subList(index + 1, queue.size())) {
            TableDefinition next = predictLayout(layout, List.of(later));
            long laterCounter = parseCounter(later);
            boolean replacesCounter = (laterCounter != 0 && laterCounter != counter)
                    || (layout.findAutoIncrementPosition() >= 0 && next.findAutoIncrementPosition() < 0);
            if ((counter != 0 && replacesCounter) || isUndoneIn(next, change, before)) {
                return true;
            }
            layout = next;
        }
        return false;
    }

    /** Returns whether {@code last} lacks a part of what {@code change} did to {@code before}. */
    private static boolean isUndoneIn(TableDefinition last, MigrationSpec change, TableDefinition before) {
        List<MigrationSpec> repetition = List.of(change);
        TableDefinition after = predictLayout(before, repetition);
        TableDefinition repeatedAfter = predictLayout(after, repetition);
        TableDefinition repeatedLast = predictLayout(last, repetition);
        boolean losesElement = LAYOUT_COMPONENTS.stream().anyMatch(component -> {
            List<?> addedElements = new ArrayList<>(component.apply(after));
            addedElements.removeAll(component.apply(before));
            return !component.apply(last).containsAll(addedElements);
        });
        Set<String> droppedNames = listNames(before);
        droppedNames.removeAll(listNames(after));
        if (losesElement
                || !Collections.disjoint(droppedNames, listNames(last))
                || hasUndoneClause(change, after, last)) {
            return true;
        }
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
            return component.apply(repeatedAfter).containsAll(afterElements)
                    && !component.apply(repeatedLast).containsAll(lastElements);
        });
    }

    /** Tries each clause alone, because another one, such as ADD COLUMN, can make the whole repetition fail. */
    private static boolean hasUndoneClause(MigrationSpec change, TableDefinition after, TableDefinition last) {
        return findStatement(change).stream()
                .flatMap(alter -> alter.splitClauses().stream())
                .anyMatch(clause -> predictLayout(after, clause, change.zone()).equals(after)
                        && !predictLayout(last, clause, change.zone()).equals(last));
    }

    private static Set<String> listNames(TableDefinition table) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        table.columns().forEach(column -> names.add("column " + column.name()));
        table.indexes().forEach(index -> names.add("index " + index.name()));
        table.checks().forEach(check -> names.add("check " + check.name()));
        return names;
    }

    /** Returns the AUTO_INCREMENT option, or 0. The counter is no part of a layout. */
    private static long parseCounter(MigrationSpec change) {
        return findStatement(change)
                .map(alter -> alter.clauses().getAutoIncrement())
                .orElse(0L);
    }

    private static TableDefinition predictLayout(TableDefinition source, List<MigrationSpec> changes) {
        TableDefinition layout = source;
        for (MigrationSpec change : changes) {
            Optional<AlterTable> alter = findStatement(change);
            if (alter.isPresent()) {
                layout = predictLayout(layout, alter.get(), change.zone());
            }
        }
        return layout;
    }

    /** Returns {@code source} for a change that cannot be planned, because its migration rolls back. */
    private static TableDefinition predictLayout(TableDefinition source, AlterTable alter, ZoneId zone) {
        try {
            return alter.planChange(source, Instant.EPOCH, zone).target();
        } catch (SqlException _) {
            return source;
        }
    }

    /** A revert has no statement to parse. */
    private static Optional<AlterTable> findStatement(MigrationSpec change) {
        try {
            return Optional.of(parseStatement(change));
        } catch (SqlException _) {
            return Optional.empty();
        }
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
