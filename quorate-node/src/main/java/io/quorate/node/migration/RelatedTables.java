package io.quorate.node.migration;

import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.schema.TableDefinition;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogEditor;
import java.util.List;
import java.util.Objects;

/**
 * The other tables that a cut-over holds because of foreign keys.
 *
 * @param parentIds the parents of the validated keys. Their open transactions have not checked those keys, and so must end.
 * @param dependentIds the children whose definitions the cut-over changes
 */
record RelatedTables(List<Long> parentIds, List<Long> dependentIds) {
    static final RelatedTables NONE = new RelatedTables(List.of(), List.of());

    static RelatedTables findTables(
            Catalog catalog, GroupVersion groupVersion, MigrationSpec spec, MigrationPlan plan) {
        long tableId = plan.source().id();
        List<Long> parentIds = spec.listValidatedKeys(plan).stream()
                .map(key ->
                        catalog.findTable(key.parent().database(), key.parent().table()))
                .filter(Objects::nonNull)
                .map(TableDefinition::id)
                .filter(id -> id != tableId)
                .distinct()
                .toList();
        return new RelatedTables(
                parentIds,
                listDependentIds(catalog, groupVersion, plan).stream()
                        .filter(id -> !parentIds.contains(id))
                        .toList());
    }

    /** Returns the children whose definitions the cut-over changes, also those that are parents. */
    static List<Long> listDependentIds(Catalog catalog, GroupVersion groupVersion, MigrationPlan plan) {
        return CatalogEditor.predictDependentIds(catalog, groupVersion.widensLabelKeys(), plan.target());
    }
}
