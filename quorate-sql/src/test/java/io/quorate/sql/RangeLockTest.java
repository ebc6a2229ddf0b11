package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RangeLockTest extends EngineTestBase {
    private static final String READ_BALANCE = "SELECT SUM(amount) FROM ledger WHERE account = 1 FOR UPDATE";
    private static final String READ_COMMITTED = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED";

    @BeforeEach
    void createLedger() {
        first.executeAll(
                "CREATE TABLE ledger (id INT PRIMARY KEY, account INT, amount INT, KEY (account))",
                "INSERT INTO ledger VALUES (10, 1, 60), (20, 1, 40), (30, 3, 5)");
    }

    @ParameterizedTest
    @CsvSource({"REPEATABLE READ, 5", "REPEATABLE READ, 25", "READ COMMITTED, 5", "READ COMMITTED, 25"})
    void readsRowThatPreviousHolderInsertedDuringWait(String isolation, int id) {
        Stream.of(first, second)
                .forEach(session -> session.executeAll("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN"));
        assertThat(first.execute(READ_BALANCE)).isEqualTo("100");
        var balance = second.startStatement(READ_BALANCE);
        assertNoReply(balance);
        first.executeAll("INSERT INTO ledger VALUES (" + id + ", 1, -70)", "COMMIT");
        assertThat(getSummary(balance)).isEqualTo("30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"account = 1", "id IN (5, 10, 20)"})
    void readsRowInsertedBehindWaitingScanAtReadCommitted(String predicate) {
        first.executeAll("BEGIN", "SELECT * FROM ledger WHERE id = 20 FOR UPDATE");
        second.executeAll(READ_COMMITTED);
        var balance = second.startStatement("SELECT SUM(amount) FROM ledger WHERE " + predicate + " FOR UPDATE");
        assertNoReply(balance);
        first.executeAll("INSERT INTO ledger VALUES (5, 1, -70)", "COMMIT");
        assertThat(getSummary(balance)).isEqualTo("30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            REPEATABLE READ; INSERT INTO ledger VALUES (15, 1, -70); 30
            READ COMMITTED; INSERT INTO ledger VALUES (15, 1, -70); 30
            REPEATABLE READ; UPDATE ledger SET account = 1 WHERE id = 30; 105
            READ COMMITTED; UPDATE ledger SET account = 2 WHERE id = 10; 40
            REPEATABLE READ; UPDATE ledger SET id = 21 WHERE id = 10; 100
            REPEATABLE READ; DELETE FROM ledger WHERE id = 20; 60
            """)
    void readsPendingWrite(String isolation, String write, String expected) {
        second.executeAll("SET TRANSACTION ISOLATION LEVEL " + isolation);
        log.pauseCommits();
        var written = first.startStatement(write);
        var balance = second.startStatement(READ_BALANCE);
        assertNoReply(written, balance);
        log.resumeCommits();
        assertThat(getSummary(balance)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT * FROM ledger WHERE account = 2 FOR SHARE; INSERT INTO ledger VALUES (1, 2, 0)
            SELECT * FROM ledger WHERE id > 30 FOR UPDATE; UPDATE ledger SET id = 31 WHERE id = 10
            SELECT MAX(id) FROM ledger FOR UPDATE; REPLACE INTO ledger VALUES (99, 2, 0)
            SELECT * FROM ledger WHERE account IS NULL FOR UPDATE; INSERT INTO ledger (id) VALUES (1)
            UPDATE ledger SET amount = 0 WHERE account = 1; UPDATE ledger SET account = 1 WHERE id = 30
            DELETE FROM ledger WHERE amount = 7; UPDATE ledger SET amount = 7 WHERE id = 30
            INSERT INTO t VALUES (9, 'a', 0) ON DUPLICATE KEY UPDATE n = 1; INSERT INTO t (id) VALUES (9)
            DELETE FROM t WHERE name = 'c'; INSERT INTO t (name) VALUES ('C')
            SELECT COUNT(*) FROM ledger WHERE account = 1 FOR SHARE; DELETE FROM ledger WHERE id < 15
            SELECT COUNT(*) FROM ledger FOR UPDATE; SELECT 'ok 1' FROM ledger WHERE account = 3 FOR SHARE
            """)
    void delaysConflictingStatementUntilCommit(String read, String conflicting) {
        first.executeAll("BEGIN", read);
        var waiting = second.startStatement(conflicting);
        assertNoReply(waiting);
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            REPEATABLE READ; DELETE FROM ledger WHERE account = 1; INSERT INTO ledger VALUES (15, 3, 0)
            REPEATABLE READ; DELETE FROM ledger ORDER BY id LIMIT 1; INSERT INTO ledger VALUES (11, 1, 0)
            REPEATABLE READ; DELETE FROM ledger ORDER BY id DESC LIMIT 1; DELETE FROM ledger WHERE id = 20
            READ COMMITTED; DELETE FROM ledger WHERE account = 1; INSERT INTO ledger VALUES (15, 1, 0)
            READ COMMITTED; DELETE FROM ledger WHERE id = 15; INSERT INTO ledger VALUES (15, 1, 0)
            READ COMMITTED; UPDATE ledger SET account = 9 WHERE amount = 5; UPDATE ledger SET account = 9 WHERE amount = 40
            """)
    void doesNotDelayOtherWrites(String isolation, String read, String write) {
        Stream.of(first, second)
                .forEach(session -> session.executeAll("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN"));
        first.executeAll(read);
        assertThat(second.execute(write)).isEqualTo("ok 1");
    }

    @Test
    void archivesEveryDeletedRow() {
        first.executeAll(
                "CREATE TABLE archive LIKE ledger",
                "BEGIN",
                "INSERT INTO archive SELECT * FROM ledger WHERE account = 1");
        var insertion = second.startStatement("INSERT INTO ledger VALUES (15, 1, 7)");
        assertNoReply(insertion);
        assertThat(first.execute("DELETE FROM ledger WHERE account = 1")).isEqualTo("ok 2");
        first.executeAll("COMMIT");
        assertThat(getSummary(insertion)).isEqualTo("ok 1");
    }

    @Test
    void protectsRangeOfAutocommitStatement() {
        first.executeAll("BEGIN", "SELECT * FROM ledger WHERE id = 20 FOR UPDATE");
        var deletion = second.startStatement("DELETE FROM ledger WHERE account = 1");
        waitForState(2, "Waiting for row lock; blocked by 1");
        var insertion = third.startStatement("INSERT INTO ledger VALUES (5, 1, 7)");
        waitForState(3, "Waiting for range lock; blocked by 2");
        first.executeAll("COMMIT");
        assertThat(List.of(deletion, insertion))
                .extracting(EngineTestBase::getSummary)
                .containsExactly("ok 2", "ok 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n = 5", "name = 'c'", "id = 9", "id > 5"})
    void letsOneOfTwoTransactionsFillEmptyRange(String predicate) {
        Stream.of(first, second)
                .forEach(session -> session.executeAll("BEGIN", "SELECT * FROM t WHERE " + predicate + " FOR UPDATE"));
        var replies = Stream.of(first, second)
                .map(session -> session.startStatement("INSERT INTO t VALUES (9, 'c', 5)"))
                .toList();
        assertThat(replies).extracting(EngineTestBase::getSummary).containsExactlyInAnyOrder("ok 1", "error 1213");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            INSERT INTO t VALUES (3, 'c', 0); error 1062
            DELETE FROM t WHERE id = 2; ok 0
            DELETE FROM t WHERE name = 'b'; ok 0
            """)
    void letsHolderOfRangeUseKeyThatWaiterNeeds(String statement, String expected) {
        first.executeAll("BEGIN", "SELECT * FROM t FOR UPDATE");
        var waiting = second.startStatement(statement);
        assertNoReply(waiting);
        first.executeAll(statement, "COMMIT");
        assertThat(getSummary(waiting)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n = 5", "id = 9"})
    void delaysNewReadersOfRangeOnceWriterHasOutlastedOne(String predicate) {
        String read = "SELECT COUNT(*) FROM t WHERE " + predicate + " FOR SHARE";
        first.executeAll("BEGIN", read);
        var insertion = third.startStatement("INSERT INTO t VALUES (9, 'c', 5)");
        String state = "Waiting for " + (predicate.startsWith("id") ? "row" : "range") + " lock; blocked by ";
        waitForState(3, state + 1);
        second.executeAll("BEGIN", read);
        first.executeAll("BEGIN");
        waitForState(3, state + 2);

        var count = first.startStatement(read);
        assertThat(second.execute(read)).isEqualTo("0");
        second.executeAll("COMMIT");
        assertThat(List.of(insertion, count))
                .extracting(EngineTestBase::getSummary)
                .containsExactly("ok 1", "1");
    }

    @Test
    void skipsRowsInLockedRangesAndLeavesThemToTheirHolder() {
        String claim = "SELECT id FROM ledger WHERE account = 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
        Stream.of(first, second, third).forEach(session -> session.executeAll("BEGIN"));
        assertThat(Stream.of(first, second, third).map(session -> session.execute(claim)))
                .containsExactly("10", "20", "");
        assertThat(third.execute("SELECT * FROM ledger WHERE id = 20 FOR SHARE NOWAIT"))
                .isEqualTo("error 3572");
        assertThat(first.execute("UPDATE ledger SET amount = 0 WHERE id = 10")).isEqualTo("ok 1");
    }

    @Test
    void endsRangeWaitAtTimeoutAndStepDown() {
        first.executeAll("BEGIN", READ_BALANCE);
        var waiting = second.startStatement("INSERT INTO ledger VALUES (1, 1, 0)");
        third.executeAll("SET innodb_lock_wait_timeout = 1");
        assertThat(third.execute("INSERT INTO ledger VALUES (2, 1, 0)")).isEqualTo("error 1205");
        engine.stepDown();
        assertThat(getSummary(waiting)).isEqualTo("error 1290");
        assertThat(first.execute("COMMIT")).isEqualTo("error 1290");
    }

    @Test
    void refusesCommitOfLockingReadWithoutMajority() {
        first.executeAll("BEGIN", READ_BALANCE);
        log.loseMajority();
        assertThat(first.execute("COMMIT")).isEqualTo("error 1290");
    }

    @Test
    void waitsForVersionThatSavepointCanRestore() {
        first.executeAll(
                "BEGIN",
                "UPDATE ledger SET account = 1 WHERE id = 30",
                "SAVEPOINT moved",
                "UPDATE ledger SET account = 2 WHERE id = 30");
        var balance = second.startStatement(READ_BALANCE);
        assertNoReply(balance);
        first.executeAll("ROLLBACK TO moved", "COMMIT");
        assertThat(getSummary(balance)).isEqualTo("105");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ASC", "DESC"})
    void readsThousandsOfPendingRowsInOrder(String direction) {
        String query = "SELECT id FROM ledger WHERE account = 1 ORDER BY id " + direction;
        first.executeAll(
                "BEGIN",
                IntStream.range(-1000, 1000)
                        .mapToObj(number -> "(" + (2 * number + 1) + ", 1, 1)")
                        .collect(Collectors.joining(", ", "INSERT INTO ledger VALUES ", "")));
        String expected = first.execute(query);
        var rows = second.startStatement(query + " FOR UPDATE");
        log.pauseCommits();
        assertNoReply(first.startStatement("COMMIT"), rows);
        log.resumeCommits();
        assertThat(getSummary(rows)).isEqualTo(expected);
    }
}
