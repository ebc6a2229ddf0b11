package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TableDefinition;
import io.quorate.testing.Polling;
import io.quorate.transaction.TableHold;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An engine with three sessions and a table {@code t} of two rows. */
abstract class EngineTestBase {
    TestEngine engine;
    TestLog log;
    TestSession first;
    TestSession second;
    TestSession third;

    @BeforeEach
    void startEngine(@TempDir Path directory) {
        engine = new TestEngine(directory);
        log = engine.getLog();
        first = engine.openSession();
        second = engine.openSession();
        third = engine.openSession();
        first.executeAll(
                "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), n INT, UNIQUE KEY (name), KEY (n))",
                "INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0)");
    }

    @AfterEach
    void stopEngine() {
        log.resumeCommits();
        engine.close();
    }

    static String getSummary(CompletableFuture<TestSession.Reply> reply) {
        return reply.join().getSummary();
    }

    static void assertNoReply(CompletableFuture<?>... replies) {
        assertThatThrownBy(() -> CompletableFuture.anyOf(replies).get(150, TimeUnit.MILLISECONDS))
                .isInstanceOf(TimeoutException.class);
    }

    /** Waits until the process list shows {@code expectedState}. The three sessions have the ids 1, 2 and 3. */
    void waitForState(long connectionId, String expectedState) {
        TestSession observer = engine.openSession();
        Polling.waitUntil(
                "connection " + connectionId + " has the state " + expectedState,
                () -> observer.execute("SELECT state FROM information_schema.processlist WHERE id = " + connectionId)
                        .equals(expectedState));
    }

    /** Replaces the definition of {@code t} as a cut-over does; the change must keep the stored rows valid. */
    void cutOver(UnaryOperator<TableDefinition> change) {
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
            log.replaceTable(change.apply(engine.getTable("t")));
        }
    }

    TableHold holdCommits() {
        return engine.getEngine().holdCommits(engine.getTable("t").id());
    }

    void changeMetadata(UnaryOperator<TableDefinition> change) {
        try (TableHold hold = holdCommits()) {
            hold.getDrained().join();
            log.replaceTable(change.apply(engine.getTable("t")));
        }
    }

    static TableDefinition addColumn(TableDefinition table) {
        Column column = Column.of(table.nextColumnId(), "added" + table.nextColumnId(), ColumnType.INT, true);
        return table.withColumns(
                Stream.concat(table.columns().stream(), Stream.of(column)).toList());
    }
}
