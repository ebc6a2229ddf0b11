package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.Session;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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
    @ValueSource(strings = {"ROLLBACK", "BEGIN"})
    void acceptsRetryThatEndsTransaction(String firstStatement) {
        abortNestedBlock();

        first.executeAll(firstStatement);

        assertThat(first.execute("ROLLBACK TO s")).isEqualTo("error 1305");
        first.executeAll(CREDIT, "COMMIT");
    }

    @ParameterizedTest
    @MethodSource("listHandlers")
    void refusesRemainderAfterHandler(String begin, int failoverCount, String handlerStatement) {
        engine.raiseGroupVersion();
        first.executeAll(begin, DEBIT, "SAVEPOINT s");
        if (failoverCount == 0) {
            cutOver(EngineTestBase::addColumn);
        } else {
            moveSession();
        }
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");

        assertThat(first.execute(handlerStatement)).isEqualTo("error 1213");
        if (failoverCount == 2) {
            first.executeAll("SELECT 1");
            moveSession();
        }

        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute("ROLLBACK TO s")).isIn("error 1305", "error 1213");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        assertThat(second.execute("SELECT n FROM t ORDER BY id")).isEqualTo("0; 0");
        first.executeAll(DEBIT, CREDIT, "COMMIT");
    }

    static Stream<Arguments> listHandlers() {
        return Stream.of("BEGIN", "SET autocommit = 0")
                .flatMap(begin -> Stream.of(0, 1, 2)
                        .flatMap(failoverCount -> Stream.of(
                                        "SELECT n FROM t", CREDIT, "SAVEPOINT other", "LOCK TABLES t READ")
                                .map(handler -> Arguments.of(begin, failoverCount, handler))));
    }

    @Test
    void refusesRemainderAfterHandlerOfFailedSavepoint() {
        engine.raiseGroupVersion();
        first.executeAll("BEGIN", DEBIT);
        moveSession();
        assertThat(first.execute("SAVEPOINT s")).isEqualTo("error 1213");

        assertThat(first.execute("SELECT n FROM t")).isEqualTo("error 1213");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
    }

    @Test
    void refusesRemainderAfterSavepointThatMeetsCutOver() {
        first.executeAll("BEGIN", DEBIT);
        cutOver(EngineTestBase::addColumn);
        first.execute("SAVEPOINT s");

        assertThat(first.execute("SELECT n FROM t")).isEqualTo("error 1213");
        assertThat(first.execute(CREDIT)).isEqualTo("error 1213");
    }

    @ParameterizedTest
    @CsvSource({"SAVEPOINT s, COMMIT", "SAVEPOINT s;RELEASE SAVEPOINT s, " + CREDIT, "SELECT 1, " + CREDIT})
    void acceptsPlainRetryAfterErrorOutsideNestedBlock(String statements, String failingStatement) {
        engine.raiseGroupVersion();
        for (boolean isFailover : new boolean[] {false, true}) {
            first.executeAll("SET autocommit = 0", DEBIT);
            first.executeAll(statements.split(";", -1));
            if (isFailover) {
                moveSession();
            } else {
                cutOver(EngineTestBase::addColumn);
            }
            assertThat(first.execute(failingStatement)).isEqualTo("error 1213");

            first.executeAll(DEBIT, CREDIT, "COMMIT");
        }

        assertThat(second.execute("SELECT n FROM t ORDER BY id")).isEqualTo("-2; 2");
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
        boolean wasInTransaction =
                first.callSession(session -> session.hasLostTransaction() || session.hasTransactionState());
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
