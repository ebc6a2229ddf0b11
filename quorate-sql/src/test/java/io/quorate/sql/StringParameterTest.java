package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import java.math.BigDecimal;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A parameter that is bound as a string has the type of its context. The expected replies are those of MySQL 8.4. */
class StringParameterTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            DECIMAL(12,2);  10.10;               c = c * ?;                             1.15;       11.62
            DECIMAL(12,2);  0;                   c = ? * ?;                             10.10 1.15; 11.62
            DECIMAL(12,2);  10.10;               c = ROUND(c * ?, 2);                   0.25;       2.53
            DECIMAL(12,2);  0;                   c = ROUND(?, 2);                       1.005;      1.01
            DECIMAL(12,2);  10.10;               c = LEAST(c, ?);                       9.50;       9.50
            DECIMAL(12,2);  0.30;                c = c - ? WHERE c - ? >= 0.20;         0.10 0.10;  0.20
            DECIMAL(36,18); 0.123456789012345678; c = c + ?;                            1000.1;     1000.223456789012345678
            INT;            10;                  c = GREATEST(c, ?);                    9;          10
            INT;            10;                  c = GREATEST(?, ?);                    9 11;       11
            INT;            10;                  c = 0 WHERE IFNULL(c, ?) > ?;          0 9;        0
            INT;            10;                  c = 0 WHERE IF(id, c, ?) BETWEEN ? AND ?; 0 9 11;  0
            INT;            10;                  c = c * ?;                             0.25;       3
            BIGINT;         1500000000000000001; c = c + ?;                             1;          1500000000000000002
            BIGINT;         1500000000000000001; c = c + ?;                             -2;         1499999999999999999
            VARCHAR(9);     123456;              c = LEFT(c, ?);                        1.5;        12
            DATETIME;       20200102030405;      c = GREATEST(c, ?);                    2020-1-10;  2020-01-10 00:00:00
            """)
    void storesValueOfDerivedType(String type, String value, String clause, String parameters, String expectedValue) {
        first.executeAll(
                "CREATE TABLE p (id INT PRIMARY KEY, c " + type + ")", "INSERT INTO p VALUES (1, " + value + ")");

        first.execute(
                first.prepare("UPDATE p SET " + clause),
                Arrays.stream(parameters.split(" ")).map(Text::of).toArray());

        assertThat(first.execute("SELECT c FROM p")).isEqualTo(expectedValue);
    }

    @Test
    void convertsEachExecutionOfCachedPlanByItsOwnValue() {
        PreparedStatement query = first.prepare("SELECT CONCAT(id + ?) FROM t WHERE id = 1");

        for (int round = 0; round < 2; round++) {
            assertThat(first.execute(query, Text.of("9007199254740992"))).isEqualTo("9007199254740993");
            assertThat(first.execute(query, Text.of("0.5"))).isEqualTo("1.5" + "0".repeat(29));
            assertThat(first.execute(query, Text.of("1e100"))).isEqualTo("error 1235");
            assertThat(first.execute(query, Text.of("2x"))).isEqualTo("3");
            assertThat(first.execute(query, new Binary(new byte[] {'7'}))).isEqualTo("8");
            assertThat(first.execute(query, 2L)).isEqualTo("3");
            assertThat(first.execute(query, 0.25)).isEqualTo("1.25");
            assertThat(first.execute(query, (Object) null)).isEqualTo("NULL");
        }
    }

    @Test
    void sharesNoPlanWithTextStatement() {
        String text = "UPDATE t SET n = GREATEST(n, %s) WHERE id = %s";
        for (int round = 0; round < 2; round++) {
            first.executeAll("UPDATE t SET n = 10", text.formatted("'9'", "1"));
            first.execute(first.prepare(text.formatted("?", "?")), Text.of("9"), 2L);

            assertThat(first.execute("SELECT n FROM t ORDER BY id")).isEqualTo("9; 10");
        }
    }

    @Test
    void derivesNoTypeFromValueOfOtherParameter() {
        assertThat(first.execute(first.prepare("SELECT GREATEST(?, ?)"), 10L, Text.of("9")))
                .isEqualTo("9");
    }

    @Test
    void derivesTypeFromSiblingBeforeItsParameterWidensIt() {
        assertThat(first.execute(
                        first.prepare("SELECT ? / (id + ?) FROM t WHERE id = 1"), Text.of("1"), Text.of("0.5")))
                .isEqualTo("0.6667");
    }

    /** MySQL stores 3 for the second execution. */
    @Test
    void refusesQuotientThatMysqlTruncates() {
        PreparedStatement update = first.prepare("UPDATE t SET n = ? / ? WHERE id = 1");

        assertThat(first.execute(update, Text.of("8"), Text.of("2"))).isEqualTo("ok 1");
        assertThat(first.execute(update, Text.of("7"), Text.of("2"))).isEqualTo("error 1235");
        assertThat(first.execute("SELECT n FROM t WHERE id = 1")).isEqualTo("4");
    }

    @Test
    void keepsDigitsBesideNullOperand() {
        first.executeAll(
                "CREATE TABLE p (id INT PRIMARY KEY, b BIGINT)", "INSERT INTO p VALUES (1, 1500000000000000001)");

        assertThat(first.execute(first.prepare("UPDATE p SET b = COALESCE(b + ?, b)"), (Object) null))
                .isEqualTo("ok 0");
    }

    @Test
    void derivesTypesInUpsertAndInsertedQuery() {
        first.executeAll("CREATE TABLE p (id INT PRIMARY KEY, d DECIMAL(12,2))", "INSERT INTO p VALUES (1, 10.10)");
        Text factor = Text.of("1.15");

        first.execute(first.prepare("INSERT INTO p VALUES (1, 0) ON DUPLICATE KEY UPDATE d = d * ?"), factor);
        first.execute(first.prepare("INSERT INTO p SELECT 2, ? * ?"), new BigDecimal("10.10"), factor);
        first.execute(first.prepare("INSERT INTO p VALUES (3, ? * ?)"), Text.of("10.10"), factor);

        assertThat(first.execute("SELECT d FROM p")).isEqualTo("11.62; 11.62; 11.62");
    }

    @Test
    void readsOneRowByKeyThatIsBoundAsString() {
        assertThat(first.execute(first.prepare("EXPLAIN SELECT * FROM t WHERE id = ?"), Text.of("2")))
                .contains("|const|PRIMARY|");
    }

    @Test
    void reportsInvalidNumberOnlyIfItIsEvaluated() {
        PreparedStatement update = first.prepare("UPDATE t SET n = IF(? = '', n, n + ?)");

        assertThat(first.execute(update, Text.of(""), Text.of(""))).isEqualTo("ok 0");
        assertThat(first.execute(update, Text.of("7x"), Text.of("7x"))).isEqualTo("error 1292");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"n & ~?; 4", "n / ?; 1.5x", "IF(id, ?, 0.5); 7x", "COALESCE(?, NOW()); x"})
    void refusesResultThatCannotBeMatched(String expression, String parameter) {
        assertThat(first.execute(first.prepare("SELECT " + expression + " FROM t"), Text.of(parameter)))
                .isEqualTo("error 1235");
    }
}
