package io.quorate.importer.source;

import io.quorate.base.SqlException;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cascades among the tables of an import (journal/foreign-keys.md). A table is a <em>relay</em> of its child if one cascade
 * can continue through it to that child. The import finds such child rows only while it has every row of the relay. Thread-safe.
 */
public final class CascadeGraph {
    private final List<SourceTable> tables;
    private final Map<SourceTable, List<Cascade>> cascadesByParent;
    private final Map<SourceTable, List<Cascade>> cascadesByChild;
    private final Map<SourceTable, Set<SourceTable>> relaysByChild = new HashMap<>();
    private final Map<Cascade, Boolean> rowOrderDependencies = new ConcurrentHashMap<>();

    /** Each parent of a cascade must be among {@code tables}. */
    public CascadeGraph(List<SourceTable> tables) {
        this.tables = tables;
        List<Cascade> cascades = tables.stream()
                .flatMap(child -> child.getDefinition().foreignKeys().stream()
                        .filter(ForeignKey::changesChildRows)
                        .map(key -> new Cascade(key, findParent(key, tables).orElseThrow(), child)))
                .sorted(Cascade.EXECUTION_ORDER)
                .toList();
        cascadesByParent = cascades.stream().collect(Collectors.groupingBy(Cascade::getParent));
        cascadesByChild = cascades.stream().collect(Collectors.groupingBy(Cascade::getChild));
        for (Cascade cascade : cascades) {
            if (listCascadesTo(cascade.getParent()).stream().anyMatch(previous -> previous.canTrigger(cascade))) {
                relaysByChild
                        .computeIfAbsent(cascade.getChild(), _ -> new LinkedHashSet<>())
                        .add(cascade.getParent());
            }
        }
    }

    /** Describes each foreign key of the new {@code tables} that an import with {@code importedTables} cannot take. */
    static List<String> listProblems(List<SourceTable> tables, List<SourceTable> importedTables) {
        List<SourceTable> all =
                Stream.concat(importedTables.stream(), tables.stream()).toList();
        return tables.stream()
                .flatMap(table -> table.getDefinition().foreignKeys().stream()
                        .flatMap(key -> findProblem(table.getDefinition(), key, all, !importedTables.isEmpty())
                                .map(problem ->
                                        "table %s: foreign key %s %s".formatted(table.getName(), key.name(), problem))
                                .stream()))
                .toList();
    }

    private static Optional<String> findProblem(
            TableDefinition child, ForeignKey key, List<SourceTable> tables, boolean isAddition) {
        Optional<SourceTable> parent = findParent(key, tables);
        if (parent.isEmpty()) {
            return Optional.of("references %s.%s, which is not imported"
                    .formatted(key.parent().database(), key.parent().table()));
        }
        try {
            ForeignKeyLink.resolveKey(child, key, parent.get().getDefinition());
        } catch (SqlException e) {
            return Optional.of("is not supported: " + e.getMessage());
        }
        if (isAddition && key.changesChildRows()) {
            return Optional.of(
                    "has CASCADE or SET NULL, and so cannot join a running import; cancel the import and start it again");
        }
        boolean changesVirtualColumn = key.assignsChildColumns()
                && child.columns().stream()
                        .flatMap(column -> column.findExpression().stream())
                        .anyMatch(expression -> !Collections.disjoint(expression.columnIds(), key.columnIds()));
        return changesVirtualColumn
                ? Optional.of("assigns a column from which a VIRTUAL column is computed")
                : Optional.empty();
    }

    private static Optional<SourceTable> findParent(ForeignKey key, List<SourceTable> tables) {
        return tables.stream()
                .filter(table -> key.referencesTable(table.getDefinition()))
                .findFirst();
    }

    /** Returns them in the order in which InnoDB runs them. */
    public List<Cascade> listCascadesFrom(SourceTable parent) {
        return cascadesByParent.getOrDefault(parent, List.of());
    }

    public List<Cascade> listCascadesTo(SourceTable child) {
        return cascadesByChild.getOrDefault(child, List.of());
    }

    /** Returns the cascades that {@code cascades} can trigger, directly or not. */
    Set<Cascade> listSuccessors(Collection<Cascade> cascades) {
        Set<Cascade> successors = new HashSet<>();
        Deque<Cascade> pending = new ArrayDeque<>(cascades);
        while (!pending.isEmpty()) {
            Cascade previous = pending.removeFirst();
            listCascadesFrom(previous.getChild()).stream()
                    .filter(next -> previous.canTrigger(next) && successors.add(next))
                    .forEach(pending::add);
        }
        return successors;
    }

    /** Returns those of {@code cascades} whose effect on a row can depend on whether another of them has changed it first. */
    List<Cascade> listConflicting(Set<Cascade> cascades) {
        return cascades.stream()
                .filter(cascade -> listCascadesTo(cascade.getChild()).stream()
                        .filter(other -> !other.equals(cascade) && cascades.contains(other))
                        .anyMatch(other -> interferesWith(cascade, other) || interferesWith(other, cascade)))
                .toList();
    }

    private boolean interferesWith(Cascade cascade, Cascade other) {
        return cascade.assignsColumnOf(other)
                || listCascadesFrom(cascade.getChild()).stream()
                        .anyMatch(next -> !next.equals(cascade) && cascade.assignsColumnOf(next));
    }

    /** Returns whether the result can depend on the order in which {@code cascade} visits its child rows. */
    public boolean dependsOnRowOrder(Cascade cascade) {
        return rowOrderDependencies.computeIfAbsent(cascade, _ -> {
            Set<Cascade> cascades = listSuccessors(List.of(cascade));
            cascades.add(cascade);
            return !listConflicting(cascades).isEmpty();
        });
    }

    /** Describes each cascade whose {@link CharPadding} is unknown, because ROW_FORMAT=REDUNDANT pads to the longest value. */
    List<String> listPaddingProblems(Set<String> redundantTableNames) {
        return tables.stream()
                .flatMap(table -> listCascadesTo(table).stream())
                .filter(cascade -> cascade.dependsOnPadding(true))
                .flatMap(cascade -> Stream.of(
                        cascade.getParent().getName(), cascade.getChild().getName()))
                .filter(redundantTableNames::contains)
                .map(name ->
                        "table %s has ROW_FORMAT=REDUNDANT and a cascade between CHAR and VARCHAR, expected ROW_FORMAT=DYNAMIC"
                                .formatted(name))
                .toList();
    }

    public boolean hasRelay(SourceTable child) {
        return relaysByChild.containsKey(child);
    }

    /** Returns the tables so that each follows its relays, as far as they form no cycle. */
    List<SourceTable> sortTables() {
        // A table has more relays, direct or not, than each of those that is not in a cycle with it.
        Map<SourceTable, Integer> relayCounts = tables.stream()
                .collect(Collectors.toMap(
                        table -> table, table -> listAllRelays(table).size()));
        return tables.stream().sorted(Comparator.comparing(relayCounts::get)).toList();
    }

    /**
     * Returns the tables that cascades keep from being copied in chunks, together with all their relays: the tables of a cycle,
     * those whose primary key a cascade can change, and those that have a relay and no key. They are copied from one snapshot.
     */
    public List<SourceTable> listSnapshotGroup() {
        Set<SourceTable> group = new HashSet<>();
        for (SourceTable table : cascadesByChild.keySet()) {
            Set<SourceTable> relays = listAllRelays(table);
            if ((table.isKeyless() && hasRelay(table))
                    || relays.contains(table)
                    || listCascadesTo(table).stream().anyMatch(Cascade::movesChildRows)) {
                group.add(table);
                group.addAll(relays);
            }
        }
        return tables.stream().filter(group::contains).toList();
    }

    private Set<SourceTable> listAllRelays(SourceTable child) {
        Set<SourceTable> relays = new HashSet<>();
        Deque<SourceTable> pending = new ArrayDeque<>(List.of(child));
        while (!pending.isEmpty()) {
            relaysByChild.getOrDefault(pending.removeFirst(), Set.of()).stream()
                    .filter(relays::add)
                    .forEach(pending::add);
        }
        return relays;
    }
}
