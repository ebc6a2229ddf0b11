package io.quorate.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
