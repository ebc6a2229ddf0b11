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

    private void assertKnownDifference(String statement, String expectedReply) {
        String reply = first.execute(statement);

        ExpectedFailure.assertStillFails(
                "bug-unchecked-constants-and-ambiguous-default",
                () -> assertThat(reply).isEqualTo(expectedReply));
    }
}
