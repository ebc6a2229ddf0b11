package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    private void assertKnownDifference(String statement, String expectedReply) {
        assertDifferentReply(first.execute(statement), expectedReply);
    }

    private static void assertDifferentReply(String reply, String expectedReply) {
        ExpectedFailure.assertStillFails(
                "bug-unchecked-constants-and-ambiguous-default",
                () -> assertThat(reply).isEqualTo(expectedReply));
    }
}
