package io.quorate.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Column;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.testing.Polling;
import io.quorate.transaction.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.management.JMException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans, idle sessions and scans of system tables keep no memory that their budgets do not count. */
class RetainedMemoryTest extends EngineTestBase {
    private static final int COLUMN_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(
            strings = {"expressions", "json", "queries", "writes", "joins", "join-writes", "windows", "safe-updates"})
    void cachedPlansKeepNoExecution(String script) throws IOException, ReflectiveOperationException, JMException {
        Class<?> executionClass = Class.forName("io.quorate.sql.session.Execution");
        first.executeAll("DROP TABLE t");
        long initialCount = LiveObjects.countInstances(executionClass);

        Files.readAllLines(Path.of("src/test/resources/sql", script + ".sql")).stream()
                .filter(line -> !line.startsWith("-->"))
                .forEach(first::execute);

        waitForInstanceCount(executionClass, initialCount);
    }

    @Test
    void sessionKeepsNoTransactionThatHasShownATable() throws JMException {
        long initialCount = LiveObjects.countInstances(Transaction.class);
        for (int index = 0; index < 20; index++) {
            engine.openSession().executeAll("BEGIN", "SELECT * FROM t", "SHOW CREATE TABLE t", "COMMIT");
        }

        waitForInstanceCount(Transaction.class, initialCount);
    }

    @Test
    void cachedPlansKeepFewDroppedDefinitions() throws JMException {
        long initialCount = LiveObjects.countInstances(Column.class);
        for (int index = 0; index < 60; index++) {
            createWideTable("wide" + index);
            first.executeAll("SELECT c0 FROM wide" + index);
            PreparedStatement statement = first.prepare("SELECT c1 FROM wide" + index);
            assertThat(first.execute(statement)).isEmpty();
            first.executeAll("DROP TABLE wide" + index);
        }

        assertThat(LiveObjects.countInstances(Column.class) - initialCount).isLessThan(30L * COLUMN_COUNT);
    }

    @Test
    void scanOfColumnsKeepsOnlyTheCurrentRow() throws JMException {
        createWideTable("wide1");
        createWideTable("wide2");
        first.executeAll("DO GET_LOCK('scan', 0)");
        long initialCount = LiveObjects.countInstances(Text.class);

        CompletableFuture<TestSession.Reply> reply = second.startStatement(
                "SELECT GET_LOCK('row', 0), GET_LOCK('scan', 600) FROM information_schema.columns WHERE table_name = 'wide2' LIMIT 1");
        Polling.waitUntil(
                "the scan has reached its row",
                () -> first.execute("SELECT IS_FREE_LOCK('row')").equals("0"));

        assertThat(LiveObjects.countInstances(Text.class) - initialCount).isLessThan(COLUMN_COUNT);
        first.executeAll("DO RELEASE_LOCK('scan')");
        assertThat(getSummary(reply)).isEqualTo("1|1");
    }

    private void createWideTable(String name) {
        first.executeAll(IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> "c" + index + " INT")
                .collect(joining(", ", "CREATE TABLE " + name + " (", ")")));
    }

    /** A thread can still be returning from the last statement. */
    private static void waitForInstanceCount(Class<?> type, long maxCount) {
        Polling.waitUntil(
                "at most " + maxCount + " instances of " + type.getName(),
                () -> LiveObjects.countInstances(type) <= maxCount);
    }
}
