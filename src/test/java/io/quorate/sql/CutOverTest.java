package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowNumberColumn;
import io.quorate.sql.transaction.RowNumbering;
import io.quorate.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        cutOver(table -> RowNumberColumn.addTo(table, "m1"));
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        RowNumbering numbering =
                engine.getEngine().openRowNumbering(engine.getTable("t"), log.getWritableEpoch(), null);
        assertThat(numbering.numberBatch(10).join()).isOne();

        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
        }
        numbering.numberBatch(10).join();

        ExpectedFailure.assertStillFails(
                "bug-locked-row-stalls-numbering",
                () -> assertThat(numbering.isComplete()).isTrue());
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
