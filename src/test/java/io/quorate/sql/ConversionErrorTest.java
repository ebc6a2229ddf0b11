package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected replies are those of MySQL 8.4. */
class ConversionErrorTest extends EngineTestBase {
    @BeforeEach
    void createTable() {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE g (id INT PRIMARY KEY, n INT, b BIGINT, d DATE)",
                "INSERT INTO g VALUES (1, 20, 20, '2024-01-31')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
                    n = d; error 1264; 20|20
                    b = d; ok 1; 20|20240131000000
                    b = (SELECT d); ok 1; 20|20240131000000
                    n = DATE(d); ok 1; 20240131|20
                    n = d + 0; ok 1; 20240131|20
                    n = COALESCE(d); error 1265; 20|20
                    n = IF(id = 1, d, NULL); error 1265; 20|20
                    n = GREATEST(d, d); error 1265; 20|20
                    """)
    void assignsDateToInteger(String assignment, String expectedReply, String expectedRow) {
        assertThat(first.execute("UPDATE g SET " + assignment)).isEqualTo(expectedReply);
        assertThat(first.execute("SELECT n, b FROM g")).isEqualTo(expectedRow);
    }

    @Test
    void insertsSelectedDateIntoInteger() {
        first.executeAll(
                "CREATE TABLE u (n INT, b BIGINT, d DATE, copy BIGINT AS (d))",
                "INSERT INTO u (n, b, d) SELECT DATE(d), d, d FROM g");

        assertThat(first.execute("SELECT n, b, copy FROM u")).isEqualTo("20240131|20240131000000|20240131000000");
        assertThat(first.execute("INSERT INTO u (b) SELECT MAX(d) FROM g")).isEqualTo("error 1265");
        assertThat(first.execute("INSERT INTO u (b) SELECT MAX(d) FROM g GROUP BY n"))
                .isEqualTo("ok 1");
    }

    @Test
    void insertsGroupedDateIntoInteger() {
        first.executeAll(
                "CREATE TABLE s (id INT PRIMARY KEY, dt DATETIME)",
                "INSERT INTO s VALUES (1, '2024-01-31 10:11:12')",
                "CREATE TABLE u (b BIGINT)",
                "INSERT INTO u SELECT DATE(dt) FROM s GROUP BY DATE(dt)");
        String stored = first.execute("SELECT b FROM u");
        String reply = first.execute("INSERT INTO u SELECT MAX(d) FROM g GROUP BY id");

        ExpectedFailure.assertStillFails(
                "bug-conversion-errors-of-fresh-seeds", () -> assertThat(stored).isEqualTo("20240131000000"));
        ExpectedFailure.assertStillFails(
                "bug-conversion-errors-of-fresh-seeds", () -> assertThat(reply).isEqualTo("error 1265"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
                    n IN (CAST('20x' AS SIGNED), 2); error 1292
                    b = CAST('20x' AS SIGNED); error 1292
                    n IN (1 / 0, 2.0); error 1365
                    n IN (9223372036854775807 + 1, 2); error 1690
                    n IN (CAST('20x' AS SIGNED), 2.5); ok 0
                    n = CAST('20x' AS SIGNED); ok 0
                    1 / 0 IN (1, 2); ok 0
                    """)
    void evaluatesConstantsOfNewCheck(String condition, String expectedReply) {
        assertThat(first.execute("CREATE TABLE u (n INT, b BIGINT, CHECK (%s))".formatted(condition)))
                .isEqualTo(expectedReply);
    }
}
