package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.transaction.TableHold;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataChangeTest extends EngineTestBase {
    @Test
    void keepsWritesLocksAndIdsOfOpenTransaction() {
        first.executeAll("BEGIN", "INSERT INTO t (name) VALUES ('c')", "SELECT * FROM t WHERE n = 5 FOR UPDATE");
        changeMetadata(EngineTestBase::addColumn);

        second.executeAll("INSERT INTO t (name) VALUES ('d')");
        var waiting = second.startStatement("UPDATE t SET n = 5 WHERE id = 1");
        assertNoReply(waiting);
        assertThat(first.execute("SELECT * FROM t WHERE id > 2")).isEqualTo("3|c|NULL|NULL; 4|d|NULL|NULL");
        first.executeAll("COMMIT");
        assertThat(getSummary(waiting)).isEqualTo("ok 1");
    }

    @Test
    void refusesRowsWhoseColumnsDifferFromShownDefinition() {
        first.executeAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "SHOW CREATE TABLE t");
        changeMetadata(EngineTestBase::addColumn);

        assertThat(first.execute("SELECT * FROM t")).isEqualTo("error 1412");
        first.executeAll("SHOW CREATE TABLE t");
        assertThat(first.execute("SELECT * FROM t WHERE id = 1")).isEqualTo("1|a|0|NULL");
    }

    @Test
    void forgetsShownDefinitionWithItsTransaction() {
        first.executeAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "SHOW CREATE TABLE t", "COMMIT", "BEGIN");
        changeMetadata(EngineTestBase::addColumn);

        assertThat(first.execute("SELECT * FROM t WHERE id = 1")).isEqualTo("1|a|0|NULL");
    }

    @Test
    void commitsHeldTransactionInNewLayout() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE id = 1");
        CompletableFuture<TestSession.Reply> commit;
        try (TableHold hold = holdCommits()) {
            assertThat(hold.getDrained()).isDone();
            commit = first.startStatement("COMMIT");
            assertNoReply(commit);
            log.replaceTable(addColumn(engine.getTable("t")));
        }
        assertThat(getSummary(commit)).isEqualTo("ok 0");
        assertThat(second.execute("SELECT * FROM t")).isEqualTo("2|b|0|NULL");
    }

    @ParameterizedTest
    @CsvSource({"UPDATE t SET n = 1 WHERE id = 1, ok 1", "SELECT * FROM t WHERE id = 1 FOR UPDATE, 1|a|0|7"})
    void plansWaitingStatementAgain(String statement, String expected) {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE");
        second.executeAll("BEGIN");
        var waiting = second.startStatement(statement);
        waitForState(2, "Waiting for row lock; blocked by 1");
        changeMetadata(EngineTestBase::addColumn);
        first.executeAll("UPDATE t SET added3 = 7 WHERE id = 1", "COMMIT");

        assertThat(getSummary(waiting)).isEqualTo(expected);
        second.executeAll("COMMIT");
        assertThat(third.execute("SELECT added3 FROM t WHERE id = 1")).isEqualTo("7");
    }

    @ParameterizedTest
    @CsvSource({"n = 5, error 1213", "name = 'c', error 1213", "id = 1, ok 0"})
    void abortsOnlyTransactionThatLockedKeysOfDroppedIndex(String predicate, String expected) {
        first.executeAll("BEGIN", "DELETE FROM t WHERE " + predicate);
        changeMetadata(table -> table.withIndexes(table.indexes().subList(0, 1)));
        assertThat(first.execute("COMMIT")).isEqualTo(expected);
    }
}
