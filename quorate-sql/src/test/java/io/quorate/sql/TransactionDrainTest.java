package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransactionDrainTest extends EngineTestBase {
    private final CompletableFuture<Boolean> switchoverStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> switchoverEnd = new CompletableFuture<>();

    @Test
    void waitsForCommitOfOpenTransactionWithoutDelayingOthers() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE id = 1");
        requestSwitchover(Duration.ofHours(1));
        second.executeAll("BEGIN", "DELETE FROM t WHERE id = 2", "COMMIT");

        log.pauseCommits();
        var commit = first.startStatement("COMMIT");
        assertNoReply(switchoverStart);
        log.resumeCommits();
        assertThat(switchoverStart.join()).isTrue();
        assertThat(getSummary(commit)).isEqualTo("ok 0");
    }

    @Test
    void startsAfterTimeoutAndPausesOnlyNewTransactions() {
        first.executeAll("BEGIN", "DELETE FROM t WHERE id = 1");
        second.updateSession(session -> session.requireEpoch(1));
        requestSwitchover(Duration.ofMillis(10));
        switchoverStart.join();

        var begin = second.startStatement("BEGIN");
        third.executeAll("DELETE FROM t WHERE id = 2");
        engine.stepDown();
        switchoverEnd.complete(true);
        assertThat(getSummary(begin)).isEqualTo("error 1290");
    }

    private void requestSwitchover(Duration timeout) {
        var _ = engine.getEngine().runAfterOpenTransactions(timeout, () -> {
            switchoverStart.complete(true);
            return switchoverEnd;
        });
    }
}
