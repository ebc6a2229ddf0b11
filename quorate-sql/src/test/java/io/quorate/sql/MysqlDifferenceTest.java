package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.Session;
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

        assertThat(first.execute("SELECT c FROM u")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            %s                                 | 0.1111111111111111108888888888888
            -%s                                | -0.1111111111111111108888888888888
            ABS(-%s)                           | 0.1111111111111111108888888888888
            1 - %s                             | 0.8888888888888888891111111111111
            %s + 1 / 3                         | 0.4444444441111111108888888888888
            %s MOD 1                           | 0.1111111111111111108888888888888
            IF(1, %s, 0)                       | 0.1111111111111111108888888888888
            %s * 100000000000000000000         | 11111111111111111088.8888888888888889000000000000000
            %s / 1                             | 0.111111111111111110888888888888888889
            %s + (1.0 / 3.0) / (7.0 / 3.0)     | 0.253968253968253967909297052154195011431486880
            """)
    void storesAtMost31FractionalDigitsOfProduct(String template, String expectedText) {
        String expression = template.formatted("((1.0 / 3.0) * (1.0 / 3.0))");
        first.executeAll(
                "CREATE TABLE u (c CHAR(60))",
                "INSERT INTO u VALUES (" + expression + ")",
                "INSERT INTO u SELECT " + expression,
                "SET @p = " + expression,
                "INSERT INTO u VALUES (@p)");
        moveFirstSession().executeAll("INSERT INTO u VALUES (@p)");

        assertThat(first.execute("SELECT c, COUNT(*) FROM u GROUP BY c")).isEqualTo(expectedText + "|4");
    }

    @ParameterizedTest
    @CsvSource({
        "(1.0/3.0) * (1.0/3.0) * (1.5 * (1.0/3.0)) / 1.5, 0.037037037037037036925925925925925926000000000",
        "(22/7.00) / (1/3) / (1/3) / ((2.5/7.0) * (1/3)), 237.600000648000001801440003531600007045056011935440020367734432104656052342"
    })
    void discardsDigitsBeyondBufferOfMysql(String expression, String expectedText) {
        first.executeAll("CREATE TABLE u (c CHAR(100))", "INSERT INTO u VALUES (" + expression + ")");

        assertThat(first.execute("SELECT c FROM u")).isEqualTo(expectedText);
    }

    @Test
    void storesAtMost31FractionalDigitsOfSumOfProducts() {
        first.executeAll("CREATE TABLE u (c CHAR(60))", "INSERT INTO u SELECT SUM((1.0 / 3.0) * (1.0 / 3.0)) FROM t");

        assertThat(first.execute("SELECT c FROM u")).isEqualTo("0.2222222222222222217777777777777");
    }

    @Test
    void assignsLongProductToVariableThatStatementReads() {
        first.executeAll("SET @p = 1.0 / 3.0");

        assertThat(first.execute("SELECT (@p := @p * @p) > 0, @p > 0")).isEqualTo("1|1");
    }

    @Test
    void generatesZeroQuotientWithoutFraction() {
        first.executeAll(
                "CREATE TABLE u (n INT PRIMARY KEY, c CHAR(60) AS (n / 3) STORED)", "INSERT INTO u (n) VALUES (0)");

        assertThat(first.execute("SELECT c FROM u")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource({
        "id = (SELECT LAST_INSERT_ID(2)), ok 1",
        "id = LAST_INSERT_ID(2), ok 1",
        "n = 1 AND n = 2, ok 0",
        "'(id, n) <=> (2, 2)', ok 1"
    })
    void acceptsPredicateUnderSafeUpdates(String predicate, String expectedReply) {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, n INT)",
                "INSERT INTO u VALUES (1, 1), (2, 2), (3, 3)",
                "SET sql_safe_updates = 1");

        assertThat(first.execute("UPDATE u SET n = 5 WHERE " + predicate)).isEqualTo(expectedReply);
    }

    /** MySQL generates 3 again and loses the last row, unless each row has its own statement. */
    @Test
    void skipsIdThatUpsertHasAssigned() {
        first.executeAll(
                "CREATE TABLE u (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)",
                "INSERT INTO u VALUES (1, 1)",
                "INSERT INTO u VALUES (NULL, 2), (1, 3), (NULL, 4) ON DUPLICATE KEY UPDATE id = 3");

        assertThat(first.execute("SELECT * FROM u ORDER BY id")).isEqualTo("2|2; 3|1; 4|4");
    }

    /** MySQL applies the third row to the unrelated row 3, and fails if each row has its own statement. */
    @Test
    void refusesUpsertThatAssignsOneIdTwice() {
        first.executeAll(
                "CREATE TABLE u (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)", "INSERT INTO u VALUES (1, 1)");

        assertThat(first.execute(
                        "INSERT INTO u VALUES (NULL, 4), (4, 1), (NULL, 4), (NULL, 3) ON DUPLICATE KEY UPDATE id = 3"))
                .isEqualTo("error 1869");
        assertThat(first.execute("SELECT * FROM u")).isEqualTo("1|1");
    }

    /** MySQL generates 126 again, and ignores the row as a duplicate. */
    @Test
    void refusesIdBeyondMaximumUnderIgnore() {
        first.executeAll(
                "CREATE TABLE u (id TINYINT AUTO_INCREMENT PRIMARY KEY)",
                "SET auto_increment_increment = 2, auto_increment_offset = 2",
                "INSERT INTO u VALUES (126)");

        assertThat(first.execute("INSERT IGNORE INTO u VALUES (NULL)")).isEqualTo("error 1264");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET @u = CAST(1 AS UNSIGNED)", "DO @u := 1 | 0"})
    void keepsUnsignedTypeOfUserVariable(String assignment) {
        first.executeAll(assignment);

        assertThat(first.execute("SELECT @u - 2")).isEqualTo("error 1690");
        assertThat(first.execute("SELECT @u, @u + 1, -@u, n FROM t WHERE id = @u"))
                .isEqualTo(first.execute("SELECT 1, 2, -1, n FROM t WHERE id = 1"));
        assertThat(first.execute("SELECT -@u - 9223372036854775807 - 5")).isEqualTo("error 1690");
        assertThat(moveFirstSession().execute("SELECT @u - 2")).isEqualTo("error 1690");
    }

    @Test
    void readsUserVariableWithItsSignednessAtStartOfStatement() {
        first.executeAll("SET @s = 1");
        assertThat(first.execute("SELECT @s - 2")).isEqualTo("-1");

        assertThat(first.execute("SELECT @s := CAST(1 AS UNSIGNED), @s - 2")).isEqualTo("1|-1");
        assertThat(first.execute("SELECT @s - 2")).isEqualTo("error 1690");
        assertThat(first.execute("SELECT @s := -1, @s")).isEqualTo("-1|18446744073709551615");
        assertThat(first.execute("SELECT @s - 2")).isEqualTo("-3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UUID()", "DATABASE()", "CURDATE()", "@@time_zone", "JSON_UNQUOTE('1')", "@uuid"})
    void comparesSystemValueInVariableWithColumnAfterSetNames(String expression) {
        first.executeAll(
                "CREATE TABLE u (name VARCHAR(60)) COLLATE utf8mb4_unicode_ci",
                "SET @uuid = UUID()",
                "SET @v = " + expression,
                "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci",
                "INSERT INTO u VALUES (@v)");

        assertThat(first.execute("SELECT COUNT(*) FROM u WHERE name = @v")).isEqualTo("1");
    }

    @Test
    void keepsCollationOfLiteralInVariableOfMovedSession() {
        first.executeAll("SET @v = 'a'");
        TestSession moved = moveFirstSession();
        moved.executeAll("SET NAMES utf8mb4 COLLATE utf8mb4_bin");

        assertThat(moved.execute("SELECT @v = 'A'")).isEqualTo("1");
    }

    @Test
    void treatsYearOfDateAsUnsigned() {
        String reply = first.execute("SELECT YEAR('2020-01-01') - 9999");

        assertThat(reply).isEqualTo("error 1690");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"@u - n, 1.500000000000000000000000000000", "b'1' - 2, -1", "-(~YEAR(NOW())), error 1690"})
    void derivesResultTypeLikeMysql(String expression, String expectedReply) {
        first.executeAll("SET @u = 1.50");
        String reply = first.execute("SELECT " + expression + " FROM t WHERE id = 1");

        assertThat(reply).isEqualTo(expectedReply);
    }

    @Test
    void comparesAsciiVariableWithUnicodeVariable() {
        first.executeAll(
                "CREATE TABLE u (s VARCHAR(5) CHARACTER SET ascii)",
                "INSERT INTO u VALUES ('e')",
                "SET @literal = 'é'",
                "SELECT @ascii := s FROM u");
        String reply = first.execute("SELECT @ascii = @literal");

        assertThat(reply).isEqualTo("1");
    }

    @Test
    void keepsAccessModeOfNextTransactionAcrossSavepointAndAutocommit() {
        first.executeAll("SET autocommit = 0", "SET TRANSACTION READ ONLY", "SAVEPOINT a", "SET autocommit = 1");
        String reply = first.execute("INSERT INTO t (name) VALUES ('c')");

        assertThat(reply).isEqualTo("error 1792");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "INSERT INTO u (elapsed) VALUES (' 0\\t1') | error 1292",
                "SELECT n FROM u WHERE created <= '\\0' | error 1525"
            })
    void rejectsStringWithControlCharacterLikeMysql(String statement, String expectedReply) {
        first.executeAll(
                "CREATE TABLE u (n BIGINT NOT NULL, created DATETIME, elapsed TIME(3))",
                "INSERT INTO u (n) VALUES (1)");
        String reply = first.execute(statement);

        assertThat(reply).isEqualTo(expectedReply);
    }

    @Test
    void storesTimeOfDateWithZeroDay() {
        first.executeAll("CREATE TABLE u (elapsed TIME)");
        String reply = first.execute("INSERT INTO u VALUES ('20200100T030005')");

        assertThat(reply).isEqualTo("ok 1");
        assertThat(first.execute("SELECT elapsed FROM u")).isEqualTo("03:00:05");
    }

    /** Returns a session with the state of {@code first}, as a router restores it. */
    private TestSession moveFirstSession() {
        byte[] state = first.callSession(Session::exportState);
        second.updateSession(session -> session.importState(state));
        return second;
    }
}
