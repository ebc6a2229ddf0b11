package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.Polling;
import io.quorate.transaction.TableHold;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL statements beside other DDL, table locks and cut-overs. */
class ConcurrentDdlTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE t", "DROP TABLE t", "RENAME TABLE t TO other"})
    void changesTableThatHasTheNameAfterLockWait(String statement) {
        first.executeAll("CREATE TABLE staging LIKE t", "LOCK TABLES t WRITE, staging WRITE");
        var waiting = second.startStatement(statement);
        waitForState(2, "Waiting for table metadata lock; blocked by 1");

        first.executeAll("RENAME TABLE t TO archive, staging TO t", "UNLOCK TABLES");

        assertThat(getSummary(waiting)).isEqualTo("ok 0");
        assertThat(third.execute("SELECT COUNT(*) FROM archive")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            RENAME TABLE t TO archive; DROP TABLE t; error 1051
            RENAME TABLE t TO archive; TRUNCATE t; error 1146
            RENAME TABLE t TO archive; LOCK TABLES t WRITE; error 1146
            DROP TABLE t; CREATE TABLE copy LIKE t; error 1146
            TRUNCATE t; TRUNCATE t; ok 0
            DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS t; ok 0
            DROP DATABASE IF EXISTS test; DROP DATABASE IF EXISTS test; ok 0
            CREATE DATABASE IF NOT EXISTS d; CREATE DATABASE IF NOT EXISTS d; ok 1
            CREATE TABLE IF NOT EXISTS u LIKE t; CREATE TABLE IF NOT EXISTS u LIKE t; ok 0
            CREATE TABLE u LIKE t; FLUSH TABLES WITH READ LOCK; ok 0
            CREATE TABLE u (a INT CONSTRAINT c CHECK (a > 0)); CREATE TABLE v (a INT CONSTRAINT c CHECK (a > 0)); error 3822
            """)
    void runsStatementAfterUncommittedDdl(String earlier, String later, String expected) {
        engine.raiseGroupVersion();
        var earlierReply = startUncommittedStatement(earlier);
        var laterReply = second.startStatement(later);
        assertNoReply(laterReply);

        log.resumeCommits();

        assertThat(getSummary(earlierReply)).startsWith("ok");
        assertThat(getSummary(laterReply)).isEqualTo(expected);
    }

    @Test
    void keepsTableThatCutOverHasRenamed() {
        CompletableFuture<TestSession.Reply> drop;
        try (var _ = holdCommits()) {
            drop = first.startStatement("DROP TABLE t");
            assertNoReply(drop);
            log.replaceTable(engine.getTable("t").withName("test", "archive"));
        }

        assertThat(getSummary(drop)).isEqualTo("error 1051");
        assertThat(first.execute("SELECT COUNT(*) FROM archive")).isEqualTo("2");
    }

    @Test
    void delaysCutOverUntilWriteLockIsReleased() {
        first.executeAll("CREATE TABLE u LIKE t", "LOCK TABLES t WRITE, u WRITE");
        try (TableHold hold = engine.holdWrites("t")) {
            first.executeAll("TRUNCATE u");
            assertThat(hold.getDrained()).isNotDone();
            first.executeAll("UNLOCK TABLES");
            assertThat(hold.getDrained()).isDone();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ", "WRITE"})
    void waitsForLockThatBeganDuringItsWaitWithoutHoldingWrites(String mode) {
        first.executeAll("CREATE TABLE u LIKE t", "LOCK TABLES u WRITE");
        var drop = second.startStatement("DROP TABLE t, u");
        waitForState(2, "Waiting for table metadata lock; blocked by 1");
        third.executeAll("LOCK TABLES t " + mode);

        first.executeAll("UNLOCK TABLES");

        waitForState(2, "Waiting for table metadata lock; blocked by 3");
        first.executeAll("INSERT INTO u () VALUES ()", "KILL QUERY 2");
        assertThat(getSummary(drop)).isEqualTo("error 1317");
        assertThat(third.execute("SELECT COUNT(*) FROM t")).isEqualTo("2");
    }

    @Test
    void continuesAfterKillOfStatementThatWaitsForOtherDdl() {
        var earlier = startUncommittedStatement("CREATE DATABASE a");
        var killed = second.startStatement("CREATE DATABASE b");
        assertNoReply(killed);
        third.executeAll("KILL QUERY 2");
        assertThat(getSummary(killed)).isEqualTo("error 1317");
        var later = third.startStatement("CREATE DATABASE IF NOT EXISTS a");
        assertNoReply(later);

        log.resumeCommits();

        assertThat(getSummary(earlier)).isEqualTo("ok 1");
        assertThat(getSummary(later)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT n FROM t", "UPDATE t SET n = 9"})
    void abortsSnapshotWhoseTableNameHasMoved(String statement) {
        first.executeAll("CREATE TABLE u LIKE t", "INSERT INTO u VALUES (1, 'z', 500)", "BEGIN", "SELECT n FROM t");

        second.executeAll("RENAME TABLE t TO archive, u TO t");

        assertThat(first.execute(statement)).isEqualTo("error 1213");
        assertThat(first.execute("SELECT n FROM t")).isEqualTo("500");
    }

    @Test
    void readsRenamedTableUntilItsNewNameMoves() {
        first.executeAll("CREATE TABLE u LIKE t", "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        second.executeAll("RENAME TABLE t TO v", "DELETE FROM v");
        assertThat(first.execute("SELECT COUNT(*) FROM v")).isEqualTo("2");

        second.executeAll("RENAME TABLE v TO archive, u TO v");

        assertThat(first.execute("SELECT COUNT(*) FROM v")).isEqualTo("error 1213");
    }

    @Test
    void abortsTransactionWhoseWritesAreUnderAnotherName() {
        first.executeAll(
                "CREATE TABLE u LIKE t",
                "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
                "BEGIN",
                "INSERT INTO t () VALUES ()");

        second.executeAll("RENAME TABLE t TO archive, u TO t");

        assertThat(first.execute("SELECT COUNT(*) FROM t")).isEqualTo("error 1213");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT n FROM t; SELECT n FROM t; error 1213
            UPDATE t SET n = 1 WHERE id = 1; UPDATE t SET n = 1 WHERE id = 2; error 1213
            UPDATE t SET n = 1 WHERE id = 1; SELECT n FROM t; error 1213
            UPDATE t SET n = 1 WHERE id = 1; COMMIT; ok 0
            """)
    void abortsStatementWhoseColumnNameHasMoved(String earlier, String later, String expected) {
        changeMetadata(EngineTestBase::addColumn);
        first.executeAll("BEGIN", earlier);

        changeMetadata(table -> table.withColumns(table.columns().stream()
                .map(column -> switch (column.name()) {
                    case "n" -> column.withName("added3");
                    case "added3" -> column.withName("n");
                    default -> column;
                })
                .toList()));

        assertThat(first.execute(later)).isEqualTo(expected);
    }

    private CompletableFuture<TestSession.Reply> startUncommittedStatement(String statement) {
        log.pauseCommits();
        var reply = first.startStatement(statement);
        Polling.waitUntil("the entry is submitted", () -> log.getPendingCount() == 1);
        return reply;
    }
}
