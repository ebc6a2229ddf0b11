package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every statement must see an insert that is acknowledged and not yet applied. */
class EarlyAcknowledgementTest extends EngineTestBase {
    @BeforeEach
    void acknowledgeInsertWithoutApply() {
        log.pauseCommits();
        var insertion = first.startStatement("INSERT INTO t VALUES (3, 'c', 7)");
        assertNoReply(insertion);
        log.acknowledgeLastEntry();
        assertThat(getSummary(insertion)).isEqualTo("ok 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT n FROM t WHERE id = 3; 7
            UPDATE t SET n = 8 WHERE n = 7; ok 1
            DELETE FROM t WHERE name = 'c'; ok 1
            INSERT INTO t SELECT 4, 'd', n FROM t WHERE id > 2; ok 1
            """)
    void waitsForApplyBeforeDependingOnAppliedData(String statement, String expected) {
        var reply = second.startStatement(statement);

        assertNoReply(reply);
        log.resumeCommits();
        assertThat(getSummary(reply)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT id FROM t WHERE n = 7 FOR UPDATE; 3
            INSERT INTO t VALUES (4, 'c', 0); error 1062
            """)
    void answersFromPendingImageAndDelaysTheNextRead(String statement, String expected) {
        assertThat(second.execute(statement)).isEqualTo(expected);

        var read = second.startStatement("SELECT n FROM t WHERE id = 3");
        assertNoReply(read);
        log.resumeCommits();
        assertThat(getSummary(read)).isEqualTo("7");
    }

    @Test
    void writesByPrimaryKeyWithoutWaitingForApply() {
        var update = first.startStatement("UPDATE t SET n = n + 1 WHERE id = 3");

        log.acknowledgeLastEntry();
        assertThat(getSummary(update)).isEqualTo("ok 1");
        log.resumeCommits();
        assertThat(first.execute("SELECT n FROM t WHERE id = 3")).isEqualTo("8");
    }

    @Test
    void answersWriteInTransactionBeforeApplyAndDelaysItsNextRead() {
        second.executeAll("BEGIN");
        assertThat(second.execute("UPDATE t SET n = n + 1 WHERE id = 3")).isEqualTo("ok 1");

        var read = second.startStatement("SELECT id, n FROM t FORCE INDEX (n) WHERE n > 0");
        assertNoReply(read);
        log.resumeCommits();
        assertThat(getSummary(read)).isEqualTo("3|8");
    }

    @Test
    void showsTheWriteAfterStepDown() {
        log.endEpoch();
        var read = engine.openSession().startStatement("SELECT n FROM t WHERE id = 3");

        assertNoReply(read);
        log.resumeCommits();
        assertThat(getSummary(read)).isEqualTo("7");
    }
}
