package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictScanTest {
    private static final Column ID = Column.of(0, "id", ColumnType.INT, false);
    private static final IndexDefinition PRIMARY_KEY =
            new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0));

    /** Only version 2 reads an integer after a line break. */
    @ParameterizedTest
    @CsvSource({"V2, 0", "V3, 1"})
    void convertsByTheVersionOfThePlan(ConversionVersion version, int expectedConflictCount, @TempDir Path directory) {
        Column text = Column.of(1, "value", ColumnType.ofVarchar(9, Collation.UTF8MB4_BIN), false);
        TableDefinition table = new TableDefinition(
                0, TestNode.DATABASE, "t", List.of(ID, text), List.of(PRIMARY_KEY), 2, Collation.UTF8MB4_BIN, "");
        try (BuildScenario scenario = new BuildScenario(
                directory,
                new Random(1),
                table,
                source -> source.withColumns(List.of(ID, Column.of(1, "value", ColumnType.INT, false)))
                        .withIndexes(List.of(PRIMARY_KEY.withKeyspaceId(100))),
                true)) {
            TableDefinition source = scenario.plan.source();
            scenario.writer.addChange(null, new ModelTable(source).encodeRow(Map.of(0, "1", 1, "\n7")));
            scenario.writer.commitChanges();
            ShadowPlan plan =
                    new ShadowPlan(1, source, scenario.plan.target(), ZoneOffset.UTC, ValueCheck.NONE, version);

            try (ConflictScan scan = new ConflictScan(
                    scenario.node.getStore(), new Pacer(1), directory.resolve("scan"), plan, 10, _ -> {})) {
                assertThat(scan.continueScan(() -> true).orElseThrow()).hasSize(expectedConflictCount);
            }
        }
    }
}
