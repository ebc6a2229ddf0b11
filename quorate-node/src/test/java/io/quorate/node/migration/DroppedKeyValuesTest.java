package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Migrations;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.ApplyResult;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drops the primary key column {@code code} of a table, which then has a hidden key. */
class DroppedKeyValuesTest {
    @TempDir
    Path directory;

    @Test
    void storesNoValueOfADroppedKeyColumn() {
        assertThat(convertRow(planDrop("n INT"))).doesNotContain("secret");
    }

    @Test
    void storesNoValueOfADroppedKeyColumnBesideAnAutoIncrementColumn() {
        String row = convertRow(planDrop("n INT AUTO_INCREMENT, KEY (n)"));

        assertThat(row).doesNotContain("secret");
    }

    @Test
    void removesAnEarlierKeyAtTheRewriteAfterItsColumnIsDropped() {
        List<MigrationPlan> plans =
                planChanges("n INT, KEY (n)", "DROP PRIMARY KEY", "FORCE", "DROP code", "FORCE", "FORCE");
        byte[] row = new RowCodec(plans.getFirst().source()).encodeRow(new Object[] {Text.of("secret"), 1L});

        for (MigrationPlan plan : plans) {
            row = convertRow(plan, row);
        }

        assertThat(new String(row, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
        assertThat(plans).extracting(MigrationPlan::usesRowNumbers).containsExactly(false, false, false, true, false);
        assertThat(plans.get(2).getMethod()).isEqualTo(MigrationPlan.Method.METADATA);
    }

    @Test
    void storesNoValueOfAKeyColumnThatIsDroppedWhileAnAutoIncrementColumnIsAdded() {
        List<MigrationPlan> plans = planChanges("n INT", "DROP code, ADD id INT AUTO_INCREMENT, ADD KEY (id)", "FORCE");
        String row = convertRow(plans.getFirst());

        assertThat(row).doesNotContain("secret");
        assertThat(plans.getLast().usesRowNumbers()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, FORCE", "true, 'ADD id INT AUTO_INCREMENT, ADD KEY (id)'", "false, FORCE"})
    void removesAKeyThatWasDroppedBeforeVersion3Once(boolean hasFormerKey, String change) {
        MigrationPlan drop = planDropBeforeVersion3();
        byte[] row = hasFormerKey
                ? convertRow(drop).getBytes(StandardCharsets.ISO_8859_1)
                : new RowCodec(drop.target()).encodeRow(new Object[] {1L, RowIdColumn.encodeNumber(1)});
        assertThat(new String(row, StandardCharsets.ISO_8859_1).contains("secret"))
                .isEqualTo(hasFormerKey);

        try (StoreFixture fixture = new StoreFixture(directory.resolve("upgraded"))) {
            fixture.applyPayload(GroupVersion.V3.encodeEntry());
            MigrationPlan plan = planChange(fixture, drop.target(), change, row);
            byte[] converted = convertRow(plan, row);

            assertThat(new String(converted, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
            assertThat(plan.usesRowNumbers()).isEqualTo(hasFormerKey);
            assertThat(planChange(fixture, plan.target(), "FORCE", converted).usesRowNumbers())
                    .isFalse();
        }
    }

    private MigrationPlan planDrop(String otherElements) {
        return planChanges(otherElements, "DROP code").getFirst();
    }

    /** Such a plan neither numbers the rows nor records the former key. */
    private static MigrationPlan planDropBeforeVersion3() {
        TableDefinition source = createLayout("n INT").assignKeyspaceIds(() -> 1);
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t DROP code", "shop")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        return new MigrationPlan(1, source, target, 0);
    }

    private static TableDefinition createLayout(String otherElements) {
        CreateTable create = (CreateTable) DdlParser.parseStatement(
                "CREATE TABLE t (code VARCHAR(20) COLLATE utf8mb4_0900_bin PRIMARY KEY, " + otherElements + ")",
                "shop");
        return create.buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
    }

    /** Plans each of {@code changes} on a new table with the previous plan's target layout. */
    private List<MigrationPlan> planChanges(String otherElements, String... changes) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.applyPayload(GroupVersion.V3.encodeEntry());
            TableDefinition layout = createLayout(otherElements);
            List<MigrationPlan> plans = new ArrayList<>();
            for (String change : changes) {
                plans.add(planChange(fixture, layout, change));
                layout = plans.getLast().target();
            }
            return plans;
        }
    }

    /** Plans {@code change} on a new table with {@code layout} and {@code rows}. */
    private static MigrationPlan planChange(
            StoreFixture fixture, TableDefinition layout, String change, byte[]... rows) {
        Store store = fixture.getStore();
        String name = "t" + store.getAppliedIndex();
        List<IndexDefinition> indexes = layout.indexes().stream()
                .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                .toList();
        fixture.changeCatalog(
                new CatalogChange.CreateTable(layout.withName("shop", name).withIndexes(indexes), 0));
        long tableId = store.getCatalog().getTable("shop", name).id();
        for (byte[] row : rows) {
            WriteEntryBuilder entry = new WriteEntryBuilder();
            entry.startTable(tableId, store.getCatalog().getLayoutVersion(tableId), 0);
            entry.addRowChange(null, row);
            assertThat(fixture.applyPayload(entry.build(null))).isEqualTo(ApplyResult.APPLIED);
        }
        MigrationPlanner planner = new MigrationPlanner(store, () -> new Migrations(List.of()), null, null);
        return planner.planChange(
                planner.createSpec("m1", "shop", "ALTER TABLE " + name + " " + change, false), Instant.EPOCH);
    }

    private static byte[] convertRow(MigrationPlan plan, byte[] row) {
        TableDefinition source =
                plan.usesRowNumbers() ? RowNumberColumn.addWithPlaceholder(plan.source()) : plan.source();
        ByteWriter converted = new ByteWriter();
        new RowConverter(source, plan.target(), ZoneOffset.UTC, ConversionVersion.LATEST)
                .convertRow(row, 0, row.length, converted);
        return converted.toByteArray();
    }

    private static String convertRow(MigrationPlan plan) {
        byte[] row = new RowCodec(plan.source())
                .encodeRow(
                        RowNumberColumn.findIn(plan.source()).isPresent()
                                ? new Object[] {
                                    Text.of("secret"),
                                    1L,
                                    RowNumberColumn.addWithPlaceholder(plan.source())
                                            .columns()
                                            .getLast()
                                            .initialValue()
                                }
                                : new Object[] {Text.of("secret"), 1L});
        ByteWriter converted = new ByteWriter();
        new RowConverter(plan.source(), plan.target(), ZoneOffset.UTC, ConversionVersion.LATEST)
                .convertRow(row, 0, row.length, converted);
        return new String(converted.toByteArray(), StandardCharsets.ISO_8859_1);
    }
}
