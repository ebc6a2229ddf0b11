package io.quorate.sql;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.transaction.RowNumbering;
import io.quorate.transaction.TableHold;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CutOverTest extends EngineTestBase {
    @Test
    void keepsTheAutoIncrementValuesOfARolledBackTransactionReserved() {
        first.executeAll("BEGIN", "INSERT INTO t (name) VALUES ('c')", "INSERT INTO t (name) VALUES ('d')", "ROLLBACK");

        cutOver(EngineTestBase::addColumn);
        first.executeAll("RENAME TABLE t TO u", "INSERT INTO u (name) VALUES ('e')");

        assertThat(first.execute("SELECT id FROM u WHERE name = 'e'")).isEqualTo("5");
    }

    @Test
    void numbersARowThatAnAbortedTransactionKeepsLocked() {
        RowNumbering numbering = startNumbering();
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        assertThat(numbering.numberBatch(10).join()).isOne();
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
        }

        finishStalledNumbering(numbering);

        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "UPDATE t SET n = 9 WHERE id = 1|COMMIT",
                "SELECT * FROM t FOR UPDATE|SELECT * FROM other",
                "SELECT * FROM t WHERE id = 1 FOR SHARE|INSERT INTO other VALUES (2)"
            })
    void rollsBackATransactionThatStallsTheNumbering(String lockingStatement, String nextStatement) {
        RowNumbering numbering = startNumbering();
        first.executeAll("CREATE TABLE other (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO other VALUES (1)");
        first.executeAll("SAVEPOINT s", lockingStatement);
        for (int i = 0; i < 3; i++) {
            numbering.numberBatch(10).join();
        }
        assertThat(numbering.isComplete()).as("before the stall timeout").isFalse();

        finishStalledNumbering(numbering);

        second.executeAll("BEGIN", "UPDATE t SET n = n + 1 WHERE id = 1");
        first.executeAll("ROLLBACK TO s");
        assertThat(first.execute(nextStatement)).isEqualTo("error 1213");
        if (!nextStatement.equals("COMMIT")) {
            // The transaction had a nested block, so every statement fails until the client ends it.
            assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        }
        assertThat(first.execute("SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo("error 3572");
        second.executeAll("COMMIT");
        assertThat(first.execute("SELECT n FROM t WHERE id = 1")).isEqualTo("1");
        assertThat(first.execute("SELECT * FROM other")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "600, false"})
    void numbersARowWhoseLockHolderRunsAStatement(int sleepSeconds, boolean keepsConnection) {
        RowNumbering numbering = startNumbering();
        first.executeAll("BEGIN", "UPDATE t SET n = 9 WHERE id = 1");
        var reply = first.startStatement("SELECT SLEEP(" + sleepSeconds + ")");

        finishStalledNumbering(numbering);

        assertThat(reply.join().getSummary().equals("0")).isEqualTo(keepsConnection);
        if (keepsConnection) {
            assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
        }
        assertThat(second.execute("SELECT n FROM t WHERE id = 1")).isEqualTo("0");
    }

    private RowNumbering startNumbering() {
        cutOver(table -> RowNumberColumn.addTo(table, "m1"));
        return engine.getEngine().openRowNumbering(engine.getTable("t"), log.getWritableEpoch(), null);
    }

    private static void finishStalledNumbering(RowNumbering numbering) {
        waitUntil("every row has a number", () -> {
            numbering.numberBatch(10, Duration.ZERO).join();
            return numbering.isComplete();
        });
    }

    @Test
    void drainsSubmittedWritesAndPlansHeldStatementAgain() {
        PreparedStatement update = second.prepare("UPDATE t SET n = n + ? WHERE id = 1");
        PreparedStatement select = third.prepare("SELECT * FROM t WHERE id = ?");
        assertThat(second.execute(update, 1L)).isEqualTo("ok 1");
        log.pauseCommits();
        var submitted = first.startStatement("UPDATE t SET n = n + 1 WHERE id = 1");
        CompletableFuture<TestSession.Reply> held;
        try (TableHold hold = engine.holdWrites("t")) {
            held = second.startStatement("UPDATE t SET n = n + 1 WHERE id = 1");
            assertNoReply(hold.getDrained(), submitted, held);
            assertThat(third.execute(select, 1L)).isEqualTo("1|a|1");
            log.resumeCommits();
            hold.getDrained().join();
            log.replaceTable(addColumn(engine.getTable("t")));
            assertNoReply(held);
        }
        assertThat(getSummary(held)).isEqualTo("ok 1");
        assertThat(second.execute(update, 1L)).isEqualTo("ok 1");
        assertThat(third.execute(select, 1L)).isEqualTo("1|a|4|NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "SELECT * FROM t", "DELETE FROM t WHERE id = 2"})
    void abortsTransactionThatWroteTable(String nextStatement) {
        first.executeAll("CREATE TABLE other (id INT PRIMARY KEY)", "BEGIN", "DELETE FROM t WHERE id = 1");
        cutOver(EngineTestBase::addColumn);
        first.executeAll("INSERT INTO other VALUES (1)");
        assertThat(first.execute(nextStatement)).isEqualTo("error 1213");
        first.executeAll("COMMIT");
        assertThat(second.execute("SELECT COUNT(*) FROM t FOR UPDATE")).isEqualTo("2");
        assertThat(second.execute("SELECT COUNT(*) FROM other")).isEqualTo("0");
    }

    @Test
    void leavesWritersOfOtherTablesAlone() {
        first.executeAll("CREATE TABLE other (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO other VALUES (1)");
        cutOver(EngineTestBase::addColumn);
        first.executeAll("DELETE FROM t", "COMMIT");
        assertThat(second.execute("SELECT * FROM other")).isEqualTo("1");
    }

    @Test
    void continuesSnapshotThatHoldsNewLayout() {
        first.executeAll("START TRANSACTION WITH CONSISTENT SNAPSHOT");
        cutOver(EngineTestBase::addColumn);
        second.executeAll("DELETE FROM t");
        assertThat(first.execute("SELECT * FROM t WHERE id = 1")).isEqualTo("1|a|0|NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t", "DELETE FROM t"})
    void abortsSnapshotThatLacksNewLayout(String statement) {
        first.executeAll("START TRANSACTION WITH CONSISTENT SNAPSHOT");
        second.executeAll("DELETE FROM t");
        cutOver(table -> table.withIndexes(List.of(table.primaryKey().withKeyspaceId(IndexDefinition.UNASSIGNED))));
        assertThat(first.execute(statement)).isEqualTo("error 1213");
        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("0");
    }
}
