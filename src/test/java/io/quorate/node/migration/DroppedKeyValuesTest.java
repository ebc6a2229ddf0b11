package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Migrations;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.Collation;
import io.quorate.schema.RowNumberColumn;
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

        ExpectedFailure.assertStillFails(
                "bug-dropped-key-values-stay-on-disk", () -> assertThat(row).doesNotContain("secret"));
    }

    @Test
    void plansNoNumberingThatAnEarlierReleaseCannotConvert() {
        assertThat(planDrop(GroupVersion.V2, "n INT").usesRowNumbers()).isFalse();
    }

    private MigrationPlan planDrop(GroupVersion version, String otherElements) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.applyPayload(version.encodeEntry());
            CreateTable create = (CreateTable) DdlParser.parseStatement(
                    "CREATE TABLE t (code VARCHAR(20) COLLATE utf8mb4_0900_bin PRIMARY KEY, " + otherElements + ")",
                    "shop");
            fixture.changeCatalog(
                    new CatalogChange.CreateTable(create.buildDefinition(Collation.DEFAULT, ZoneOffset.UTC), 0));
            MigrationPlanner planner =
                    new MigrationPlanner(fixture.getStore(), () -> new Migrations(List.of()), null, null);
            return planner.planChange(
                    planner.createSpec("m1", "shop", "ALTER TABLE t DROP code", false), Instant.EPOCH);
        }
    }

    private static String convertRow(MigrationPlan plan) {
        byte[] row = new RowCodec(plan.source())
                .encodeRow(
                        RowNumberColumn.findIn(plan.source()).isPresent()
                                ? new Object[] {Text.of("secret"), 1L, 7L}
                                : new Object[] {Text.of("secret"), 1L});
        ByteWriter converted = new ByteWriter();
        new RowConverter(plan.source(), plan.target(), ZoneOffset.UTC).convertRow(row, 0, row.length, converted);
        return new String(converted.toByteArray(), StandardCharsets.ISO_8859_1);
    }
}
