package io.quorate.transaction;

import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the table and column names of a transaction stand for. Statements resolve names in the current catalog, so after
 * DDL a name could select other data of the same snapshot than it did before.
 */
final class SnapshotNames {
    private final Catalog snapshotCatalog;

    /** By database and table name. */
    private final Map<List<String>, ColumnNames> bindings = new HashMap<>();

    SnapshotNames(Catalog snapshotCatalog) {
        this.snapshotCatalog = snapshotCatalog;
    }

    /** Returns false if a name in {@code table} had another meaning in the snapshot or in an earlier call. */
    boolean bindNames(TableDefinition table) {
        ColumnNames binding = bindings.computeIfAbsent(List.of(table.database(), table.name()), _ -> {
            TableDefinition original = snapshotCatalog.findTable(table.database(), table.name());
            return new ColumnNames(original == null ? table : original);
        });
        return binding.bindNames(table);
    }
}
