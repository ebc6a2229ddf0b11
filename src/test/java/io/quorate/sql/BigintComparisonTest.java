package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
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
        String sum = first.execute("SELECT SUM(id) FROM large WHERE n IN (SELECT 1.5e18)");

        ExpectedFailure.assertStillFails(
                "bug-bigint-compared-with-double", () -> assertThat(sum).isEqualTo("1"));
    }
}
