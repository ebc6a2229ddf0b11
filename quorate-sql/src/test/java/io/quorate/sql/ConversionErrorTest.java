package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected replies are those of MySQL 8.4, or error 1235. */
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
        assertThat(first.execute("INSERT INTO u (b) SELECT MAX(d) + 0 FROM g GROUP BY n"))
                .isEqualTo("ok 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO u SELECT DATE(d) FROM g GROUP BY DATE(d)",
                "INSERT INTO u SELECT DISTINCT DATE(d) FROM g",
                "INSERT INTO u SELECT MAX(d) FROM g GROUP BY id",
                "INSERT INTO u SELECT MAX(d) FROM g GROUP BY n",
                "INSERT INTO u SELECT DATE(d) FROM g ORDER BY RAND()",
                "INSERT INTO g (id, b) SELECT 2, DATE(d) FROM g",
                "INSERT INTO u SELECT (SELECT x FROM (SELECT DATE '2024-01-31' x) z)",
                "UPDATE g SET b = (SELECT x FROM (SELECT DATE '2024-01-31' x) z)",
                "UPDATE g SET b = (SELECT MAX(DATE '2024-01-31'))"
            })
    void refusesDateAsNumberIfResultDependsOnPlan(String statement) {
        first.executeAll("CREATE TABLE u (b BIGINT)");

        assertThat(first.execute(statement)).isEqualTo("error 1235");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "IF(n, 0x31, 0x32)",
                "IF(n, 0x31, 'a')",
                "IF(n, b'110001', 2)",
                "CASE WHEN n THEN 0x31 END",
                "NULLIF(0x31, 0x32)",
                "ELT(1, 0x31)",
                "IF(n, IF(n, 0x31, 'a'), 'b')"
            })
    void refusesSelectedHexadecimalLiteralAsNumber(String selection) {
        for (String use : List.of("%s + 0", "%s = 49", "(SELECT %s) + 0", "49 IN (SELECT %s)", "CAST(%s AS SIGNED)")) {
            assertThat(first.execute("SELECT " + use.formatted(selection) + " FROM g"))
                    .as(use)
                    .isEqualTo("error 1235");
        }
        assertThat(first.execute("CREATE TABLE u (n INT, m INT AS (%s + 0))".formatted(selection)))
                .isEqualTo("error 1235");
        assertThat(first.execute("SELECT HEX(%s) FROM g".formatted(selection))).isEqualTo("31");
    }

    @Test
    void refusesDateThatSubqueryConvertsToStringAsNumber() {
        assertThat(first.execute("SELECT (SELECT IF(n, d, 'a')) + 0 FROM g")).isEqualTo("error 1235");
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
