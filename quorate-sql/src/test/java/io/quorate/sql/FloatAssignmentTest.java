package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The text that a string column stores for a FLOAT. */
class FloatAssignmentTest extends EngineTestBase {
    @BeforeEach
    void createNumbers() {
        first.executeAll(
                "CREATE TABLE numbers (id INT PRIMARY KEY, f FLOAT, v VARCHAR(50), t TEXT, short VARCHAR(12))",
                "INSERT INTO numbers (id, f) VALUES (1, 0.1)");
    }

    /** The expected values are those of MySQL 8.4. */
    @ParameterizedTest
    @CsvSource({
        "VARCHAR(50), f, 0.10000000149011612",
        "CHAR(30), f, 0.10000000149011612",
        "TEXT, f, 0.1",
        "TEXT, COALESCE(f), 0.10000000149011612",
        "TEXT, MAX(f), 0.10000000149011612"
    })
    void insertsDigitsOfDoubleUnlessColumnIsCopiedToText(String type, String source, String expected) {
        first.executeAll(
                "CREATE TABLE texts (v %s)".formatted(type),
                "INSERT INTO texts SELECT %s FROM numbers".formatted(source));

        assertThat(first.execute("SELECT v FROM texts")).isEqualTo(expected);
    }

    @Test
    void updatesByTheSameRules() {
        first.executeAll("UPDATE numbers SET v = f, t = f");

        assertThat(first.execute("SELECT CONCAT(v, ' ', t) FROM numbers")).isEqualTo("0.10000000149011612 0.1");
    }

    @Test
    void refusesToRoundForShortColumn() {
        assertThat(first.execute("UPDATE numbers SET short = f")).contains("1235");
    }

    /** The expected values are those of MySQL 8.4. */
    @ParameterizedTest
    @CsvSource({
        "VARCHAR(50), f, 0.10000000149011612",
        "TEXT, f, 0.1",
        "TEXT, COALESCE(f), 0.10000000149011612",
        "VARCHAR(5), CONCAT(f), 0.1"
    })
    void generatesByTheSameRules(String type, String source, String expected) {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE texts (f FLOAT, v %s AS (%s) STORED)".formatted(type, source),
                "INSERT INTO texts (f) VALUES (0.1)");

        assertThat(first.execute("SELECT v FROM texts")).isEqualTo(expected);
    }

    @Test
    void keepsTheDigitsOfAnEarlierDefinition() {
        first.executeAll("CREATE TABLE texts (f FLOAT, v VARCHAR(50) AS (f) STORED)");
        engine.raiseGroupVersion();
        first.executeAll("INSERT INTO texts (f) VALUES (0.1)");

        assertThat(first.execute("SELECT v FROM texts")).isEqualTo("0.1");
    }
}
