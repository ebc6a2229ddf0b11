package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.Role;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.Session;
import io.quorate.testing.Polling;
import io.quorate.transaction.TableHold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every table of a statement is subject to the rules for its snapshot, locks, role and epoch. */
class JoinAdmissionTest extends EngineTestBase {
    private static final String JOIN = "SELECT t.id, s.v FROM t JOIN s ON s.t = t.id ORDER BY t.id";
    static final String[] READS_OF_S = {
        JOIN,
        "SELECT (SELECT MAX(v) FROM s)",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM s WHERE s.t = t.id)",
        "SELECT * FROM (SELECT v FROM s) x",
        "SELECT 1 UNION SELECT v FROM s",
        "SELECT GROUP_CONCAT(id ORDER BY (SELECT MAX(v) FROM s)) FROM t",
        "SET @v = (SELECT MAX(v) FROM s)",
        "DO (SELECT MAX(v) FROM s)",
        "UPDATE t SET n = (SELECT MAX(v) FROM s)"
    };

    @BeforeEach
    void createSecondTable() {
        first.executeAll(
                "CREATE TABLE s (id INT PRIMARY KEY, t INT, v INT, KEY (t))",
                "INSERT INTO s VALUES (1, 1, 10), (2, 2, 20)");
    }

    @ParameterizedTest
    @FieldSource("READS_OF_S")
    void refusesReadWithoutMajority(String statement) {
        log.loseMajority();
        assertThat(first.execute(statement)).isEqualTo("error 1290");
    }

    @ParameterizedTest
    @FieldSource("READS_OF_S")
    void refusesTableOutsideLockTables(String statement) {
        first.executeAll("LOCK TABLES t WRITE");
        assertThat(first.execute(statement)).isEqualTo("error 1100");
    }

    @ParameterizedTest
    @FieldSource("READS_OF_S")
    void waitsForWriteLockOfAnyTable(String statement) {
        first.executeAll("LOCK TABLES s WRITE");
        var read = second.startStatement(statement);
        assertNoReply(read);
        first.executeAll("UNLOCK TABLES");
        assertThat(read.join().error()).isNull();
    }

    @ParameterizedTest
    @FieldSource("READS_OF_S")
    void reportsLostTransaction(String statement) {
        first.updateSession(session -> session.setTransactionLost(true));
        assertThat(first.execute(statement)).isEqualTo("error 1213");
        assertThat(first.callSession(Session::hasLostTransaction)).isFalse();
    }

    @Test
    void refusesLockingSubqueryOfReader() {
        TestSession reader = engine.openSession(Role.READER);
        assertThat(reader.execute(JOIN)).isEqualTo("1|10; 2|20");
        assertThat(reader.execute("SELECT (SELECT v FROM s WHERE id = 1 FOR UPDATE)"))
                .isEqualTo("error 1142");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE-READ", "READ-COMMITTED"})
    void locksNewestRowInSubqueryOfSet(String isolation) {
        first.executeAll("SET SESSION transaction_isolation = '" + isolation + "'", "BEGIN", JOIN);
        second.executeAll("UPDATE s SET v = 11 WHERE id = 1");
        first.executeAll("SET @v = (SELECT v FROM s WHERE id = 1)", "DO (SELECT v FROM s WHERE id = 2 FOR UPDATE)");
        assertThat(first.execute("SELECT @v")).isEqualTo("11");
        assertThat(second.execute("SELECT v FROM s WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo("error 3572");
        assertThat(second.execute("SELECT v FROM s WHERE id = 1 FOR SHARE NOWAIT"))
                .isEqualTo("11");
        assertThat(second.execute("SELECT v FROM s WHERE id = 2 FOR SHARE NOWAIT"))
                .isEqualTo("error 3572");
    }

    @Test
    void waitsForRowLockInAutocommitSet() {
        second.executeAll("BEGIN", "UPDATE s SET v = 11 WHERE id = 1");
        var assignment = first.startStatement("SET @n = COALESCE(@n, 0) + 1, @v = (SELECT v FROM s WHERE id = 1)");
        waitForState(1, "Waiting for row lock; blocked by 2");
        second.executeAll("COMMIT");
        assertThat(assignment.join().error()).isNull();
        assertThat(first.execute("SELECT @n, @v")).isEqualTo("1|11");
        assertThat(second.execute("SELECT v FROM s WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo("11");
    }

    @Test
    void assignsNoValueOfUncommittedImage() {
        log.pauseCommits();
        var write = second.startStatement("UPDATE s SET v = 11 WHERE id = 1");
        Polling.waitUntil("the update is submitted", () -> log.getPendingCount() == 1);
        var assignment = first.startStatement("SET @v = (SELECT v FROM s WHERE id = 1)");
        assertNoReply(write, assignment);
        engine.stepDown();
        assertThat(getSummary(assignment)).isEqualTo("error 1290");
        assertThat(first.execute("SELECT @v")).isEqualTo("NULL");
    }

    @Test
    void holdsSetDuringCutOver() {
        CompletableFuture<TestSession.Reply> assignment;
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
            assignment = first.startStatement("SET @v = (SELECT v FROM s WHERE id = 1), @n = (SELECT MAX(id) FROM t)");
            assertNoReply(assignment);
            log.replaceTable(addColumn(engine.getTable("t")));
        }
        assertThat(assignment.join().error()).isNull();
        assertThat(first.execute("SELECT @v, @n")).isEqualTo("10|2");
    }

    @Test
    void refusesSetOfReaderOnlyWhereItsLocksWouldRemain() {
        TestSession reader = engine.openSession(Role.READER);
        reader.executeAll("SET @v = (SELECT MAX(v) FROM s)", "BEGIN");
        reader.executeAll("SET @n = (SELECT COUNT(*) FROM information_schema.engines)");
        assertThat(reader.execute("SELECT @v")).isEqualTo("20");
        assertThat(reader.execute("SET @v = (SELECT MAX(v) FROM s)")).isEqualTo("error 1235");
        assertThat(reader.execute("SET @v = (SELECT MAX(v) FROM s FOR UPDATE)")).isEqualTo("error 1142");
    }

    @Test
    void readsAllTablesAtOneSnapshot() {
        first.executeAll("SET SESSION transaction_isolation = 'READ-COMMITTED'");
        second.executeAll("DO GET_LOCK('pause', 0)");
        var read = first.startStatement(
                "SELECT GET_LOCK('started', 0) - 1 + n FROM t WHERE id = 1 UNION ALL SELECT GET_LOCK('pause', 60)"
                        + " UNION ALL SELECT v FROM s WHERE id = 1");
        Polling.waitUntil(
                "the first table is read",
                () -> second.execute("SELECT IS_USED_LOCK('started')").equals("1"));
        second.executeAll("BEGIN", "UPDATE t SET n = 5", "UPDATE s SET v = 5", "COMMIT", "DO RELEASE_LOCK('pause')");
        assertThat(getSummary(read)).isEqualTo("0; 1; 10");
    }

    @Test
    void seesOwnWritesInEveryTable() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE id = 1", "INSERT INTO s VALUES (3, 2, 30)");
        assertThat(first.execute(JOIN + ", s.v")).isEqualTo("2|20; 2|30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE-READ", "READ-COMMITTED"})
    void locksRowsOfEveryTable(String isolation) {
        first.executeAll(
                "SET SESSION transaction_isolation = '" + isolation + "'",
                "BEGIN",
                "SELECT * FROM t JOIN s ON s.t = t.id WHERE t.id = 1 FOR UPDATE");
        for (String table : List.of("t", "s")) {
            assertThat(second.execute("SELECT id FROM " + table + " WHERE id = 1 FOR SHARE NOWAIT"))
                    .isEqualTo("error 3572");
            assertThat(second.execute("SELECT id FROM " + table + " WHERE id = 2 FOR UPDATE NOWAIT"))
                    .isEqualTo("2");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT t.id FROM t STRAIGHT_JOIN s ON s.t = t.id ORDER BY t.id LIMIT 1 FOR UPDATE SKIP LOCKED",
                "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM s WHERE s.t = t.id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
            })
    void locksNoRowBeyondLimit(String query) {
        for (TestSession session : List.of(first, second)) {
            session.executeAll("SET SESSION transaction_isolation = 'READ-COMMITTED'", "BEGIN");
        }
        assertThat(first.execute(query)).isEqualTo("1");
        assertThat(second.execute(query)).isEqualTo("2");
    }

    @Test
    void keepsSubqueryLocksOfRowsThatDoNotMatch() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM s WHERE s.id = t.id)");
        assertThat(second.execute("SELECT v FROM s WHERE id = 2 FOR UPDATE NOWAIT"))
                .isEqualTo("error 3572");
        assertThat(second.execute("SELECT v FROM s WHERE id = 2 FOR SHARE NOWAIT"))
                .isEqualTo("20");
    }

    @Test
    void readsNewestRowsInSubqueryOfWrite() {
        first.executeAll("BEGIN", JOIN);
        second.executeAll("UPDATE s SET v = 21 WHERE id = 2");
        first.executeAll("UPDATE t SET n = (SELECT v FROM s WHERE s.t = t.id)");
        assertThat(first.execute("SELECT n FROM t ORDER BY id")).isEqualTo("10; 21");
    }

    @Test
    void keepsRowUnchangedWhileItsResidualWaits() {
        first.executeAll("SET SESSION transaction_isolation = 'READ-COMMITTED'", "UPDATE t SET n = id");
        second.executeAll("BEGIN", "UPDATE s SET v = 11 WHERE id = 1");
        var deletion = first.startStatement("DELETE FROM t WHERE EXISTS (SELECT 1 FROM s WHERE s.t = t.n)");
        waitForState(1, "Waiting for row lock; blocked by 2");
        var update = third.startStatement("UPDATE t SET n = 7 WHERE id = 1");
        waitForState(3, "Waiting for row lock; blocked by 1");
        second.executeAll("COMMIT");
        assertThat(getSummary(deletion)).isEqualTo("ok 2");
        assertThat(getSummary(update)).isEqualTo("ok 0");
        assertThat(first.execute("SELECT id FROM t")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"s JOIN t ON t.id = s.t WHERE s.id = ?", "s LEFT JOIN t ON t.id = s.t WHERE s.id = ? FOR UPDATE"
            })
    void plansPreparedJoinAgainAfterCutOverOfInnerTable(String source) {
        PreparedStatement statement = first.prepare("SELECT t.* FROM " + source);
        assertThat(first.execute(statement, 1L)).isEqualTo("1|a|0");
        cutOver(EngineTestBase::addColumn);
        assertThat(first.execute(statement, 1L)).isEqualTo("1|a|0|NULL");
    }

    @Test
    void holdsLockingJoinDuringCutOverOfInnerTable() {
        CompletableFuture<TestSession.Reply> read;
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
            read = first.startStatement("SELECT t.* FROM s STRAIGHT_JOIN t ON t.id = s.t WHERE s.id = 1 FOR UPDATE");
            assertNoReply(read);
            log.replaceTable(addColumn(engine.getTable("t")));
        }
        assertThat(getSummary(read)).isEqualTo("1|a|0|NULL");
    }
}
