package io.quorate.importer.source;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the tables in which InnoDB's cascades depend on state that the source does not show: the order of the indexes in its
 * memory, hidden row ids, or where a search ends among padded values. The completion compares them. Not thread-safe.
 */
public final class UncertainCascades {
    /** The cascades that one logged change starts, and those of them whose values can have padding. */
    private record Trigger(List<Cascade> cascades, List<Cascade> paddedCascades, boolean isUpdate) {}

    private final CascadeGraph graph;
    private final Map<Trigger, Set<String>> tableNamesByTrigger = new HashMap<>();

    public UncertainCascades(CascadeGraph graph) {
        this.graph = graph;
    }

    /** Returns the names of the tables whose derived rows can differ from the source's after {@code change}. */
    public Set<String> listTableNames(SourceTransaction.Change change) {
        List<Cascade> cascades = graph.listCascadesFrom(change.table()).stream()
                .filter(cascade -> cascade.isTriggeredBy(change))
                .toList();
        if (cascades.isEmpty()) {
            return Set.of();
        }
        List<Cascade> paddedCascades = cascades.stream()
                .filter(cascade -> cascade.mayHavePadding(change))
                .toList();
        return tableNamesByTrigger.computeIfAbsent(
                new Trigger(cascades, paddedCascades, change.after() != null), this::computeTableNames);
    }

    private Set<String> computeTableNames(Trigger trigger) {
        Set<Cascade> indirect = graph.listSuccessors(trigger.cascades);
        Set<Cascade> all =
                Stream.concat(trigger.cascades.stream(), indirect.stream()).collect(Collectors.toSet());
        List<Cascade> uncertain = Stream.concat(
                        Stream.concat(trigger.paddedCascades.stream(), indirect.stream())
                                .filter(cascade -> cascade.dependsOnPadding(trigger.isUpdate)),
                        hasUnknownOrder(all) ? graph.listConflicting(all).stream() : Stream.empty())
                .toList();
        return Stream.concat(uncertain.stream(), graph.listSuccessors(uncertain).stream())
                .map(cascade -> cascade.getChild().getName())
                .collect(Collectors.toSet());
    }

    private static boolean hasUnknownOrder(Set<Cascade> cascades) {
        return cascades.stream()
                .anyMatch(first -> cascades.stream()
                        .anyMatch(second -> first.hasUnknownOrderWith(second)
                                || (first.hasUnknownRowOrder() && first.canTrigger(second))));
    }
}
