package io.quorate.node.changes;

import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogTransition;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A change of the catalog, with the definitions that its {@code transition} names, in the same order.
 *
 * @param steps the changes in the order of their statement; empty for a cut-over
 * @param dependents the tables in which only foreign keys have followed their parents. The two lists omit them.
 */
public record SchemaChange(
        CatalogTransition transition,
        List<TableDefinition> removedTables,
        List<TableDefinition> addedTables,
        List<CatalogChange> steps,
        List<TableChange> dependents)
        implements Change.Effect {

    /** Separates the {@link CatalogTransition#dependents} from the other tables of {@code transition}. */
    static SchemaChange createChange(
            CatalogTransition transition,
            List<TableDefinition> removedTables,
            List<TableDefinition> addedTables,
            List<CatalogChange> steps) {
        Predicate<TableDefinition> isDependent =
                table -> transition.dependents().tableIds().contains(table.id());
        List<TableDefinition> sources =
                removedTables.stream().filter(isDependent).toList();
        List<TableDefinition> targets = addedTables.stream().filter(isDependent).toList();
        return new SchemaChange(
                transition,
                removedTables.stream().filter(isDependent.negate()).toList(),
                addedTables.stream().filter(isDependent.negate()).toList(),
                steps,
                IntStream.range(0, sources.size())
                        .mapToObj(index -> new TableChange(sources.get(index), targets.get(index)))
                        .toList());
    }
}
