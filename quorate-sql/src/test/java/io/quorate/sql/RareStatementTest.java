package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected replies are those of MySQL 8.4. */
class RareStatementTest extends EngineTestBase {
    @Test
    void ignoresTrailingNul() {
        String reply = first.execute("SELECT 1\0");

        assertThat(reply).isEqualTo("1");
        assertThat(first.execute(first.prepare("SELECT 1\0 ;"))).isEqualTo("1");
        assertThat(first.execute("SELECT 1\0\0")).isEqualTo("error 1064");
        assertThat(first.execute("\0")).isEqualTo("error 1065");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INT NOT NULL", "ENUM('1') NOT NULL"})
    void refusesMissingDefaultDespiteIgnore(String type) {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, c " + type + ", n INT)", "INSERT INTO u VALUES (1, 1, 1)");

        assertThat(first.execute("UPDATE IGNORE u SET n = DEFAULT(c)")).isEqualTo("error 1364");
    }

    @Test
    void keepsLiteralsThatDetermineTypes() {
        first.executeAll(
                "CREATE TABLE u (s CHAR(40) PRIMARY KEY)",
                "INSERT INTO u VALUES (CONVERT_TZ('2020-01-02 03:04:05', '+00:00', '+01:00'))");

        assertThat(first.execute("SELECT s FROM u")).isEqualTo("2020-01-02 04:04:05");
        assertThat(first.execute("UPDATE u SET s = 2 * -9223372036854775808")).isEqualTo("error 1690");
        assertThat(first.execute("INSERT INTO u VALUES (-9223372036854775808), (9223372036854775808)"))
                .isEqualTo("ok 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATE'2020-01-01'", "'2020-01-01'", "'10:11:12    '"})
    void computesNoDifferenceOfDateAndDateTime(String date) {
        assertThat(first.execute("SELECT TIMEDIFF('2020-01-01 10:00:00', " + date + ") IS NULL"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COALESCE(delivery_time, due_date)",
                "IF(id = 1, due_date, delivery_time)",
                "IFNULL(delivery_time, IF(id = 1, due_date, NOW()))",
                "20200103",
                "'20200103'"
            })
    void computesDifferenceOfSelectedDateAndDate(String date) {
        first.execute("CREATE TABLE orders (id INT PRIMARY KEY, due_date DATE, delivery_time DATETIME)");
        first.execute("INSERT INTO orders VALUES (1, '2020-01-03', NULL)");

        assertThat(first.execute("SELECT CONCAT(TIMEDIFF(%s, DATE'2020-01-01')) FROM orders".formatted(date)))
                .isEqualTo("48:00:00");
        assertThat(first.execute("SELECT TIMEDIFF(%s, NOW()) IS NULL FROM orders".formatted(date)))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            tm, s + INTERVAL 1 DAY; none
            SUBDATE(s, 1), tm; none
            s + INTERVAL 1 DAY, s; none
            s + INTERVAL 1 DAY, s - INTERVAL 1 DAY; 48:00:00
            """)
    void readsDateArithmeticOnTextAsDateInTimeDifference(String operands, String expectedDifference) {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (tm TIME, s VARCHAR(20))", "INSERT INTO u VALUES ('10:00:00', '2020-01-02')");

        assertThat(first.execute("SELECT IFNULL(LEFT(TIMEDIFF(%s), 8), 'none') FROM u".formatted(operands)))
                .isEqualTo(expectedDifference);
    }

    @Test
    void computesNoDifferenceOfNumbersBeyondTimeRange() {
        assertThat(first.execute("SELECT TIMEDIFF(20200102, 20200102) IS NULL")).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
                    tm, COALESCE(tm, dt); none
                    tm, IF(id = 1, tm, d); none
                    dt, COALESCE(tm, dt); -838:59:59
                    tm, '2020-01-02'; 09:39:40
                    tm, '1999-12-31'; none
                    tm, 8390000; none
                    tm, 8385959; -828:59:59
                    d, 200102; 24:00:00
                    d, '2020/01/02'; 24:00:00
                    """)
    void readsOperandsOfTimeDifferenceAsMysql(String operands, String expectedDifference) {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, tm TIME, d DATE, dt DATETIME)",
                "INSERT INTO u VALUES (1, '10:00:00', '2020-01-03', '2001-01-02 01:02:03')");

        assertThat(first.execute("SELECT IFNULL(CONCAT(TIMEDIFF(%s)), 'none') FROM u".formatted(operands)))
                .isEqualTo(expectedDifference);
    }

    @Test
    void readsUnusualTimes() {
        assertThat(first.execute("SELECT TIMEDIFF('10:11:12    ', '09:00:00') IS NULL"))
                .isEqualTo("1");
        assertThat(first.execute("SELECT HOUR(TIME'838:59:59.0000001')")).isEqualTo("838");
    }

    @Test
    void takesSnapshotAtQueryOfInformationSchema() {
        first.executeAll("BEGIN", "SELECT COUNT(*) FROM information_schema.tables");
        second.executeAll("DELETE FROM t");

        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tables WHERE 1 = 0", "tables LIMIT 0", "tables HAVING 0", "keywords"})
    void takesNoSnapshotAtMetadataQueryThatReadsNoRow(String source) {
        first.executeAll("BEGIN", "SELECT * FROM information_schema." + source);
        second.executeAll("DELETE FROM t");

        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0x14", "20"})
    void refusesTwoDigitYearInSubquery(String year) {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (y YEAR)", "INSERT INTO u VALUES (2020), (2001)");

        assertThat(first.execute("SELECT y FROM u WHERE y IN (SELECT 2020)")).isEqualTo("2020");
        assertThat(first.execute("SELECT y FROM u WHERE y NOT IN (SELECT " + year + ")"))
                .isEqualTo("error 1235");
    }

    @Test
    void comparesYearWithAssignedTwoDigitYear() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (y YEAR)", "INSERT INTO u VALUES (2001)");

        assertThat(first.execute("SELECT y = (@v := 1) FROM u")).isEqualTo("1");
        assertThat(first.execute("SELECT @v, (@w := 70) < y, y BETWEEN (@w := 2) AND 2010, y IN (@w := 1) FROM u"))
                .isEqualTo("1|1|0|1");
        assertThat(first.execute("SELECT y IN (@w := 1, 2020), y + 0 = (@w := 1) FROM u"))
                .isEqualTo("0|0");
    }

    @Test
    void reportsInvalidDateOfInsertSelectAsInvalidData() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (id INT PRIMARY KEY, d DATE)", "INSERT INTO u VALUES (1, '2020-01-02')");

        assertThat(first.execute("INSERT INTO t (n) SELECT id FROM u WHERE d < 'abc'"))
                .isEqualTo("error 1292");
        assertThat(first.execute("INSERT IGNORE INTO t (n) SELECT id FROM u WHERE d < 'abc'"))
                .isEqualTo("error 1525");
    }

    @Test
    void takesSnapshotAtMetadataQuery() {
        first.executeAll("BEGIN");
        assertThat(first.execute("SHOW TABLES")).isEqualTo("t");
        second.executeAll("DELETE FROM t");
        String rowCount = first.execute("SELECT COUNT(*) FROM t");

        assertThat(rowCount).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET autocommit = 0", "BEGIN; DELETE FROM t WHERE 0"})
    void takesSnapshotAtMetadataQueryThatDoesNotFollowBegin(String statements) {
        first.executeAll(statements.split("; ", -1));
        first.executeAll("SHOW TABLES");
        second.executeAll("DELETE FROM t");
        String rowCount = first.execute("SELECT COUNT(*) FROM t");

        ExpectedFailure.assertStillFails(
                "bug-rare-statement-differences", () -> assertThat(rowCount).isEqualTo("2"));
    }
}
