package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Error 1290 tells a client without a router that it can repeat its transaction. */
class ImplicitCommitRefusalTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "START TRANSACTION WITH CONSISTENT SNAPSHOT",
                "LOCK TABLES t WRITE",
                "FLUSH TABLES WITH READ LOCK",
                "CREATE TABLE other (id INT PRIMARY KEY)"
            })
    void reportsAnUnknownOutcomeIfAStepDownFollowsTheImplicitCommit(String statement) {
        first.executeAll("BEGIN", "UPDATE t SET n = 7 WHERE id = 1");
        log.pauseCommits();
        var reply = first.startStatement(statement);
        Polling.waitUntil("the commit is submitted", () -> log.getPendingCount() == 1);

        log.endEpoch();
        log.resumeCommits();

        assertThat(getSummary(reply)).isEqualTo("error 1180");
        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1290");
        log.startNextEpoch();
        assertThat(engine.openSession().execute("SELECT n FROM t WHERE id = 1")).isEqualTo("7");
    }

    @Test
    void refusesAStatementThatHasCommittedNoWrite() {
        first.executeAll("BEGIN", "UPDATE t SET n = 7 WHERE id = 1", "BEGIN");
        log.stepDown();

        assertThat(first.execute("CREATE TABLE other (id INT PRIMARY KEY)")).isEqualTo("error 1290");
    }
}
