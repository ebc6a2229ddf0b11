package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
                    k IN (1.5e18, 2); 1
                    n BETWEEN 2e0 AND 1.5e18; 1
                    n BETWEEN 2 AND 1.5e18; 3
                    n BETWEEN 2.5e0 AND 1.5e18; 3
                    (n BETWEEN NULL AND 1.5e18) IS NULL; 3
                    """)
    void roundsColumnUnlessAllConstantsAreConverted(String condition, String expectedSum) {
        assertThat(first.execute("SELECT SUM(id) FROM large WHERE " + condition))
                .isEqualTo(expectedSum);
    }

    @ParameterizedTest
    @CsvSource({"'n IN (?, ?)', 3", "'k IN (?, ?)', 1", "n BETWEEN ? AND ?, 3"})
    void roundsUnindexedColumnForListOfParameters(String condition, String expectedSum) {
        assertThat(first.execute(first.prepare("SELECT SUM(id) FROM large WHERE " + condition), 2.0, 1.5e18))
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
            k = @d; 1
            k IN (@d); 1
            """)
    void roundsUnindexedColumnForUserVariable(String condition, String expectedSum) {
        first.executeAll("SET @d = 1.5e18");

        assertThat(first.execute("SELECT SUM(id) FROM large WHERE " + condition))
                .isEqualTo(expectedSum);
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
