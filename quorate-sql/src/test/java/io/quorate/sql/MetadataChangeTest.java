package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.transaction.TableHold;
import java.util.List;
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

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "SELECT * FROM t WHERE name = 'c' FOR UPDATE; DO 0; error 1213",
                "SELECT * FROM t WHERE name = 'a' FOR UPDATE; DO 0; error 1213",
                "SELECT * FROM t WHERE name = 'c' FOR UPDATE; INSERT INTO t (name) VALUES ('c'); error 1213",
                "SELECT * FROM t WHERE name > 'b' FOR UPDATE; DO 0; ok 0",
                "DELETE FROM t WHERE id = 1; INSERT INTO t (name) VALUES ('c'); ok 0"
            })
    void abortsOnlyTransactionThatReliedOnDroppedUniqueness(String read, String write, String expected) {
        first.executeAll("BEGIN", read, write);

        changeMetadata(table -> table.withIndexes(table.indexes().stream()
                .map(index -> new IndexDefinition(
                        index.keyspaceId(),
                        index.name(),
                        index.isPrimary(),
                        index.parts(),
                        true,
                        "",
                        index.isPrimary(),
                        false))
                .toList()));

        assertThat(first.execute("COMMIT")).isEqualTo(expected);
    }

    @Test
    void abortsTransactionThatFoundRowThroughDroppedUniqueIndex() {
        first.executeAll("BEGIN", "SELECT * FROM t WHERE name = 'a' FOR UPDATE");

        changeMetadata(table -> table.withIndexes(table.indexes().subList(0, 1)));

        assertThat(first.execute("COMMIT")).isEqualTo("error 1213");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                "REPEATABLE READ; k IS NULL; error 1213",
                "REPEATABLE READ; state = 'c'; error 1213",
                "REPEATABLE READ; state IN ('a', 'c'); error 1213",
                "REPEATABLE READ; state = 'a'; ok 0",
                "REPEATABLE READ; k = 5; ok 0",
                "READ COMMITTED; k IS NULL; ok 0"
            })
    void abortsOnlyTransactionThatSearchedForNewlyStorableValue(String isolation, String predicate, String expected) {
        first.executeAll(
                "DROP TABLE t",
                "CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL, state ENUM('a', 'b'), KEY (k), KEY (state))",
                "SET TRANSACTION ISOLATION LEVEL " + isolation,
                "BEGIN",
                "SELECT * FROM t WHERE " + predicate + " FOR UPDATE");

        changeMetadata(table -> {
            Column state = table.columns().get(2);
            return table.withColumns(List.of(
                    table.columns().get(0),
                    table.columns().get(1).withNullable(true),
                    state.withType(ColumnType.ofEnum(
                            List.of("a", "b", "c"), state.type().collation()))));
        });

        assertThat(first.execute("COMMIT")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"NULL", "127"})
    void skipsUncommittedMaximumAfterWidening(String id) {
        first.executeAll(
                "DROP TABLE t",
                "CREATE TABLE t (id TINYINT AUTO_INCREMENT, KEY (id))",
                "INSERT INTO t VALUES (126)",
                "BEGIN",
                "INSERT INTO t VALUES (" + id + ")");

        changeMetadata(table -> table.withColumns(table.columns().stream()
                .map(column -> column.name().equals("id") ? column.withType(ColumnType.INT) : column)
                .toList()));
        first.executeAll("COMMIT", "INSERT INTO t VALUES (NULL)");

        assertThat(first.execute("SELECT id FROM t ORDER BY id")).isEqualTo("126; 127; 128");
    }
}
