package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import io.quorate.testing.ManualClocks;
import io.quorate.testing.Polling;
import io.quorate.transaction.TableHold;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Advances the clock of a trace only while its statement waits at a known point. */
class WritePhaseTest extends EngineTestBase {
    private final ManualClocks clocks = new ManualClocks();
    private final WriteTrace trace = new WriteTrace(clocks);

    @Test
    void separatesRowLockFromCommit() {
        second.executeAll("BEGIN", "UPDATE t SET n = 1 WHERE id = 1");
        first.setTrace(trace);
        CompletableFuture<TestSession.Reply> reply = first.startStatement("UPDATE t SET n = 2 WHERE id = 1");
        Polling.waitUntil("the update waits for the lock", () -> trace.getPhase() == WritePhase.LOCK);
        clocks.simulateWait(5);
        log.pauseCommits();
        second.executeAll("ROLLBACK");
        Polling.waitUntil("the update is submitted", () -> log.getPendingCount() == 1);
        clocks.simulateWait(70);
        log.resumeCommits();

        assertThat(getSummary(reply)).isEqualTo("ok 1");
        assertThat(trace.finishTrace()).isEqualTo(Map.of(WritePhase.LOCK, 5L, WritePhase.BATCH, 70L));
    }

    @Test
    void countsHoldAsLock() {
        first.setTrace(trace);
        CompletableFuture<TestSession.Reply> reply;
        try (TableHold hold = engine.holdWrites("t")) {
            hold.getDrained().join();
            reply = first.startStatement("UPDATE t SET n = 2 WHERE id = 1");
            Polling.waitUntil("the update waits for the hold", () -> trace.getPhase() == WritePhase.LOCK);
            clocks.simulateWait(5);
        }

        assertThat(getSummary(reply)).isEqualTo("ok 1");
        assertThat(trace.finishTrace()).isEqualTo(Map.of(WritePhase.LOCK, 5L));
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, true", "DELETE FROM t, true", "SELECT 1, false", "ROLLBACK, false", "DROP TABLE t, false"})
    void tracesOnlyChangesOfRowsAndTheirCommits(String statement, boolean isWrite) {
        first.executeAll("BEGIN", "UPDATE t SET n = 1");
        first.setTrace(trace);
        clocks.simulateWork(1);

        first.executeAll(statement);

        assertThat(trace.finishTrace()).isEqualTo(isWrite ? Map.of(WritePhase.EXECUTION, 1L) : Map.of());
    }
}
