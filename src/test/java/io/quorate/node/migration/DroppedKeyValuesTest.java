package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Migrations;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.Collation;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.testing.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drops the primary key column {@code code} of a table, which then has a hidden key. */
class DroppedKeyValuesTest {
    @TempDir
    Path directory;

    @Test
    void storesNoValueOfADroppedKeyColumn() {
        assertThat(convertRow(planDrop(GroupVersion.V3, "n INT"))).doesNotContain("secret");
    }

    @Test
    void storesNoValueOfADroppedKeyColumnBesideAnAutoIncrementColumn() {
        String row = convertRow(planDrop(GroupVersion.V3, "n INT AUTO_INCREMENT, KEY (n)"));

        assertThat(row).doesNotContain("secret");
    }

    @Test
    void plansNoNumberingThatAnEarlierReleaseCannotConvert() {
        assertThat(planDrop(GroupVersion.V2, "n INT").usesRowNumbers()).isFalse();
    }

    @Test
    void removesAnEarlierKeyAtTheRewriteAfterItsColumnIsDropped() {
        List<MigrationPlan> plans = planChanges(
                GroupVersion.V3, "n INT, KEY (n)", "DROP PRIMARY KEY", "FORCE", "DROP code", "FORCE", "FORCE");
        byte[] row = new RowCodec(plans.getFirst().source()).encodeRow(new Object[] {Text.of("secret"), 1L});

        for (MigrationPlan plan : plans) {
            TableDefinition source =
                    plan.usesRowNumbers() ? RowNumberColumn.addWithPlaceholder(plan.source()) : plan.source();
            ByteWriter converted = new ByteWriter();
            new RowConverter(source, plan.target(), ZoneOffset.UTC).convertRow(row, 0, row.length, converted);
            row = converted.toByteArray();
        }

        assertThat(new String(row, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
        assertThat(plans).extracting(MigrationPlan::usesRowNumbers).containsExactly(false, false, false, true, false);
        assertThat(plans.get(2).getMethod()).isEqualTo(MigrationPlan.Method.METADATA);
    }

    @Test
    void storesNoValueOfAKeyColumnThatIsDroppedWhileAnAutoIncrementColumnIsAdded() {
        List<MigrationPlan> plans =
                planChanges(GroupVersion.V3, "n INT", "DROP code, ADD id INT AUTO_INCREMENT, ADD KEY (id)", "FORCE");
        String row = convertRow(plans.getFirst());

        assertThat(plans.getLast().usesRowNumbers()).isTrue();
        ExpectedFailure.assertStillFails(
                "bug-dropped-key-values-stay-on-disk", () -> assertThat(row).doesNotContain("secret"));
    }

    private MigrationPlan planDrop(GroupVersion version, String otherElements) {
        return planChanges(version, otherElements, "DROP code").getFirst();
    }

    /** Plans each of {@code changes} on a new table with the previous plan's target layout. */
    private List<MigrationPlan> planChanges(GroupVersion version, String otherElements, String... changes) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.applyPayload(version.encodeEntry());
            CreateTable create = (CreateTable) DdlParser.parseStatement(
                    "CREATE TABLE t (code VARCHAR(20) COLLATE utf8mb4_0900_bin PRIMARY KEY, " + otherElements + ")",
                    "shop");
            TableDefinition layout = create.buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
            MigrationPlanner planner =
                    new MigrationPlanner(fixture.getStore(), () -> new Migrations(List.of()), null, null);
            List<MigrationPlan> plans = new ArrayList<>();
            for (String change : changes) {
                String name = "t" + plans.size();
                List<IndexDefinition> indexes = layout.indexes().stream()
                        .map(index -> index.withKeyspaceId(IndexDefinition.UNASSIGNED))
                        .toList();
                fixture.changeCatalog(new CatalogChange.CreateTable(
                        layout.withName("shop", name).withIndexes(indexes), 0));
                plans.add(planner.planChange(
                        planner.createSpec("m1", "shop", "ALTER TABLE " + name + " " + change, false), Instant.EPOCH));
                layout = plans.getLast().target();
            }
            return plans;
        }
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
        new RowConverter(plan.source(), plan.target(), ZoneOffset.UTC).convertRow(row, 0, row.length, converted);
        return new String(converted.toByteArray(), StandardCharsets.ISO_8859_1);
    }
}
