package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected replies are those of MySQL 8.4. */
class BigintComparisonTest extends EngineTestBase {
    @BeforeEach
    void createTable() {
        first.executeAll(
                "CREATE TABLE large (id INT PRIMARY KEY, n BIGINT, k BIGINT UNSIGNED, KEY (k))",
                "INSERT INTO large VALUES (1, 1500000000000000000, n), (2, 1500000000000000001, n)");
    }

    @ParameterizedTest
    @CsvSource({
        "n = 1.5e18, 1",
        "n > 1.5e18, 2",
        "1.5e18 >= n, 1",
        "k <> 1.5e18, 2",
        "k > 1.5e18, 2",
        "n + 0 = 1.5e18, 3",
        "'n IN (1.5e18, 2e0)', 1"
    })
    void roundsNoColumnForComparisonWithOneConstant(String condition, String expectedSum) {
        assertThat(first.execute("SELECT SUM(id) FROM large WHERE " + condition))
                .isEqualTo(expectedSum);
    }

    @Test
    void roundsColumnForListThatIsNotConstant() {
        assertThat(first.execute("SELECT SUM(id) FROM large WHERE n IN (1.5e18, id)"))
                .isEqualTo("3");
    }

    @Test
    void roundsNoColumnForConstantSubquery() {
        assertThat(first.execute("SELECT SUM(id) FROM large WHERE n IN (SELECT 1.5e18)"))
                .isEqualTo("1");
        assertThat(first.execute("SELECT SUM(id) FROM large WHERE n NOT IN (SELECT '1500000000000000000')"))
                .isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
                    n IN (1.5e18, 2); 3
                    n IN (1.5e18, 2.0); 3
                    n IN (1.5e18, NULL); 3
                    n IN (1.5e18, 2.5e0); 3
                    n IN (1.5e18, 1e19); 3
                    n IN (1.5e18, '2'); 1
                    n BETWEEN 2e0 AND 1.5e18; 1
                    n BETWEEN 2 AND 1.5e18; 3
                    n BETWEEN 2.5e0 AND 1.5e18; 3
                    (n BETWEEN NULL AND 1.5e18) IS NULL; 3
                    """)
    void roundsColumnUnlessAllConstantsAreConverted(String condition, String expectedSum) {
        assertThat(first.execute("SELECT SUM(IF(" + condition + ", id, 0)) FROM large"))
                .isEqualTo(expectedSum);
    }

    @ParameterizedTest
    @CsvSource({"'n IN (?, ?)', 3", "n BETWEEN ? AND ?, 3"})
    void roundsColumnForListOfParameters(String condition, String expectedSum) {
        assertThat(first.execute(first.prepare("SELECT SUM(IF(" + condition + ", id, 0)) FROM large"), 2.0, 1.5e18))
                .isEqualTo(expectedSum);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            n = @d; 3
            @d >= n; 3
            n IN (@d); 3
            n IN (@d, 1.5e18, 3e0); 3
            n BETWEEN 2e0 AND @d; 3
            NULLIF(n, @d) IS NULL; 3
            """)
    void roundsColumnForUserVariable(String condition, String expectedSum) {
        first.executeAll("SET @d = 1.5e18");

        assertThat(first.execute("SELECT SUM(IF(" + condition + ", id, 0)) FROM large"))
                .isEqualTo(expectedSum);
    }

    /** This is MySQL's answer with an index. Without one, it rounds the column as in a select list. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s IN (1.5e18, 2)",
                "%s IN (1.5e18, NULL)",
                "%s IN (1.5e18, 2.5e0)",
                "%s BETWEEN 2 AND 1.5e18",
                "%s = @d",
                "@d >= %s",
                "%s IN (@d)",
                "%s BETWEEN 2e0 AND @d"
            })
    void roundsNoColumnInConditionThatIndexCouldAnswer(String condition) {
        first.executeAll("SET @d = 1.5e18");

        for (String column : List.of("n", "k")) {
            String query = "SELECT SUM(id) FROM large WHERE " + condition.formatted(column);
            assertThat(first.execute(query)).as(query).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOT (%s IN (1.5e18, 2))",
                "%s NOT BETWEEN 2 AND 1.5e18",
                "%s IN (1.5e18, 2) IS NOT TRUE",
                "%s IN (1.5e18, 2) IS FALSE",
                "(%s NOT IN (1.5e18, NULL)) IS NULL",
                "%s <> @d",
                "%s > @d"
            })
    void matchesOtherRowsWithNegation(String condition) {
        first.executeAll("SET @d = 1.5e18");

        for (String column : List.of("n", "k")) {
            String query = "SELECT SUM(id) FROM large WHERE " + condition.formatted(column);
            assertThat(first.execute(query)).as(query).isEqualTo("2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"n IN (?, ?)", "k IN (?, ?)", "n BETWEEN ? AND ?", "k BETWEEN ? AND ?"})
    void roundsNoColumnForParametersThatIndexCouldAnswer(String condition) {
        assertThat(first.execute(first.prepare("SELECT SUM(id) FROM large WHERE " + condition), 2.0, 1.5e18))
                .isEqualTo("1");
    }

    @Test
    void roundsColumnForNullIfOfParameter() {
        assertThat(first.execute(first.prepare("SELECT SUM(id) FROM large WHERE NULLIF(n, ?) IS NULL"), 1.5e18))
                .isEqualTo("3");
    }

    @ParameterizedTest
    @CsvSource({"1.8e19", "1.5e18"})
    void roundsColumnBesideNullBoundOnlyInSignedRange(String bound) {
        first.executeAll("INSERT INTO large VALUES (4, 0, 18000000000000000001)");

        assertThat(first.execute("SELECT SUM(id) FROM large WHERE k NOT BETWEEN NULL AND " + bound))
                .isEqualTo("4");
    }

    @Test
    void roundsColumnForNullIfOfConstantOutOfRange() {
        first.executeAll("INSERT INTO large VALUES (4, 9223372036854775807, n)");

        assertThat(first.execute("SELECT SUM(id) FROM large WHERE NULLIF(n, 9223372036854775807e0) IS NULL"))
                .isEqualTo("4");
    }
}
