package io.quorate.node.changes;

import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogTransition;
import java.util.List;

/**
 * A change of the catalog, with the definitions that its {@code transition} names, in the same order.
 *
 * @param steps the changes in the order of their statement; empty for a cut-over
 */
public record SchemaChange(
        CatalogTransition transition,
        List<TableDefinition> removedTables,
        List<TableDefinition> addedTables,
        List<CatalogChange> steps)
        implements Change.Effect {}
