package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose reply differs from that of MySQL 8.4, either on purpose or as an open bug. */
class MysqlDifferenceTest extends EngineTestBase {
    @BeforeEach
    void raiseGroupVersion() {
        engine.raiseGroupVersion();
    }

    @Test
    void clampsNegativeParameterLikeItsLiteral() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, a TINYINT UNSIGNED, b INT UNSIGNED, c BIGINT UNSIGNED)",
                "INSERT IGNORE INTO u VALUES (1, -5, -5, -5)");
        PreparedStatement insert = first.prepare("INSERT IGNORE INTO u VALUES (2, ?, ?, ?)");

        assertThat(first.execute(insert, -5L, -5L, -5L)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT * FROM u ORDER BY id")).isEqualTo("1|0|0|0; 2|0|0|0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", KEY (e), KEY (s)"})
    void comparesTextOfEnumAndSetWithAnyIndex(String indexes) {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, e ENUM('z', 'a'), s SET('z', 'a')" + indexes + ")",
                "INSERT INTO u VALUES (1, 'z', 'z'), (2, 'a', 'a')");

        assertThat(first.execute("SELECT MIN(e), MAX(e), MIN(s), MAX(s) FROM u"))
                .isEqualTo("a|z|a|z");
    }

    @Test
    void comparesRowListLikeItsEqualities() {
        assertThat(first.execute("SELECT COUNT(*) FROM t WHERE (id, n) IN ((1.5, 0), (3, 0))"))
                .isEqualTo("0");
    }

    @Test
    void countsEachValueOfVolatileSubquery() {
        assertThat(first.execute("SELECT COUNT(DISTINCT (SELECT UUID())) FROM t"))
                .isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n / 3", "n * 1.00", "1.50 - 1.50"})
    void storesComputedZeroWithoutFraction(String expression) {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, n INT, c CHAR(60))",
                "INSERT INTO u (id, n) VALUES (1, 0)",
                "UPDATE u SET c = " + expression);

        assertStillDiffers("bug-computed-zero-keeps-fraction", "SELECT c FROM u", "0");
    }

    @Test
    void generatesZeroQuotientWithoutFraction() {
        first.executeAll(
                "CREATE TABLE u (n INT PRIMARY KEY, c CHAR(60) AS (n / 3) STORED)", "INSERT INTO u (n) VALUES (0)");

        assertStillDiffers("bug-computed-zero-keeps-fraction", "SELECT c FROM u", "0");
    }

    @ParameterizedTest
    @CsvSource({"id = (SELECT LAST_INSERT_ID(2)), ok 1", "id = LAST_INSERT_ID(2), ok 1", "n = 1 AND n = 2, ok 0"})
    void acceptsPredicateUnderSafeUpdates(String predicate, String expectedReply) {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, n INT)",
                "INSERT INTO u VALUES (1, 1), (2, 2), (3, 3)",
                "SET sql_safe_updates = 1");

        assertStillDiffers("bug-safe-updates-refuses-more", "UPDATE u SET n = 5 WHERE " + predicate, expectedReply);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1   | (NULL, 4), (4, 1), (NULL, 4), (NULL, 3) | 3          | ok 4
            123 | (NULL, 2), (127, 4), (NULL, 2)          | id         | error 1467
            """)
    void upsertsExplicitAndGeneratedIds(int existingId, String rows, String assignedId, String expectedReply) {
        first.executeAll(
                "CREATE TABLE u (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)",
                "INSERT INTO u VALUES (" + existingId + ", 1)");

        assertStillDiffers(
                "bug-upsert-with-mixed-ids-differs",
                "INSERT INTO u VALUES " + rows + " ON DUPLICATE KEY UPDATE id = " + assignedId,
                expectedReply);
    }

    /** The statement is sent as UTF-8 in both cases. */
    @ParameterizedTest
    @CsvSource({"SET character_set_connection = latin1, 61E9", "SET CHARACTER SET latin1, 61C383C2A9"})
    void convertsStringAfterIntroducedLiteral(String setting, String expectedHex) {
        first.executeAll(setting);

        assertStillDiffers("bug-adjacent-string-is-not-converted", "SELECT HEX(_binary'a' 'é')", expectedHex);
    }

    private void assertStillDiffers(String bugName, String statement, String expectedReply) {
        String reply = first.execute(statement);
        ExpectedFailure.assertStillFails(bugName, () -> assertThat(reply).isEqualTo(expectedReply));
    }
}
