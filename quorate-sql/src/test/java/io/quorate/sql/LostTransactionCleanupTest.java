package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.SqlException;
import io.quorate.sql.api.Session;
import io.quorate.testing.Polling;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements with which drivers and pools restore a session, after a failover or cut-over has ended its transaction. */
class LostTransactionCleanupTest extends EngineTestBase {
    private static final String INCREMENT = "UPDATE t SET n = n + 1";

    @BeforeEach
    void beginTransaction() {
        engine.raiseGroupVersion();
        first.executeAll("SET autocommit = 0", INCREMENT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SET sql_select_limit = 2;                               SELECT @@sql_select_limit;                 2
            SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT @@transaction_isolation;            READ-COMMITTED
            USE information_schema;                                 SELECT DATABASE();                         information_schema
            SELECT RELEASE_LOCK('job');                             SELECT IS_FREE_LOCK('job');                1
            DO RELEASE_ALL_LOCKS();                                 SELECT IS_FREE_LOCK('job');                1
            """)
    void changesSessionAndKeepsLossPending(String statement, String query, String expected) {
        first.executeAll("SET sql_select_limit = 1", "DO GET_LOCK('job', 0)");
        loseTransaction();

        first.executeAll(statement);

        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        assertThat(first.execute(query)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, " + INCREMENT, "false, " + INCREMENT, "true, SELECT * FROM t"})
    void closesConnectionThatIsReusedWithoutAutocommit(boolean isFailover, String statement) {
        if (isFailover) {
            loseTransaction();
        } else {
            cutOver(EngineTestBase::addColumn);
        }
        assertThat(first.execute("SET autocommit = 1")).isEqualTo("error 1213");
        first.executeAll("ROLLBACK", "SELECT 1", "BEGIN", INCREMENT, "COMMIT");

        assertThat(first.execute(statement)).isEqualTo("error 1290");

        Polling.waitUntil(
                "the session is closed",
                () -> second.execute("SELECT id FROM information_schema.processlist WHERE id = 1")
                        .isEmpty());
    }

    @Test
    void doesNotMoveSessionWhoseAutocommitWasNotRestored() {
        loseTransaction();
        assertThat(first.execute("SET autocommit = 1")).isEqualTo("error 1213");
        byte[] state = first.callSession(Session::exportStatementState);

        assertThatThrownBy(() -> second.updateSession(session -> session.importStatementState(state)))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("SET autocommit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET autocommit = 0", "SET autocommit = 1"})
    void acceptsRetryThatSetsAutocommit(String firstStatement) {
        loseTransaction();
        assertThat(first.execute("SET autocommit = 1")).isEqualTo("error 1213");

        first.executeAll(firstStatement, INCREMENT, "SET autocommit = 1");

        assertThat(second.execute("SELECT SUM(n) FROM t")).isEqualTo("2");
    }

    @Test
    void acceptsStatementAfterReset() {
        loseTransaction();
        assertThat(first.execute("SET autocommit = 1")).isEqualTo("error 1213");

        first.updateSession(Session::reset);

        first.executeAll(INCREMENT);
    }

    @Test
    void acceptsRetryAfterFailedStatementThatKeepsAutocommitOff() {
        loseTransaction();
        assertThat(first.execute("SET autocommit = 0")).isEqualTo("error 1213");

        first.executeAll(INCREMENT, "COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET autocommit = 1", "BEGIN"})
    void discardsTransactionAfterFailedSavepoint(String statement) {
        loseTransaction();
        assertThat(first.execute("SAVEPOINT s")).isEqualTo("error 1213");

        first.executeAll(statement, INCREMENT, "COMMIT");
    }

    private void loseTransaction() {
        first.executeAll("ROLLBACK");
        first.updateSession(session -> session.setTransactionLost(true));
    }
}
