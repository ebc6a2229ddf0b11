package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteWriter;
import io.quorate.migration.DataLossPolicy;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataLossRulesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DECIMAL(10,2) | DECIMAL(10,1)           | 9.99                      | 9.90
            DECIMAL(10,2) | INT                     | 9.99                      | 9
            DECIMAL(30,0) | DOUBLE                  | 100000000000000000001     | 12
            BIGINT        | DOUBLE                  | 9007199254740993          | 12
            INT           | FLOAT                   | 16777217                  | 12
            DOUBLE        | FLOAT                   | 1.23456789012             | 1.5
            DOUBLE        | DECIMAL(10,2)           | 1.234                     | 1.23
            FLOAT         | VARCHAR(20)             | 1.2345678                 | 1.5
            DATETIME(6)   | DATETIME(3)             | 2024-01-31 10:00:00.12345 | 2024-01-31 10:00:00.123
            TIMESTAMP(3)  | DATETIME                | 2024-01-31 10:00:00.5     | 2024-01-31 10:00:00
            TIME(3)       | TIME                    | 10:00:00.5                | 10:00:00
            DATETIME      | DATE                    | 2024-01-31 10:00:00       | 2024-01-31 00:00:00
            VARCHAR(10)   | CHAR(10)                | 'a '                      | a
            TEXT          | VARCHAR(3)              | 'abc  '                   | abc
            VARCHAR(10)   | INT                     | 007                       | 7
            INT           | INT AS (id + 1) STORED  | 5                         | 2
            """)
    void rejectsOnlyTheValuesThatWouldChange(String from, String to, String changedValue, String keptValue) {
        MigrationPlan plan = planChange(from, "MODIFY c " + to, null, DataLossPolicy.REJECT);

        assertThatThrownBy(() -> convertValue(plan, changedValue))
                .hasMessageContainingAll("column 'c'", "--accept-data-loss");
        convertValue(plan, keptValue);
        convertValue(planChange(from, "MODIFY c " + to, null, DataLossPolicy.ACCEPT), changedValue);
        convertValue(planChange(from, "MODIFY c " + to, null, DataLossPolicy.DEFAULT), changedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DECIMAL(10,2)   | MODIFY c DECIMAL(14,4)
            BIGINT UNSIGNED | MODIFY c DECIMAL(20,0)
            BIGINT          | MODIFY c INT
            INT             | MODIFY c DOUBLE
            INT             | MODIFY c VARCHAR(20)
            DATE            | MODIFY c DATETIME
            DATE            | MODIFY c DECIMAL(8,0)
            TIMESTAMP(3)    | MODIFY c DATETIME(3)
            INT             | DROP c
            """)
    void addsNoCheckToALosslessChangeOrAnExplicitDrop(String from, String clause) {
        assertThat(planChange(from, clause, null, DataLossPolicy.REJECT).selectValueCheck())
                .isEqualTo(ValueCheck.NONE);
    }

    @ParameterizedTest
    @CsvSource({"REJECT, VALIDATE", "ACCEPT, METADATA"})
    void validatesTheColumnThatARevertDrops(DataLossPolicy policy, MigrationPlan.Method expectedMethod) {
        assertThat(planChange("INT", "DROP c", "m0", policy).getMethod()).isEqualTo(expectedMethod);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP c                         | VALIDATE | 0
            DROP c, MODIFY d DECIMAL(12,2) | REWRITE  | 2
            """)
    void findsALaterValueInTheColumnThatARevertDrops(
            String clauses, MigrationPlan.Method expectedMethod, int expectedBuildCount) {
        MigrationPlan plan = planChange("INT, d INT, KEY (id)", clauses, "m0", DataLossPolicy.REJECT);

        assertThat(plan.getMethod()).isEqualTo(expectedMethod);
        assertThat(plan.listBuiltIndexes()).hasSize(expectedBuildCount);
        assertThatThrownBy(() -> convertValue(plan, "6")).hasMessageContainingAll("column 'c'", "6");
    }

    @Test
    void refusesAChangeThatMayLoseDataUntilTheGroupCanCheckIt(@TempDir Path directory) {
        try (StoreFixture fixture = new StoreFixture(directory)) {
            fixture.applyPayload(GroupVersion.V3.encodeEntry());
            MigrationPlanner planner =
                    new MigrationPlanner(fixture.getStore(), () -> new Migrations(List.of()), null, null);
            MigrationSpec lossy = planner.createSpec("m1", "shop", "ALTER TABLE items MODIFY label CHAR(40)", false);
            MigrationSpec lossless = planner.createSpec("m2", "shop", "ALTER TABLE items FORCE", false);

            assertThatThrownBy(() -> planner.selectDataLossPolicy(lossy, false))
                    .hasMessageContainingAll("column 'label'", "group version=4");
            assertThat(planner.selectDataLossPolicy(lossy, true)).isEqualTo(lossy);
            assertThat(planner.selectDataLossPolicy(lossless, false)).isEqualTo(lossless);

            fixture.applyPayload(GroupVersion.V4.encodeEntry());
            assertThat(planner.selectDataLossPolicy(lossy, false).dataLossPolicy())
                    .isEqualTo(DataLossPolicy.REJECT);
        }
    }

    private static MigrationPlan planChange(
            String type, String clause, @Nullable String revertedId, DataLossPolicy policy) {
        TableDefinition source = ((CreateTable)
                        DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, c " + type + ")", "shop"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .assignKeyspaceIds(new AtomicLong()::incrementAndGet);
        String statement = "ALTER TABLE t " + clause;
        TableDefinition target = DdlParser.parseAlterTable(statement, "shop")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        return DataLossRules.addRules(
                new MigrationPlan(1, source, target, 0),
                new MigrationSpec("m1", 1, "shop", "t", statement, "shop", ZoneOffset.UTC, revertedId, false, policy));
    }

    private static void convertValue(MigrationPlan plan, String text) {
        Object value = Coercion.coerce(Text.of(text), plan.source().columns().get(1), ZoneOffset.UTC, 0);
        byte[] row = new RowCodec(plan.source())
                .encodeRow(Arrays.copyOf(
                        new Object[] {1L, value}, plan.source().columns().size()));
        RowConverter.createChecked(
                        plan.source(), plan.target(), ZoneOffset.UTC, ConversionVersion.LATEST, plan.selectValueCheck())
                .convertRow(row, 0, row.length, new ByteWriter());
    }
}
