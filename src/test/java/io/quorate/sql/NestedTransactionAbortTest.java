package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Error 1213 after a savepoint. SQLAlchemy then sends ROLLBACK TO SAVEPOINT, and can continue although that fails. */
class NestedTransactionAbortTest extends EngineTestBase {
    private static final String DEBIT = "UPDATE t SET n = n - 1 WHERE id = 1";
    private static final String CREDIT = "UPDATE t SET n = n + 1 WHERE id = 2";

    @ParameterizedTest
    @CsvSource({"BEGIN, false", "BEGIN, true", "SET autocommit = 0, false", "SET autocommit = 0, true"})
    void refusesRemainderOfOuterTransaction(String begin, boolean isFailover) {
        first.executeAll(begin, DEBIT, "SAVEPOINT outer_block", "SAVEPOINT inner_block");
        if (isFailover) {
            moveSession();
        } else {
            cutOver(EngineTestBase::addColumn);
        }

        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute("ROLLBACK TO inner_block")).isEqualTo("error 1305");
        assertThat(first.execute("SELECT 1")).isEqualTo("1");
        assertThat(first.execute("SAVEPOINT next_block")).isEqualTo("error 1213");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute("ROLLBACK TO outer_block")).isEqualTo("error 1305");
        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");

        first.executeAll(begin, DEBIT, CREDIT, "COMMIT");
        assertThat(second.execute("SELECT n FROM t ORDER BY id")).isEqualTo("-1; 1");
    }

    @Test
    void refusesRemainderAfterFailoverThatFollowsError() {
        engine.raiseGroupVersion();
        abortNestedBlock();

        moveSession();

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "BEGIN", "SET autocommit = 1"})
    void acceptsRetryAfterFailedRollbackToSavepoint(String firstStatement) {
        abortNestedBlock();
        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");

        first.executeAll(firstStatement);

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        first.executeAll(DEBIT, CREDIT, "COMMIT");
        assertThat(second.execute("SELECT n FROM t ORDER BY id")).isEqualTo("-1; 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "BEGIN", "SAVEPOINT other", DEBIT})
    void acceptsPlainRetry(String firstStatement) {
        abortNestedBlock();

        first.executeAll(firstStatement);

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        first.executeAll(CREDIT, "COMMIT");
    }

    @Test
    void forgetsAbortAtReset() {
        abortNestedBlock();

        first.updateSession(Session::reset);

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        first.executeAll(CREDIT);
    }

    @Test
    void acceptsRetryOfBlockThatIsTheWholeTransaction() {
        first.executeAll("SET autocommit = 0", "SAVEPOINT s", DEBIT);
        cutOver(EngineTestBase::addColumn);
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");

        first.executeAll("SAVEPOINT s", DEBIT, CREDIT, "COMMIT");
    }

    /** The expected replies are those of MySQL 8.4. */
    @Test
    void beginsNewTransactionAfterDeadlock() {
        first.executeAll("SET autocommit = 0", DEBIT, "SAVEPOINT s");
        second.executeAll("BEGIN", CREDIT);
        var blocked = second.startStatement(DEBIT);
        waitForState(2, "Waiting for row lock; blocked by 1");

        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(getSummary(blocked)).isEqualTo("ok 1");
        second.executeAll("ROLLBACK");

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        first.executeAll(CREDIT, "COMMIT");
    }

    private void abortNestedBlock() {
        first.executeAll("SET autocommit = 0", DEBIT, "SAVEPOINT s");
        cutOver(EngineTestBase::addColumn);
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
    }

    /** Replaces {@code first} with a session that has the state that a router carries to another node. */
    private void moveSession() {
        byte[] state = first.callSession(Session::exportState);
        byte[] statementState = first.callSession(Session::exportStatementState);
        boolean wasInTransaction = first.callSession(Session::hasTransactionState);
        first.updateSession(Session::close);
        first = engine.openSession();
        first.updateSession(session -> {
            session.importState(state);
            if (statementState != null) {
                session.importStatementState(statementState);
            }
            session.setTransactionLost(wasInTransaction);
        });
    }
}
