package io.quorate.sql;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.commit.CommitTag;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.Session;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.Polling;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTest extends EngineTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            READER; SELECT COUNT(*) FROM t; 2
            READER; DELETE FROM t; error 1142
            READER; SELECT * FROM t FOR SHARE; error 1142
            READER; LOCK TABLES t READ; error 1142
            READER; LOCK TABLES t WRITE; error 1142
            WRITER; DELETE FROM t; ok 2
            WRITER; TRUNCATE t; error 1142
            WRITER; /*!50000 DROP TABLE t */; error 1142
            WRITER; KILL 1; error 1095
            """)
    void enforcesRole(Role role, String statement, String expected) {
        assertThat(engine.openSession(role).execute(statement)).isEqualTo(expected);
    }

    @Test
    void plansPreparedStatementForEachParameterType() {
        PreparedStatement statement = first.prepare("SELECT id + ? FROM t WHERE id = ? LIMIT ?");
        assertThat(first.execute(statement, 1L, 1L, 1L)).isEqualTo("2");
        assertThat(first.execute(statement, new BigDecimal("0.50"), Text.of("2"), 1.0))
                .isEqualTo("2.50");
        assertThat(first.execute(statement, new BigDecimal("0.125"), Text.of("2"), 1.0))
                .isEqualTo("2.125");
        assertThat(first.execute(statement, null, 2.0, 1L)).isEqualTo("NULL");
    }

    @Test
    void runsPreparedStatementInDatabaseOfItsPreparation() {
        PreparedStatement statement = first.prepare("SELECT COUNT(*) FROM t");
        first.executeAll("CREATE DATABASE other", "USE other", "CREATE TABLE t (id INT PRIMARY KEY)");

        assertThat(first.execute(statement)).isEqualTo("2");
    }

    @Test
    void renewsRecordOfNamedLockBeforeItsEviction() {
        first.executeAll("DO GET_LOCK('held', 0)");
        long sessionCount = 30_000;
        long expectedIndex = engine.getStore().getAppliedIndex() + sessionCount + 1;
        for (long sessionId = 1; sessionId <= sessionCount; sessionId++) {
            log.submit(1, new WriteEntryBuilder().build(new SessionResult(sessionId, 2, 0, 0)), _ -> {});
        }

        Polling.waitUntil("the record is renewed", () -> engine.getStore().getAppliedIndex() >= expectedIndex);
        assertThat(engine.getStore().getExpiredSessionIndex()).isZero();
    }

    @Test
    void restoresNamedLockOnlyOnceItsEvictedRecordIsRenewed() {
        first.executeAll("DO GET_LOCK('held', 0)");
        second.executeAll("DO GET_LOCK('lost', 0)");
        byte[] heldState = first.callSession(Session::exportState);
        byte[] lostState = second.callSession(Session::exportState);
        second.updateSession(Session::close);
        long grantIndex = engine.getStore().getAppliedIndex();
        for (long sessionId = 1; engine.getStore().getExpiredSessionIndex() < grantIndex; sessionId++) {
            log.submit(1, new WriteEntryBuilder().build(new SessionResult(sessionId, 2, 0, 0)), _ -> {});
        }

        TestSession successor = engine.openSession(Role.ADMIN, 1);
        Polling.waitUntil(
                "the lock can be restored",
                () -> catchThrowable(() -> successor.updateSession(session -> session.importState(heldState))) == null);
        assertThatThrownBy(() ->
                        engine.openSession(Role.ADMIN, 2).updateSession(session -> session.importState(lostState)))
                .hasMessageContaining("may have held it");
    }

    @Test
    void namesColumnsByTheirSourceText() {
        assertThat(first.startStatement(
                                "SELECT DISTINCT t.ID, n  +  1, 'x', IF(n, 1, 2) AS y, @@version FROM t WHERE n = 3")
                        .join()
                        .columns())
                .extracting(ResultColumn::name)
                .containsExactly("ID", "n  +  1", "x", "y", "@@version");
    }

    @Test
    void refusesNewerStateFormat() {
        assertRefusesNewerVersion(
                "session state", () -> first.updateSession(session -> session.importState(new byte[] {NEWER_VERSION})));
    }

    @Test
    void restoresStateAndTakesOverNamedLocks() {
        first.executeAll(
                "SET @a = 1.50, @b = 'x', @c = 2e0, time_zone = '+02:00', character_set_results = NULL",
                "DO GET_LOCK('lock', 0)");
        byte[] state = first.callSession(Session::exportState);
        assertThatThrownBy(() -> second.updateSession(session -> session.importState(state)))
                .hasMessageContaining("connection 1 holds it");

        TestSession successor = engine.openSession(Role.ADMIN, 1);
        successor.updateSession(session -> session.importState(state));
        first.updateSession(Session::close);
        assertThat(successor.execute("SELECT @a, @b, @c, @@time_zone, @@character_set_results, IS_USED_LOCK('lock')"))
                .isEqualTo("1.50|x|2|+02:00|NULL|1");
    }

    @Test
    void passesNamedLockToWaiterAtDisconnection() {
        first.executeAll("DO GET_LOCK('lock', 0)");
        assertThat(second.execute("SELECT GET_LOCK('lock', 0.05)")).isEqualTo("0");
        var waiting = second.startStatement("SELECT GET_LOCK('lock', -1)");
        assertNoReply(waiting);
        first.close();
        assertThat(getSummary(waiting)).isEqualTo("1");
    }

    @Test
    void refusesNamedLockThatIsReleasedAfterStepDown() {
        first.executeAll("DO GET_LOCK('lock', 0)");
        var waiting = second.startStatement("SELECT GET_LOCK('lock', -1)");
        assertNoReply(waiting);
        engine.stepDown();
        first.close();
        assertThat(getSummary(waiting)).isEqualTo("error 1290");
        assertThat(third.execute("SELECT IS_FREE_LOCK('lock')")).isEqualTo("error 1290");
        assertThat(engine.openSession().execute("SELECT IS_FREE_LOCK('lock')")).isEqualTo("1");
    }

    @Test
    void refusesNamedLockWithoutMajority() {
        log.loseMajority();
        assertThat(first.execute("SELECT GET_LOCK('lock', 0)")).isEqualTo("error 1290");
        assertThat(first.execute("SELECT IS_FREE_LOCK('lock')")).isEqualTo("error 1290");
        assertThat(first.callSession(Session::holdsNamedLocks)).isFalse();
    }

    @Test
    void refusesStatementsOutsideRequiredEpoch() {
        first.updateSession(session -> session.requireEpoch(1));
        engine.stepDown();
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("error 1290");
        assertThat(second.execute("SELECT COUNT(*) FROM t")).isEqualTo("error 1290");
        assertThat(engine.openSession().execute("SELECT COUNT(*), @@read_only FROM t"))
                .isEqualTo("2|1");
        log.startNextEpoch();
        assertThat(first.execute("DELETE FROM t")).isEqualTo("error 1290");
        assertThat(second.execute("DELETE FROM t")).isEqualTo("ok 2");
    }

    @Test
    void recordsResultUnderCommitTag() {
        first.updateSession(session -> session.setCommitTag(new CommitTag(77, 2)));
        first.executeAll("INSERT INTO t (n) VALUES (1), (2)", "BEGIN", "DELETE FROM t");
        SessionResult result = engine.findSessionResult(77);
        assertThat(result).isEqualTo(new SessionResult(77, 2, 2, 3, 3L, result.details()));
        assertThat(second.callSession(session -> session.recoverResult(result)).info())
                .isEqualTo("Records: 2  Duplicates: 0  Warnings: 0");
        first.updateSession(session -> session.setCommitTag(new CommitTag(77, 4)));
        first.executeAll("BEGIN");
        assertThat(engine.findSessionResult(77)).isEqualTo(new SessionResult(77, 3, 0, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SET autocommit = 1; UPDATE t SET n = (@v := 77); error 1235; 0|0
            SET autocommit = 1; UPDATE IGNORE t SET n = (@v := 77); error 1235; 0|0
            SET autocommit = 1; UPDATE t SET n = 77 + GET_LOCK('a', 0); error 1235; 0|0
            SET autocommit = 1; UPDATE t SET n = 77 + RELEASE_LOCK('a'); error 1235; 0|0
            SET autocommit = 1; UPDATE t SET n = 77 + RELEASE_ALL_LOCKS(); error 1235; 0|0
            SET autocommit = 1; UPDATE t SET n := 77; ok 2; 2|0
            SET autocommit = 1; INSERT IGNORE INTO t (n) VALUES (@v := 77); error 1235; 0|0
            SET autocommit = 1; SELECT @v := 77 FROM t LIMIT 1 FOR UPDATE; 77; 0|77
            SET autocommit = 0; UPDATE t SET n = (@v := 77); ok 2; 2|77
            BEGIN; UPDATE t SET n = (@v := 77); ok 2; 2|77
            """)
    void refusesStateChangeUnderCommitTagOnlyInAutocommitWrite(
            String setup, String statement, String expectedResult, String expectedState) {
        first.executeAll("SET @v = 0", setup);
        first.updateSession(session -> session.setCommitTag(new CommitTag(77, 2)));
        assertThat(first.execute(statement)).isEqualTo(expectedResult);
        assertThat(first.execute("SELECT COUNT(*), @v FROM t WHERE n = 77")).isEqualTo(expectedState);
    }

    @Test
    void hasEachEffectOnceWhenStatementMovesToWorker() {
        first.executeAll(
                "INSERT INTO t (n) VALUES (0)" + ", (0)".repeat(19_997),
                "SET @count = 0",
                "UPDATE t SET n = (@count := @count + 1) ORDER BY id");
        assertThat(first.startStatement("SELECT id - n FROM t").join().rows())
                .hasSize(20_000)
                .containsOnly("0");
        assertThat(first.execute("SELECT id FROM t ORDER BY n % 5000, id DESC LIMIT 3, 2"))
                .isEqualTo("5000; 15001");
    }

    @Test
    void refusesStatementsBeyondLimits() {
        assertThat(first.execute("SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000)))
                .isEqualTo("error 1436");
        assertThat(first.execute("SELECT 1" + " + 1".repeat(100_000))).isEqualTo("error 1436");
        assertThat(first.execute("SELECT " + "NOT ".repeat(100_000) + "1")).isEqualTo("error 1436");
        for (String link : List.of(" IS NULL", " COLLATE utf8mb4_bin", " BETWEEN 1 AND 1", " + @a := 1", " XOR - 1")) {
            assertThat(first.execute("SELECT 1" + link.repeat(1_000))).as(link).isEqualTo("error 1436");
        }
        assertThat(first.execute("SELECT " + "(".repeat(60) + "1" + (" + 1".repeat(150) + ")").repeat(60)))
                .isEqualTo("error 1436");
        assertThat(first.execute("SELECT 1 FROM t" + " JOIN t".repeat(1_000))).isEqualTo("error 1436");
        assertThat(first.execute("SELECT COUNT(*) FROM t WHERE id = 1" + " OR id = 7".repeat(5_000)))
                .isEqualTo("1");
        assertThat(first.execute("SELECT REPEAT('x', 1e9)")).isEqualTo("NULL");
        assertThatThrownBy(() -> first.prepare("SELECT ?" + ", ?".repeat(SqlLimits.MAX_PARAMETER_COUNT)))
                .hasMessageContaining("placeholders");
        assertThat(first.execute("INSERT INTO t (n) VALUES (0)" + ",(0)".repeat(SqlLimits.MAX_LITERAL_COUNT + 1)))
                .isEqualTo("error 1041");
        assertThat(first.execute("SELECT 1" + ",1".repeat(SqlLimits.MAX_TOKEN_COUNT)))
                .isEqualTo("error 1041");
        first.executeAll("SET max_execution_time = 50");
        assertThat(first.execute("SELECT SLEEP(30) FROM t")).isEqualTo("error 3024");
    }

    @Test
    void appliesSelectTimeoutDuringPlanning() {
        String statement = "SELECT " + "MAX(CONCAT(id, n)), ".repeat(10_000) + "missing FROM t";
        assertThat(first.execute(statement)).isEqualTo("error 1054");

        first.executeAll("SET max_execution_time = 1");
        assertThat(first.execute(statement)).isEqualTo("error 3024");
    }

    @Test
    void refusesTextResultWithTooManyColumns() {
        String selection = ", d.*".repeat(21_845) + " FROM (SELECT 1 a, 2 b, 3 c) d LIMIT 0";

        assertThat(first.execute("SELECT" + selection.substring(1))).doesNotStartWith("error");
        assertThat(first.execute("SELECT a" + selection)).isEqualTo("error 1041");
    }

    @Test
    void refusesOversizedRowsTransactionsAndSorts() {
        first.executeAll(
                "CREATE TABLE wide (id INT AUTO_INCREMENT PRIMARY KEY, a LONGBLOB, b LONGBLOB)",
                "INSERT INTO t (n) VALUES (0)" + ", (0)".repeat(40));
        assertThat(first.execute("INSERT INTO wide (a, b) VALUES (REPEAT('x', 9e6), a)"))
                .isEqualTo("error 1118");
        assertThat(first.execute("INSERT INTO wide (a) VALUES ('')" + ", (REPEAT('x', 9e6))".repeat(8)))
                .isEqualTo("error 1197");
        assertThat(first.execute("SELECT REPEAT('x', 9e6 + id) FROM t ORDER BY -id"))
                .isEqualTo("error 1038");
        assertThat(first.execute("SELECT COUNT(*) FROM wide")).isEqualTo("0");
    }

    @Test
    void releasesMemoryOfEachGroupOfOrderedInput() {
        first.executeAll("INSERT INTO t (n) VALUES (0)" + ", (0)".repeat(297));
        assertThat(first.execute("SELECT COUNT(DISTINCT REPEAT(_binary'x', 1e6 + id)) FROM t GROUP BY id LIMIT 299, 1"))
                .isEqualTo("1");
    }

    @Test
    void limitsSavepointsOfTransaction() {
        first.executeAll("BEGIN");
        for (int number = 0; number < 1_000; number++) {
            first.executeAll("SAVEPOINT " + "s".repeat(10_000), "SAVEPOINT other", "ROLLBACK TO other");
        }
        assertThat(first.execute("SAVEPOINT " + "s".repeat(4 << 20))).isEqualTo("error 1041");
        first.executeAll("RELEASE SAVEPOINT other");
    }

    @Test
    void retainsNoUnboundedTextOfStatement() {
        String name = "x".repeat(100_000);
        assertThat(first.execute("SET session_track_system_variables = '" + name + "'"))
                .isEqualTo("error 1231");
        assertThat(first.execute("SELECT " + name)).isEqualTo("error 1054");
        assertThat(first.execute("SHOW WARNINGS").length()).isLessThan(1_000);
        assertThat(first.startStatement("SELECT 1 AS " + name)
                        .join()
                        .columns()
                        .getFirst()
                        .name()
                        .length())
                .isEqualTo(255);
    }
}
