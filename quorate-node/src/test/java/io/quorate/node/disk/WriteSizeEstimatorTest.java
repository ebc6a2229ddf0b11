package io.quorate.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.RowSizeMeter;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteSizeEstimatorTest {
    private static final CheckConstraint CHECK =
            new CheckConstraint("c", new StoredExpression("(`category` = 1)", List.of(2)), true);

    /** Only an evaluation could tell the two rows apart. */
    @Test
    void chargesABuildWithoutEvaluatingItsCheckConstraint(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            Migration migration = createRunningMigration(fixture.getTable());
            WriteSizeEstimator withBuild =
                    new WriteSizeEstimator(fixture.getStore()::getCatalog, _ -> Optional.of(migration));
            WriteSizeEstimator withoutBuild =
                    new WriteSizeEstimator(fixture.getStore()::getCatalog, _ -> Optional.empty());
            byte[] validInsert = encodeInsert(fixture, 1);
            byte[] violatingInsert = encodeInsert(fixture, 2);

            assertThat(withBuild.estimateTableBytes(violatingInsert))
                    .isEqualTo(withBuild.estimateTableBytes(validInsert))
                    .isGreaterThan(withoutBuild.estimateTableBytes(violatingInsert));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD h CHAR(128) AS (SHA2(CONCAT(id, '-'), 512)) STORED, ADD KEY (h)                       | 1.1
            ADD h LONGTEXT AS (REPEAT(label, 400)) STORED, ADD KEY (h(700))                           | 2
            ADD j JSON AS (CONCAT('"', REPEAT(label, 400), '"')) STORED                               | 2
            ADD a DECIMAL(30,5) AS (id), ADD b DOUBLE AS (id), ADD c ENUM('label') AS (label), ADD KEY (a, b, c) | 4
            ADD s VARCHAR(99) DEFAULT 'a default that is much longer than the row', ADD KEY (s), ADD CHECK (id > 0) | 1
            ADD g TEXT AS (LEFT(label, 5)) STORED, ADD h TEXT AS (UPPER(TRIM(g))) STORED              | 1.1
            ADD g VARCHAR(700) AS (SUBSTRING(label, 1)) STORED, ADD KEY (g)                           | 1.1
            ADD g TEXT AS (CONCAT(id, '-', label, SHA2(label, 512))) STORED                           | 1.2
            ADD g LONGTEXT AS (REPEAT(label, 40000)) STORED                                           | 1.1
            ADD g TEXT AS (HEX(label)) STORED                                                         | 1.1
            ADD g TEXT AS (TO_BASE64(REPEAT(label, 4000))) STORED                                     | 1.1
            ADD g TEXT AS (CONCAT_WS(REPEAT(label, 900), label, label, label)) STORED                 | 1.1
            """)
    void chargesABuildForTheValuesThatItAdds(String clauses, double maxRatio, @TempDir Path directory) {
        assertThat(computeChargeRatio(clauses, directory)).isBetween(1.0, maxRatio);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD g TEXT AS (REPLACE(label, 'l', 'x')) STORED",
                "ADD g LONGTEXT AS (REPEAT(label, id * 40000)) STORED"
            })
    void chargesABuildForAnExpressionWithoutALengthRule(String clauses, @TempDir Path directory) {
        double ratio = computeChargeRatio(clauses, directory);

        ExpectedFailure.assertStillFails(
                "bug-generated-column-charge-is-inexact",
                () -> assertThat(ratio).isBetween(1.0, 4.0));
    }

    /** Returns the charge for one insertion during the build of {@code clauses}, divided by its real size. */
    private static double computeChargeRatio(String clauses, Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            TableDefinition source = fixture.getTable();
            TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE items " + clauses, "shop")
                    .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                    .target()
                    .assignKeyspaceIds(new AtomicLong(100)::getAndIncrement);
            byte[] row = fixture.encodeRow(1, 1, "label");
            ByteWriter converted = new ByteWriter();
            new RowConverter(source, target, ZoneOffset.UTC, ConversionVersion.LATEST)
                    .convertRow(row, 0, row.length, converted);
            long expectedBytes = new RowSizeMeter(source, source.indexes()).measureChange(null, row)
                    + new RowSizeMeter(target, target.indexes()).measureChange(null, converted.toByteArray());
            WriteSizeEstimator estimator = new WriteSizeEstimator(
                    fixture.getStore()::getCatalog, _ -> Optional.of(createRunningMigration(source, target)));

            return (double) estimator.estimateTableBytes(encodeInsert(fixture, 1)) / expectedBytes;
        }
    }

    private static byte[] encodeInsert(StoreFixture fixture, long category) {
        WriteEntryBuilder builder = fixture.startWrite(0);
        builder.addRowChange(null, fixture.encodeRow(1, category, "label"));
        return builder.build(null);
    }

    private static Migration createRunningMigration(TableDefinition source) {
        AtomicLong keyspaceIds = new AtomicLong(100);
        TableDefinition target = source.withChecks(List.of(CHECK))
                .withIndexes(source.indexes().stream()
                        .map(index -> index.withKeyspaceId(keyspaceIds.incrementAndGet()))
                        .toList());
        return createRunningMigration(source, target);
    }

    private static Migration createRunningMigration(TableDefinition source, TableDefinition target) {
        MigrationSpec spec = new MigrationSpec(
                "m1",
                source.id(),
                "shop",
                "items",
                "ALTER TABLE items ADD CONSTRAINT c CHECK (category = 1)",
                "shop",
                ZoneOffset.UTC,
                null,
                false);
        Stage stage = new Stage.Running(1, new MigrationPlan(1, source, target, 0));
        return new Migration(spec, 1, 1, Instant.EPOCH, Controls.DEFAULT, stage, false, List.of());
    }
}
