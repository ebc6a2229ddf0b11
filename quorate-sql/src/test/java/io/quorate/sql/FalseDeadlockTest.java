package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schedules in which no client may get error 1213. */
class FalseDeadlockTest extends EngineTestBase {
    private static final String UPSERT = "INSERT INTO t (name, n) VALUES ('b', 1) ON DUPLICATE KEY UPDATE n = n + 1";

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "FOR UPDATE; " + UPSERT + "; UPDATE t SET n = 5 WHERE name = 'b'; ok 2; 6",
                "FOR UPDATE; " + UPSERT + "; DELETE FROM t WHERE name = 'b'; ok 1; 1",
                "FOR UPDATE; INSERT INTO t (name, n) VALUES ('b', 1); DELETE FROM t WHERE name = 'b'; ok 1; 1",
                "FOR SHARE; " + UPSERT + "; SELECT n FROM t WHERE name = 'b' FOR SHARE; ok 2; 1"
            })
    void keepsUniqueKeyOfLockedRow(
            String clause, String insertion, String next, String expected, String expectedValue) {
        first.executeAll("BEGIN", "SELECT n FROM t WHERE name = 'b' " + clause);
        var waiting = second.startStatement(insertion);
        waitForState(2, "Waiting for row lock; blocked by 1");

        first.executeAll(next, "COMMIT");

        assertThat(getSummary(waiting)).isEqualTo(expected);
        assertThat(first.execute("SELECT n FROM t WHERE name = 'b'")).isEqualTo(expectedValue);
    }

    @Test
    void holdsNoUniqueKeyWhileItWaitsForRow() {
        first.executeAll("BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
        var waiting = second.startStatement("UPDATE t SET n = 5 WHERE name = 'b'");
        waitForState(2, "Waiting for row lock; blocked by 1");

        first.executeAll("DELETE FROM t WHERE id = 2", "COMMIT");

        assertThat(getSummary(waiting)).isEqualTo("ok 0");
    }

    @Test
    void locksOnlyReferencedKeyOfParent() {
        createChildTable();
        first.executeAll("BEGIN", "INSERT INTO child VALUES (1, 'a')");
        second.executeAll("SET innodb_lock_wait_timeout = 1", "BEGIN", "INSERT INTO child VALUES (2, 'a')");

        String reply = second.execute("UPDATE t SET n = n + 1 WHERE id = 1");
        second.executeAll("COMMIT");
        var deletion = third.startStatement("DELETE FROM t WHERE id = 1");
        waitForState(3, "Waiting for row lock; blocked by 1");
        first.executeAll("COMMIT");

        assertThat(getSummary(deletion)).isEqualTo("ok 1");
        assertThat(first.execute("SELECT COUNT(*) FROM child")).isEqualTo("0");
        assertThat(reply).isIn("ok 1", "error 1205");
        ExpectedFailure.assertStillFails(
                "bug-child-insert-locks-whole-parent-row",
                () -> assertThat(reply).isEqualTo("ok 1"));
    }

    @ParameterizedTest
    @CsvSource({"READ COMMITTED, name < 'b', 1", "REPEATABLE READ, name = 'a', 2100"})
    void addsNoChildToLockedParent(String isolationLevel, String condition, int insertedRowCount) {
        createChildTable();
        first.executeAll(
                "CREATE TABLE audit (id INT PRIMARY KEY)",
                "SET SESSION TRANSACTION ISOLATION LEVEL " + isolationLevel,
                "BEGIN",
                IntStream.range(0, insertedRowCount)
                        .mapToObj(id -> "(" + id + ")")
                        .collect(Collectors.joining(", ", "INSERT INTO audit VALUES ", "")),
                "SELECT id FROM t WHERE " + condition + " FOR UPDATE");
        second.executeAll("SET innodb_lock_wait_timeout = 1");

        assertThat(second.execute("INSERT INTO child VALUES (1, 'a')")).isEqualTo("error 1205");
    }

    @ParameterizedTest
    @CsvSource({"''", "ORDER BY n LIMIT 5"})
    void addsNoChildToParentThatDeletionHasSelected(String ending) {
        createChildTable();
        first.executeAll("BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
        second.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
        var deletion = second.startStatement(
                "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM child WHERE name = t.name) " + ending);
        waitForState(2, "Waiting for row lock; blocked by 1");

        var insertion = third.startStatement("INSERT INTO child VALUES (1, 'a')");
        waitForState(3, "Waiting for row lock; blocked by 2");
        first.executeAll("COMMIT");

        assertThat(getSummary(deletion)).isEqualTo("ok 2");
        assertThat(getSummary(insertion)).isEqualTo("error 1452");
    }

    @Test
    void repeatsAutocommitStatementAfterEachDeadlock() {
        first.executeAll("INSERT INTO t (id, n) VALUES (3, 0)", "BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
        third.executeAll("SET innodb_lock_wait_timeout = 3600");
        var update = third.startStatement("UPDATE t SET n = n + 1 WHERE id IN (1, 2, 3)");

        for (int round = 0; round < 20; round++) {
            waitForState(3, "Waiting for row lock; blocked by 1");
            second.executeAll("BEGIN", "SELECT n FROM t WHERE id = 3 FOR UPDATE");
            var read = second.startStatement("SELECT n FROM t WHERE id = 1 FOR UPDATE");
            waitForState(2, "Waiting for row lock; blocked by 3");
            first.executeAll("COMMIT");
            assertThat(getSummary(read)).isEqualTo("0");
            first.executeAll("BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
            second.executeAll("COMMIT");
        }
        first.executeAll("COMMIT");

        assertThat(getSummary(update)).isEqualTo("ok 3");
    }

    @Test
    void failsOtherTransactionOnceAutocommitStatementHasLostManyDeadlocks() {
        first.executeAll("INSERT INTO t (id, n) VALUES (3, 0)", "BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
        third.executeAll("SET innodb_lock_wait_timeout = 3600");
        var update = third.startStatement("UPDATE t SET n = n + 1 WHERE id IN (1, 2, 3)");

        String reply = "0";
        for (int round = 0; round < 60; round++) {
            waitForState(3, "Waiting for row lock; blocked by 1");
            second.executeAll("BEGIN", "UPDATE t SET n = n + 100 WHERE id = 3");
            var read = second.startStatement("SELECT n FROM t WHERE id = 1 FOR UPDATE");
            waitForState(2, "Waiting for row lock; blocked by 3");
            first.executeAll("COMMIT");
            reply = getSummary(read);
            if (!reply.equals("0")) {
                break;
            }
            first.executeAll("BEGIN", "SELECT n FROM t WHERE id = 2 FOR UPDATE");
            second.executeAll("ROLLBACK");
        }

        assertThat(reply).isEqualTo("error 1213");
        assertThat(getSummary(update)).isEqualTo("ok 3");
        assertThat(second.execute("SELECT n FROM t ORDER BY id")).isEqualTo("1; 1; 1");
    }

    private void createChildTable() {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE child (id INT PRIMARY KEY, name VARCHAR(20), FOREIGN KEY (name) REFERENCES t (name) ON DELETE CASCADE)");
    }
}
