package io.quorate.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
    private static final int MAX_COLUMN_COUNT = 1017;

    private final CatalogBudget budget = new CatalogBudget(32 << 20);

    @Test
    void countsEqualColumnsOnceBecauseTablesShareThem() {
        Catalog catalog = createCatalog(100, id -> createTable(id, "column", MAX_COLUMN_COUNT));

        budget.checkCreation(catalog, List.of(), List.of(createTable(100, "column", MAX_COLUMN_COUNT)));

        assertThat(catalog.getTable("shop", "t1").columns())
                .isSameAs(catalog.getTable("shop", "t2").columns());
    }

    @Test
    void refusesGrowthBeyondTheLimitButAllowsAReduction() {
        Catalog catalog = createCatalog(100, id -> createTable(id, "column" + id, 1000));
        TableDefinition source = catalog.getTable("shop", "t0");

        assertThatThrownBy(() -> budget.checkCreation(catalog, List.of(), List.of(createTable(100, "column", 1))))
                .hasMessageContaining("The table definitions of the group need too much memory");
        assertThatThrownBy(() -> budget.checkChange(catalog, List.of(), source, createTable(0, "column0", 1001)))
                .hasMessageContaining("The table definitions of the group need too much memory");
        budget.checkChange(catalog, List.of(), source, createTable(0, "column0", 999));
    }

    @Test
    void refusesAReductionThatEndsTheSharingOfColumnsBeyondTheLimit() {
        IntFunction<TableDefinition> tableFactory = id -> createTable(id, "column" + Math.max(id, 1), 1000);
        Catalog fullCatalog = createCatalog(100, tableFactory);
        TableDefinition source = fullCatalog.getTable("shop", "t0");

        for (TableDefinition target : List.of(createTable(0, "column1", 999), createTable(0, "column0", 1000))) {
            assertThatThrownBy(() -> budget.checkChange(fullCatalog, List.of(), source, target))
                    .hasMessageContaining("The table definitions of the group need too much memory");
            budget.checkChange(createCatalog(10, tableFactory), List.of(), source, target);
        }
    }

    @Test
    void refusesOneLargeDefinition() {
        TableDefinition table = createTable(0, "x".repeat(2000), 1000);

        assertThatThrownBy(() -> budget.checkCreation(createCatalog(0, _ -> table), List.of(), List.of(table)))
                .hasMessageContaining("The definition of table 'shop.t0' needs too much memory");
    }

    private static Catalog createCatalog(int tableCount, IntFunction<TableDefinition> tableFactory) {
        return new Catalog(
                1,
                Map.of("shop", new DatabaseDefinition("shop", Collation.DEFAULT)),
                IntStream.range(0, tableCount)
                        .mapToObj(tableFactory)
                        .collect(Collectors.toMap(
                                TableDefinition::id, table -> new Catalog.VersionedTable(copyTable(table), 1))));
    }

    private static TableDefinition copyTable(TableDefinition table) {
        ByteWriter writer = new ByteWriter();
        DefinitionCodec.writeTable(table, writer);
        return DefinitionCodec.readTable(new ByteReader(writer.toByteArray()));
    }

    private static TableDefinition createTable(int id, String columnPrefix, int columnCount) {
        List<Column> columns = IntStream.range(0, columnCount)
                .mapToObj(columnId -> Column.of(columnId, columnPrefix + "_" + columnId, ColumnType.INT, false))
                .toList();
        IndexDefinition primaryKey = new IndexDefinition(
                        id, "PRIMARY", true, List.of(new IndexPart(0, 0, false)), true, "")
                .withPrimary(true);
        return new TableDefinition(
                id, "shop", "t" + id, columns, List.of(primaryKey), columnCount, Collation.DEFAULT, "");
    }
}
