package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected replies are those of MySQL 8.4. */
class OpenSqlDifferenceTest extends EngineTestBase {
    @BeforeEach
    void raiseGroupVersion() {
        engine.raiseGroupVersion();
    }

    @Test
    void rejectsCheckWithNumberThatIsNoDate() {
        assertKnownDifference("CREATE TABLE u (d DATE, CHECK (d IN (20200101, 5)))", "error 1292");
    }

    @Test
    void rejectsAmbiguousDefaultInAliasedUpsert() {
        first.executeAll("CREATE TABLE u (id INT PRIMARY KEY, d INT DEFAULT 7)");

        assertKnownDifference("INSERT INTO u VALUES (1, 1) AS n ON DUPLICATE KEY UPDATE d = DEFAULT(d)", "error 1052");
    }

    @Test
    void roundsBigintForListWithFractionalString() {
        first.executeAll(
                "CREATE TABLE u (n BIGINT)", "INSERT INTO u VALUES (1500000000000000000), (1500000000000000001)");

        assertKnownDifference("SELECT COUNT(*) FROM u WHERE n IN ('2.5', 1.5e18, 3e0)", "2");
    }

    @Test
    void rejectsHighPriorityInDerivedTable() {
        assertKnownDifference(
                "SELECT a.v, b.v FROM ((SELECT 2 AS v)) a CROSS JOIN ((SELECT HIGH_PRIORITY 0 AS v)) AS b ORDER BY 1, 2",
                "error 1234");
    }

    @Test
    void keepsTypeOfUserVariableFromPreparation() {
        first.executeAll(
                "CREATE TABLE u (n BIGINT)",
                "INSERT INTO u VALUES (1500000000000000000), (1500000000000000001)",
                "SET @d = 5");
        var statement = first.prepare("SELECT SUM(n = @d) FROM u");
        first.executeAll("SET @d = 1.5e18");

        assertDifferentReply(first.execute(statement), "1");
    }

    @ParameterizedTest
    @CsvSource({"INT UNSIGNED, 1, UNSIGNED INTEGER", "BIGINT, 5000000000, INTEGER"})
    void keepsSignednessOfIntegerInJson(String type, long value, String expectedTypeName) {
        first.executeAll(
                "CREATE TABLE u (n " + type + ", doc JSON)",
                "INSERT INTO u (n) VALUES (" + value + ")",
                "UPDATE u SET doc = JSON_ARRAY(n)");
        String reply = first.execute("SELECT JSON_TYPE(doc->'$[0]') FROM u");

        ExpectedFailure.assertStillFails(
                "bug-json-integer-loses-signedness", () -> assertThat(reply).isEqualTo(expectedTypeName));
    }

    @Test
    void matchesNoTimeWithIndexedNumberOfUnion() {
        first.executeAll(
                "CREATE TABLE u (id INT PRIMARY KEY, b BIGINT, tm TIME, KEY (b))",
                "INSERT INTO u VALUES (1, 1, '00:00:01'), (2, 20200102, '01:00:00'), (3, 3, '00:00:03'), (4, 0, '00:00:00')");
        String reply =
                first.execute("SELECT COUNT(*) FROM u o WHERE tm IN (SELECT b FROM u WHERE id < 3 UNION SELECT 'x')");

        ExpectedFailure.assertStillFails(
                "bug-in-union-compares-common-type", () -> assertThat(reply).isEqualTo("0"));
    }

    private void assertKnownDifference(String statement, String expectedReply) {
        assertDifferentReply(first.execute(statement), expectedReply);
    }

    private static void assertDifferentReply(String reply, String expectedReply) {
        ExpectedFailure.assertStillFails(
                "bug-unchecked-constants-and-ambiguous-default",
                () -> assertThat(reply).isEqualTo(expectedReply));
    }
}
