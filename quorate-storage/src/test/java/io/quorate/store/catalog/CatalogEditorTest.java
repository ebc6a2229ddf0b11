package io.quorate.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.TableDefinition;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogEditorTest {
    /** Allocation measures the work independently of the machine's load. */
    @Test
    void renamesTablesWithLinearAllocation() {
        assertThat(measureRenameAllocation(1000)).isLessThan(20 * measureRenameAllocation(100));
    }

    @Test
    void releasesTheNamesOfRemovedTables() {
        Catalog catalog = createCatalog(2);
        CatalogEditor editor = CatalogEditor.createTrial(catalog, GroupVersion.LATEST.widensLabelKeys());
        editor.applyChange(
                new CatalogChange.RenameTable(catalog.getTable("shop", "t0").id(), "shop", "u0"));
        editor.applyChange(new CatalogChange.CreateTable(createTable(0), 0));
        editor.applyChange(new CatalogChange.DropDatabase("shop"));
        editor.applyChange(new CatalogChange.CreateDatabase(catalog.getDatabase("shop")));
        editor.applyChange(new CatalogChange.CreateTable(createTable(1), 0));

        assertThatThrownBy(() -> editor.applyChange(new CatalogChange.CreateTable(createTable(1), 0)))
                .hasMessageContaining("already exists");
    }

    private static long measureRenameAllocation(int tableCount) {
        Catalog catalog = createCatalog(tableCount);
        CatalogEditor editor = CatalogEditor.createTrial(catalog, GroupVersion.LATEST.widensLabelKeys());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (TableDefinition table : catalog.listTables()) {
            editor.applyChange(new CatalogChange.RenameTable(table.id(), "shop", "old_" + table.name()));
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(editor.buildCatalog().listTables())
                .allMatch(
                        table -> table.foreignKeys().getFirst().parent().table().startsWith("old_"));
        return allocatedBytes;
    }

    private static Catalog createCatalog(int tableCount) {
        CatalogEditor editor = new CatalogEditor(
                new Catalog(1, Map.of("shop", new DatabaseDefinition("shop", Collation.DEFAULT)), Map.of()),
                0,
                GroupVersion.LATEST.widensLabelKeys());
        for (int index = 0; index < tableCount; index++) {
            editor.applyChange(new CatalogChange.CreateTable(createTable(index), 0));
        }
        return editor.buildCatalog();
    }

    /** The foreign keys of the tables form a binary tree. */
    private static TableDefinition createTable(int index) {
        ForeignKey key = new ForeignKey(
                "key" + index,
                StoreFixture.ITEMS.primaryKey().columnIds(),
                new ForeignKey.Parent("shop", "t" + index / 2, List.of("id")),
                ForeignKey.Action.RESTRICT,
                ForeignKey.Action.RESTRICT,
                "NONE",
                false);
        return StoreFixture.ITEMS.withName("shop", "t" + index).withForeignKeys(List.of(key));
    }
}
