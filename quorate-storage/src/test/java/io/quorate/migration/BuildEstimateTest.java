package io.quorate.migration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildEstimateTest {
    @Test
    void reportsShortageOnlyIfNoMajorityCanHaveSpace() {
        BuildEstimate estimate = new BuildEstimate(1, 50 << 20, 45 << 20, Duration.ZERO);
        Map<String, Long> availableBytes = new HashMap<>(Map.of("n1", 99L << 20, "n2", -1L, "n3", 100L << 20));
        assertThat(estimate.findDiskShortage(availableBytes, 5)).isEmpty();

        availableBytes.put("n4", 1L << 20);
        assertThat(estimate.findDiskShortage(availableBytes, 5).orElseThrow())
                .contains("about 100 MiB", "n1 has 99 MiB, n2 has 0 MiB, n4 has 1 MiB");
        assertThat(new BuildEstimate(1, 0, 0, Duration.ZERO).findDiskShortage(availableBytes, 5))
                .isEmpty();
    }

    @Test
    void estimatesLessSpaceAndTimeForAnIndexThanForARewrite(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            LongStream.range(0, 2000)
                    .forEach(id -> fixture.changeRow(
                            null, fixture.encodeRow(id, id, UUID.randomUUID() + "-" + UUID.randomUUID())));
            fixture.getStore().flush();
            TableDefinition table = fixture.getTable();
            IndexDefinition newIndex = new IndexDefinition(IndexDefinition.UNASSIGNED, "added", true, List.of(2));

            BuildEstimate rewrite = estimateChange(fixture, new TableChange(table, table).planTarget(true));
            BuildEstimate indexBuild =
                    estimateChange(fixture, table.withIndexes(List.of(table.primaryKey(), newIndex)));

            assertThat(rewrite.rowCount()).isEqualTo(2000);
            assertThat((double) rewrite.builtBytes() / fixture.getStore().estimateTableBytes())
                    .isBetween(0.7, 1.3);
            assertThat(indexBuild.builtBytes()).isBetween(1L, rewrite.builtBytes() / 5);
            assertThat(rewrite.runBytes())
                    .as("the runs of a rewrite that changes no key")
                    .isZero();
            assertThat(indexBuild.runBytes()).isPositive().isLessThan(indexBuild.builtBytes());
            assertThat(indexBuild.workTime()).isPositive().isLessThan(rewrite.workTime());
        }
    }

    @Test
    void countsUncompressedRunsIfThePrimaryKeyIsReplaced(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            LongStream.range(0, 2000).forEach(id -> fixture.changeRow(null, fixture.encodeRow(id, id, "x".repeat(70))));
            fixture.getStore().flush();
            IndexDefinition newKey = new IndexDefinition(
                    IndexDefinition.UNASSIGNED, fixture.getTable().primaryKey().name(), true, List.of(2));

            BuildEstimate estimate = estimateChange(fixture, fixture.getTable().withIndexes(List.of(newKey)));

            assertThat(estimate.runBytes()).isBetween(2000 * 70L, 2000 * 100L);
            assertThat(estimate.getRequiredBytes()).isGreaterThan(estimate.builtBytes() + estimate.runBytes());
        }
    }

    @Test
    void addsTheGrowthAtTheSustainedWriteRate(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            TableWriteRates rates = new TableWriteRates(fixture.getStore(), 0);
            for (long id = 1; id <= 2500; id++) {
                fixture.changeRow(null, fixture.encodeRow(id, id, "row " + id));
                rates.takeSampleIfDue(MILLISECONDS.toNanos(2 * id));
            }
            TableDefinition table = fixture.getTable();
            BuildEstimate estimate = estimateChange(
                    fixture,
                    table.withIndexes(List.of(
                            table.primaryKey(),
                            new IndexDefinition(IndexDefinition.UNASSIGNED, "added", true, List.of(2)))));

            TableWriteRates.Rate rate = rates.getRate(table, SECONDS.toNanos(5));

            assertThat(rate).isEqualTo(new TableWriteRates.Rate(500, 500));
            // In 50 s the table grows by ten times its size.
            assertThat(estimate.addGrowth(rate, Duration.ofSeconds(50)).getRequiredBytes()
                            - estimate.getRequiredBytes())
                    .isBetween(20 * estimate.builtBytes(), 30 * estimate.builtBytes());
            rates.takeSampleIfDue(SECONDS.toNanos(6));
            assertThat(rates.getRate(table, SECONDS.toNanos(7))).isEqualTo(new TableWriteRates.Rate(0, 0));
        }
    }

    /** Of 50,000 rows, every {@code step}th from {@code firstId} to {@code endId} has a label of 80 characters. */
    @ParameterizedTest
    @CsvSource({"100, 50000, 1", "0, 49900, 1", "0, 100, 1", "45000, 50000, 1", "0, 5000, 1", "0, 50000, 2"})
    void estimatesAnIndexOnUnevenlyDistributedValues(int firstId, int endId, int step, @TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            Random random = new Random(1);
            WriteEntryBuilder entry = fixture.startWrite(0);
            long expectedBytes = 0;
            for (int id = 0; id < 50_000; id++) {
                byte[] label = new byte[id >= firstId && id < endId && id % step == 0 ? 40 : 0];
                random.nextBytes(label);
                entry.addRowChange(null, fixture.encodeRow(id, 0, HexFormat.of().formatHex(label)));
                expectedBytes += 14 + 2L * label.length;
            }
            fixture.applyPayload(entry.build(null));
            fixture.getStore().flush();
            TableDefinition table = fixture.getTable();
            IndexDefinition index = new IndexDefinition(
                    IndexDefinition.UNASSIGNED,
                    "added",
                    false,
                    List.of(table.columns().getLast().id()));

            BuildEstimate estimate = estimateChange(fixture, table.withIndexes(List.of(table.primaryKey(), index)));

            assertThat((double) estimate.builtBytes() / expectedBytes).isBetween(0.7, 1.4);
        }
    }

    private static BuildEstimate estimateChange(StoreFixture fixture, TableDefinition target) {
        return BuildEstimate.estimateBuild(
                fixture.getStore(), new MigrationPlan(1, fixture.getTable(), target, 0), ZoneOffset.UTC);
    }
}
