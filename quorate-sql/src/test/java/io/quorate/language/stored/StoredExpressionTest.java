package io.quorate.language.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what migrations plan and evaluate for generated columns and CHECK constraints, and within which limits. */
class StoredExpressionTest {
    @ParameterizedTest
    @ValueSource(strings = {"CHECK (id > 0)", "CHECK (id > 0) NOT ENFORCED", "twice INT AS (id * 2)"})
    void createsATableWithTheElement(String element, @TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            TestSession session = engine.openSession();
            String statement = "CREATE TABLE t (id INT PRIMARY KEY, " + element + ")";
            engine.raiseGroupVersion();
            assertThat(session.execute(statement)).isEqualTo("ok 0");
        }
    }

    @Test
    void computesTheSameValuesInEverySession(@TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            engine.raiseGroupVersion();
            TestSession session = engine.openSession();
            session.executeAll(
                    "SET time_zone = '+05:00'",
                    "SET NAMES utf8mb4 COLLATE utf8mb4_bin",
                    "CREATE TABLE t (s CHAR(30) PRIMARY KEY, parsed DATETIME AS (s), is_equal BOOL AS ('a' = 'A'))",
                    "INSERT INTO t (s) VALUES ('2020-01-01 12:00:00')");
            assertThat(session.execute("SELECT parsed, is_equal FROM t")).isEqualTo("2020-01-01 12:00:00|1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DROP CHECK positive, DROP total                                | false
            ADD CHECK (n < 9) NOT ENFORCED                                 | false
            DROP CHECK positive, ADD CONSTRAINT renamed CHECK (NOT n <= 0) | false
            ADD stock INT NOT NULL DEFAULT 1 CHECK (stock > 0)             | false
            MODIFY state ENUM('new', 'paid', 'sent')                       | false
            CHANGE total amount INT AS (N * 2) STORED FIRST                | false
            MODIFY total INT                                               | false
            ADD stock INT NOT NULL CHECK (stock > 0)                       | true
            ALTER CHECK small ENFORCED                                     | true
            MODIFY n DECIMAL(20)                                           | true
            MODIFY state ENUM('new', 'paid') COLLATE utf8mb4_bin           | true
            MODIFY total INT AS (n * 3) STORED                             | true
            ADD half INT AS (n / 2)                                        | true
            """)
    void rewritesOnlyIfAResultCanChange(String actions, boolean expectedRewrite) {
        TableDefinition source = createTable("""
            n INT, state ENUM('new', 'paid') CHECK (state <> 'NEW'), total INT AS (n * 2) STORED,
            CONSTRAINT positive CHECK (n > 0), CONSTRAINT small CHECK (n < 5) NOT ENFORCED""");

        assertThat(new TableChange(source, alterTable(source, actions)).requiresRewrite())
                .isEqualTo(expectedRewrite);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD a LONGTEXT AS (SPACE(n)), ADD b LONGTEXT AS (CONCAT(a, a, a, a, a, a, a, a, a, a, a, a, a, a, a, a))",
                "ADD CHECK (SPACE(n) NOT REGEXP ' * * *x')"
            })
    void rejectsRowAboveTheLimitsAndThenConvertsOthers(String actions) {
        LongPredicate fits = createFitTest(actions);

        assertThat(LongStream.of(5, 4_000_000, 5).mapToObj(fits::test)).containsExactly(true, false, true);
    }

    @Test
    void limitsTheMemoryOfOneRow() {
        TableDefinition source = createTable("data LONGBLOB");
        RowConverter converter = new RowConverter(
                source,
                alterTable(source, "ADD (a LONGBLOB AS (data), b LONGBLOB AS (a), c LONGBLOB AS (b))"),
                ZoneOffset.UTC,
                ConversionVersion.LATEST);
        byte[] row = new RowCodec(source).encodeRow(new Object[] {1L, new Binary(new byte[9 << 20])});

        assertThatThrownBy(() -> converter.convertRow(row, 0, row.length, new ByteWriter()))
                .hasMessageContaining("too much memory");
    }

    /** Row 1 leaves the first constant cached. Row 2 needs both, which together exceed the limit on work. */
    @Test
    void decidesIndependentlyOfEarlierRows() {
        String constant = "(SPACE(3000) LIKE REPEAT('_', 500))";
        String actions = "ADD a INT AS (IF(n < 3, %s, 0) + IF(n > 1, %1$s, 0))".formatted(constant);

        for (List<Integer> rows : List.of(List.of(2), List.of(1, 1, 2, 3), List.of(3, 1, 3, 2))) {
            LongPredicate fits = createFitTest(actions);
            rows.forEach(
                    n -> assertThat(fits.test(n)).as("row %d of %s", n, rows).isEqualTo(n != 2));
        }
    }

    /** Returns a test, on one converter, of whether the row with a given {@code n} is within the limits. */
    @ParameterizedTest
    @ValueSource(strings = {"s NOT LIKE 'a\u200Db'", "t = '10:00:00.4'", "CONCAT(s, '😀') NOT LIKE '%😁'"})
    void keepsResultsOfVersion2InItsMigrations(String condition) {
        TableDefinition source = createTable("s VARCHAR(9) COLLATE utf8mb4_unicode_ci, t TIME");
        TableDefinition target = alterTableInVersion3(source, "ADD CHECK (" + condition + ")");
        byte[] row = new RowCodec(source).encodeRow(new Object[] {1L, Text.of("a b"), Duration.ofHours(10)});
        Consumer<ConversionVersion> converter =
                version -> new RowConverter(source, target, ZoneOffset.UTC, version, null)
                        .convertRow(row, 0, row.length, new ByteWriter());

        assertThatThrownBy(() -> converter.accept(ConversionVersion.V2)).hasMessageContaining("is violated");
        assertThatCode(() -> converter.accept(ConversionVersion.V3)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"V2, 0.000000000", "V3, 0"})
    void storesZeroQuotientByConversionVersion(ConversionVersion version, String expectedText) {
        TableDefinition source = createTable("n INT");
        TableDefinition target = alterTableInVersion3(source, "ADD c CHAR(20) AS (n / 3)");
        byte[] row = new RowCodec(source).encodeRow(new Object[] {1L, 0L});
        ByteWriter converted = new ByteWriter();
        new RowConverter(source, target, ZoneOffset.UTC, version, null).convertRow(row, 0, row.length, converted);

        assertThat(new RowCodec(target).decodeRow(converted.toByteArray())[2]).isEqualTo(Text.of(expectedText));
    }

    @ParameterizedTest
    @CsvSource({"V2", "V3"})
    void keepsYearSignedInMigrations(ConversionVersion version) {
        TableDefinition source = createTable("d DATE");
        TableDefinition target = alterTable(source, "ADD n INT AS (YEAR(d) - 2000)");
        byte[] row = new RowCodec(source).encodeRow(new Object[] {1L, LocalDate.EPOCH});
        ByteWriter converted = new ByteWriter();

        new RowConverter(source, target, ZoneOffset.UTC, version, null).convertRow(row, 0, row.length, converted);

        assertThat(new RowCodec(target).decodeRow(converted.toByteArray())[2]).isEqualTo(-30L);
    }

    private static LongPredicate createFitTest(String actions) {
        TableDefinition source = createTable("n INT");
        RowConverter converter =
                new RowConverter(source, alterTable(source, actions), ZoneOffset.UTC, ConversionVersion.LATEST);
        return n -> {
            byte[] row = new RowCodec(source).encodeRow(new Object[] {1L, n});
            try {
                converter.convertRow(row, 0, row.length, new ByteWriter());
                return true;
            } catch (SqlException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.OUT_OF_RESOURCES);
                return false;
            }
        };
    }

    private static TableDefinition createTable(String elements) {
        return ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, " + elements + ")", "test"))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
    }

    private static TableDefinition alterTableInVersion3(TableDefinition source, String actions) {
        return ExpressionVersions.assignVersion(alterTable(source, actions), source, ConversionVersion.V3);
    }

    private static TableDefinition alterTable(TableDefinition source, String actions) {
        return DdlParser.parseAlterTable("ALTER TABLE t " + actions, "test")
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target();
    }
}
