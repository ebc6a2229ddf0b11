package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.ColumnConversion;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the changes that the releases plan or convert differently. */
class ConversionVersionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s CHAR(20), PRIMARY KEY (s(4))                     | MODIFY s VARCHAR(40)               | REWRITE     | true
            s CHAR(20), PRIMARY KEY (s(4))                     | MODIFY s TEXT                      | REWRITE     | true
            s CHAR(20), PRIMARY KEY (s(4))                     | MODIFY s CHAR(40)                  | METADATA    | false
            s CHAR(20), PRIMARY KEY (s)                        | MODIFY s VARCHAR(40)               | METADATA    | false
            s CHAR(20) COLLATE utf8mb4_bin, UNIQUE (s(4))      | MODIFY s TEXT COLLATE utf8mb4_bin  | METADATA    | false
            s CHAR(20), UNIQUE (s(4))                          | MODIFY s VARCHAR(40)               | INDEX_BUILD | true
            s CHAR(20), KEY (s(4))                             | MODIFY s VARCHAR(40)               | METADATA    | false
            s TEXT, g CHAR(9) AS (LEFT(s, 4))                  | MODIFY g VARCHAR(9) AS (LEFT(s, 4)) | REWRITE    | true
            s TEXT, g VARCHAR(4) AS (s) STORED                 | MODIFY g VARCHAR(9) AS (s) STORED  | REWRITE     | true
            s CHAR(4), g CHAR(9) AS (s)                        | MODIFY s VARCHAR(9)                | METADATA    | false
            a INT, b INT, CONSTRAINT c CHECK (a < b) | DROP CHECK c, CHANGE a b INT, CHANGE b a INT, ADD CHECK (a < b) | REWRITE | true
            """)
    void buildsWhatCanChange(
            String elements, String clauses, MigrationPlan.Method expectedMethod, boolean needsVersion3) {
        MigrationPlan plan = planChange(createTable(elements), clauses);

        assertThat(plan.getMethod()).isEqualTo(expectedMethod);
        assertThat(plan.mayDamageTable()).isEqualTo(needsVersion3);
        assertThat(plan.needsReplacement(GroupVersion.V3)).isEqualTo(needsVersion3);
        assertThat(plan.needsReplacement(GroupVersion.V2)).isFalse();
        assertThat(plan.withRule(MigrationPlan.Rule.VERSION_3_CONVERSION).needsReplacement(GroupVersion.V3))
                .isFalse();
    }

    @Test
    void keepsNoPrefixIndexWhoseEntriesChangeInARewrite() {
        MigrationPlan plan = planChange(
                createTable("id INT PRIMARY KEY, n DECIMAL(4), s CHAR(20), UNIQUE (s(4)), KEY plain (s(5))"),
                "MODIFY s VARCHAR(40), MODIFY n DECIMAL(9,2)");

        assertThat(plan.listBuiltIndexes()).extracting(IndexDefinition::name).containsExactly("PRIMARY", "s");
    }

    @ParameterizedTest
    @CsvSource({"V2, New", "V3, 'New '"})
    void computesAWidenedGeneratedColumnFromVersion3(ConversionVersion version, String expectedValue) {
        MigrationPlan plan = planChange(
                createTable("s VARCHAR(9) PRIMARY KEY, g CHAR(9) AS (LEFT(s, 4))"),
                "MODIFY g VARCHAR(9) AS (LEFT(s, 4))");

        assertThat(convertRow(plan, version, Text.of("New York"), Text.of("New"))[1])
                .isEqualTo(Text.of(expectedValue));
    }

    @ParameterizedTest
    @CsvSource({"V1, 4.9e-324", "V2, 5e-324", "V3, 5e-324"})
    void printsASubnormalNumberAsTheOldestReleaseOfTheGroupDoes(GroupVersion groupVersion, String expectedText) {
        MigrationPlan plan =
                planChange(createTable("id INT PRIMARY KEY, d DOUBLE, s TEXT"), "MODIFY d VARCHAR(40), MODIFY s JSON");

        assertThat(convertRow(
                        plan, plan.selectConversionVersion(groupVersion), 1L, Double.MIN_VALUE, Text.of("5e-324")))
                .containsExactly(1L, Text.of(expectedText), Text.of(expectedText));
        assertThat(plan.mayDamageTable()).isFalse();
        assertThat(plan.needsReplacement(groupVersion)).isEqualTo(groupVersion == GroupVersion.V3);
    }

    @ParameterizedTest
    @CsvSource({"TIME, 0 1", "DATE, '20200102 '", "INT, '\n1'"})
    void readsWhiteSpaceAsTheOldestReleaseOfTheGroupDoes(String type, String text) {
        MigrationPlan plan = planChange(createTable("id INT PRIMARY KEY, s VARCHAR(20)"), "MODIFY s " + type);

        assertThat(convertRow(plan, ConversionVersion.V2, 1L, Text.of(text))[1]).isNotNull();
        assertThatThrownBy(() -> convertRow(plan, ConversionVersion.V3, 1L, Text.of(text)))
                .hasMessageContaining("Incorrect");
    }

    @ParameterizedTest
    @CsvSource({"V4, 2024-10-27T00:30:00Z", "V5, 2024-10-27T01:30:00Z"})
    void keepsOffsetInRepeatedHourFromGroupVersion5(GroupVersion groupVersion, Instant expected) {
        MigrationPlan plan = planChange(createTable("id INT PRIMARY KEY, s VARCHAR(30)"), "MODIFY s TIMESTAMP")
                .withConversionRules(groupVersion);

        assertThat(ColumnConversion.convertValue(
                        Text.of("2024-10-27 02:30:00+01:00"),
                        plan.source().columns().get(1).type(),
                        plan.target().columns().get(1),
                        ZoneId.of("Europe/Berlin"),
                        plan.selectConversionVersion(GroupVersion.LATEST)))
                .isEqualTo(expected);
    }

    @Test
    void hasNoCurrentVersionOutsideAScope() {
        assertThatThrownBy(ConversionVersion::getCurrent).isInstanceOf(IllegalStateException.class);
        assertThat(ConversionVersion.LATEST.callInScope(ConversionVersion::getCurrent))
                .isEqualTo(ConversionVersion.LATEST);
    }

    @Test
    void givesOnlyNewExpressionsTheVersionOfTheGroup() {
        TableDefinition source = createTable("d DATE PRIMARY KEY, a INT AS (YEAR(d) - 1), CHECK (YEAR(d) > 1)");
        TableDefinition target = DdlParser.parseAlterTable(
                        "ALTER TABLE t MODIFY a BIGINT AS (YEAR(d) - 1), ADD b INT AS (YEAR(d) - 1), ADD CHECK (YEAR(d) > 2)",
                        "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC, ConversionVersion.V3)
                .target();
        ByteWriter encoded = new ByteWriter();
        DefinitionCodec.writeTable(target, encoded);

        assertThat(RowExpressions.of(DefinitionCodec.readTable(new ByteReader(encoded.toByteArray())))
                        .listExpressions())
                .extracting(StoredExpression::version)
                .containsExactly(
                        ConversionVersion.V2, ConversionVersion.V3, ConversionVersion.V2, ConversionVersion.V3);
    }

    @Test
    void evaluatesEachExpressionOfAVersion3MigrationByItsOwnVersion() {
        String check = "CHECK (TIMEDIFF(s, '890:00:00') > n)";
        TableDefinition source = createTable("s CHAR(20) PRIMARY KEY, n INT, a CHAR(20) AS (n * 1.000), " + check);
        String clauses = "MODIFY n DECIMAL(9), MODIFY a VARCHAR(30) AS (n * 1.000), ADD b CHAR(20) AS (n * 1.000)";
        Object[] row = {Text.of("900:00:00"), 0L, Text.of("stale")};
        MigrationPlan plan = planVersion3Change(source, clauses);
        MigrationPlan planWithNewCheck = planVersion3Change(source, clauses + ", ADD " + check.replace("890", "880"));

        assertThat(RowExpressions.ofChange(source, plan.target(), ConversionVersion.V3)
                        .listExpressions())
                .hasSize(3);
        assertThat(convertRow(plan, ConversionVersion.V3, row)).endsWith(Text.of("0.000"), Text.of("0"));
        assertThatThrownBy(() -> convertRow(planWithNewCheck, ConversionVersion.V3, row))
                .hasMessageContaining("t_chk_2");
    }

    private static MigrationPlan planVersion3Change(TableDefinition source, String clauses) {
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC, ConversionVersion.V3)
                .target();
        return new MigrationPlan(1, source, target, 0);
    }

    @Test
    void keepsExpressionVersionsInCaseOnlyRename() {
        TableDefinition source =
                createTable("d DATE PRIMARY KEY, a INT AS (YEAR(d) - 2000), CHECK (CONCAT(d, 'a') <> '')");
        TableDefinition target = DdlParser.parseAlterTable(
                        "ALTER TABLE t RENAME COLUMN d TO D, ADD CHECK (CONCAT(D, 'A') <> '')", "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC, ConversionVersion.V3)
                .target();

        assertThat(RowExpressions.of(target).listExpressions())
                .extracting(StoredExpression::version)
                .containsExactly(ConversionVersion.V2, ConversionVersion.V2, ConversionVersion.V3);
    }

    @Test
    void decodesABinaryLabelOnlyFromVersion3() {
        MigrationPlan plan = planChange(createTable("id INT PRIMARY KEY, b BLOB"), "MODIFY b ENUM('x', 'é')");
        Binary label = new Binary(Text.of("é").bytes());

        assertThat(((EnumValue) convertRow(plan, ConversionVersion.V3, 1L, label)[1]).index())
                .isEqualTo(2);
        assertThatThrownBy(() -> convertRow(plan, ConversionVersion.V2, 1L, label))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_SUPPORTED);
        assertThatThrownBy(() -> convertRow(plan, ConversionVersion.V3, 1L, new Binary(new byte[] {(byte) 0xe9})))
                .isInstanceOf(SqlException.class);
    }

    @Test
    void rejectsARowThatWasNumberedByAnExhaustedCounter() {
        MigrationPlan plan = planNumberedColumn();

        assertThatThrownBy(() -> convertRow(plan, ConversionVersion.V3, 1L, RowNumberColumn.EXHAUSTED_VALUE))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.AUTO_INCREMENT_EXHAUSTED));
    }

    @Test
    void rejectsARowThatWasStoredWithoutItsNumber() {
        MigrationPlan plan = planNumberedColumn();

        assertThatThrownBy(() -> convertRow(plan, ConversionVersion.V3, 1L, null))
                .hasMessage("Row size too large: the row has no space for its value of column 'id'")
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.ROW_TOO_LARGE));
    }

    private static MigrationPlan planNumberedColumn() {
        TableDefinition source = RowNumberColumn.addTo(createTable("code INT PRIMARY KEY"), "m1");
        TableDefinition target = planChange(
                        RowNumberColumn.removeFrom(source), "ADD id BIGINT UNSIGNED AUTO_INCREMENT UNIQUE")
                .target();
        return new MigrationPlan(1, source, RowNumberColumn.linkAutoIncrementColumn(source, target), 0);
    }

    private static Object[] convertRow(MigrationPlan plan, ConversionVersion version, Object... values) {
        byte[] row = new RowCodec(plan.source()).encodeRow(values);
        ByteWriter converted = new ByteWriter();
        new ShadowPlan(1, plan.source(), plan.target(), ZoneOffset.UTC, ValueCheck.NONE, version)
                .createConverter()
                .convertRow(row, 0, row.length, converted);
        return new RowCodec(plan.target()).decodeRow(converted.toByteArray());
    }

    private static TableDefinition createTable(String elements) {
        return ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (" + elements + ")", "test"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .assignKeyspaceIds(new AtomicLong(1)::getAndIncrement);
    }

    private static MigrationPlan planChange(TableDefinition source, String clauses) {
        TableDefinition target = DdlParser.parseAlterTable("ALTER TABLE t " + clauses, "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        return new MigrationPlan(1, source, target, 0);
    }
}
