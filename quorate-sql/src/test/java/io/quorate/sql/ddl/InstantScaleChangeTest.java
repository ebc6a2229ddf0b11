package io.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.MigrationPlan;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.GroupVersion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstantScaleChangeTest {
    private record StoredRow(byte[] bytes, BigDecimal value) {}

    private final AtomicLong keyspaceIds = new AtomicLong();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COMMENT ''             | MODIFY c DECIMAL(14,4), ALGORITHM=INSTANT  | METADATA    | 2
            COMMENT ''             | MODIFY c DECIMAL(14,4), ADD KEY (n)        | INDEX_BUILD | 2
            COMMENT ''             | MODIFY c DECIMAL(10,4)                     | VALIDATE    | 2
            ADD CHECK (c > 0)      | MODIFY c DECIMAL(14,4)                     | VALIDATE    | 2
            COMMENT ''             | MODIFY c DECIMAL(14,4), ALGORITHM=COPY     | REWRITE     | 0
            COMMENT ''             | MODIFY c DECIMAL(14,4), MODIFY n CHAR(20)  | REWRITE     | 0
            ADD KEY (n, c)         | MODIFY c DECIMAL(14,4)                     | REWRITE     | 0
            ADD g INT AS (c)       | MODIFY c DECIMAL(14,4)                     | REWRITE     | 0
            ADD KEY k (c)          | MODIFY c DECIMAL(14,4), DROP KEY k         | METADATA    | 2
            MODIFY c DECIMAL(14,4) | MODIFY c DECIMAL(15,5)                     | METADATA    | 3
            MODIFY c DECIMAL(14,4) | MODIFY c DECIMAL(14,4) COMMENT 'x'         | METADATA    | 2
            MODIFY c DECIMAL(14,4) | RENAME COLUMN c TO d                       | METADATA    | 2
            MODIFY c DECIMAL(14,4) | MODIFY c DECIMAL(14,4) NOT NULL            | VALIDATE    | 2
            MODIFY c DECIMAL(14,4) | MODIFY c DECIMAL(12,2)                     | REWRITE     | 0
            MODIFY c DECIMAL(14,4) | ADD KEY (c)                                | REWRITE     | 0
            MODIFY c DECIMAL(14,4) | FORCE                                      | REWRITE     | 0
            """)
    void keepsTheRowsOnlyWhileTheColumnIsInNoKey(
            String earlier, String clauses, MigrationPlan.Method expectedMethod, int expectedAddedScale) {
        TableDefinition source = alterTable(createTable("c DECIMAL(10,2), n INT"), earlier);
        MigrationPlan plan = new MigrationPlan(1, source, alterTable(source, clauses), 0);
        plan = plan.findValidation().orElse(plan);

        assertThat(plan.getMethod()).isEqualTo(expectedMethod);
        assertThat(plan.target().columns().get(1).addedScale()).isEqualTo(expectedAddedScale);
    }

    @Test
    void rewritesBelowGroupVersion4() {
        TableDefinition source = createTable("c DECIMAL(10,2)");
        AlterPlan plan = DdlParser.parseAlterTable("ALTER TABLE t MODIFY c DECIMAL(14,4)", "shop")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC, GroupVersion.V3);

        assertThat(new MigrationPlan(1, source, plan.target(), 0).findValidation())
                .isEmpty();
        assertThat(new TableChange(source, plan.target()).requiresRewrite()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD KEY (c)                               | KEY (`c`)
            MODIFY c DECIMAL(16,6), MODIFY n CHAR(20) | MODIFY `n`
            """)
    void namesTheClauseThatCausesTheRewrite(String clauses, String expectedReason) {
        TableDefinition source = alterTable(createTable("c DECIMAL(10,2), n INT"), "MODIFY c DECIMAL(14,4)");

        assertThat(new RowValidation(new TableChange(source, alterTable(source, clauses)))
                        .findCopyReason()
                        .orElseThrow())
                .startsWith(expectedReason);
    }

    /** The first row predates the column, and so has its initial value. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 2", "3, 9"})
    void readsConvertsAndEncodesTheRowsOfEveryEarlierScale(long seed, int firstScale) {
        Random random = new Random(seed);
        TableDefinition table = createTable("n INT");
        List<StoredRow> rows = new ArrayList<>();
        rows.add(new StoredRow(new RowCodec(table).encodeRow(new Object[] {1L, 1L}), BigDecimal.valueOf(-7)));
        table = alterTable(table, "ADD c DECIMAL(%d,%d) DEFAULT -7".formatted(30 + firstScale, firstScale));

        for (int scale = firstScale; scale <= 30; scale += 1 + random.nextInt(6)) {
            table = alterTable(table, "MODIFY c DECIMAL(%d,%d)".formatted(30 + scale, scale));
            assertThat(table.columns().getLast().getStoredScale()).isEqualTo(firstScale);
            for (int count = 0; count < 200; count++) {
                int digitScale = random.nextInt(scale + 1);
                BigInteger digits = new BigInteger(random.nextInt(3 * (30 + digitScale)), random);
                BigDecimal value = new BigDecimal(random.nextBoolean() ? digits : digits.negate(), digitScale);
                rows.add(new StoredRow(encodeRow(table, value), value));
            }

            TableDefinition plain = alterTable(table, "FORCE");
            for (StoredRow row : rows) {
                assertThat(new RowCodec(table).decodeRow(row.bytes())[2])
                        .isEqualTo(row.value().setScale(scale));
                assertThat(convertRow(table, table, row.bytes())).isEqualTo(encodeRow(table, row.value()));
                assertThat(convertRow(table, plain, row.bytes())).isEqualTo(encodeRow(plain, row.value()));
                assertThat(convertRow(plain, table, encodeRow(plain, row.value())))
                        .isEqualTo(encodeRow(table, row.value()));
            }
        }
    }

    private static byte[] encodeRow(TableDefinition table, BigDecimal value) {
        return new RowCodec(table).encodeRow(new Object[] {
            1L, 1L, value.setScale(table.columns().getLast().type().scale())
        });
    }

    private static byte[] convertRow(TableDefinition source, TableDefinition target, byte[] row) {
        ByteWriter output = new ByteWriter();
        new RowConverter(source, target, ZoneOffset.UTC, ConversionVersion.LATEST)
                .convertRow(row, 0, row.length, output);
        return output.toByteArray();
    }

    private TableDefinition createTable(String columns) {
        return ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, " + columns + ")", "shop"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .assignKeyspaceIds(keyspaceIds::incrementAndGet);
    }

    /** The result passes through its stored form. */
    private TableDefinition alterTable(TableDefinition table, String clauses) {
        ByteWriter encoded = new ByteWriter();
        DefinitionCodec.writeTable(
                DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "shop")
                        .planChange(table, Instant.EPOCH, ZoneOffset.UTC, GroupVersion.V4)
                        .target()
                        .assignKeyspaceIds(keyspaceIds::incrementAndGet),
                encoded);
        return DefinitionCodec.readTable(new ByteReader(encoded.toByteArray()));
    }
}
