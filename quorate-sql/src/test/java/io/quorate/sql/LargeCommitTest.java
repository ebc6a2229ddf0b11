package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.transaction.TableHold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions of over 8 MiB, which commit one at a time and not during DDL. */
class LargeCommitTest extends EngineTestBase {
    @Test
    void leavesWorkerSlotsToOtherStatementsWhileItWaits() {
        int slotCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        first.executeAll("CREATE TABLE documents (id INT PRIMARY KEY, body MEDIUMBLOB)");
        List<TestSession> writers = IntStream.range(0, slotCount)
                .mapToObj(id -> {
                    TestSession writer = engine.openSession();
                    writer.executeAll(
                            "BEGIN", "INSERT INTO documents VALUES (%d, REPEAT('x', %d))".formatted(id, 8 << 20));
                    return writer;
                })
                .toList();

        List<CompletableFuture<TestSession.Reply>> commits;
        String workerReply;
        try (TableHold hold = engine.getEngine().holdLargeCommits()) {
            hold.getDrained().join();
            commits = writers.stream()
                    .map(writer -> writer.startStatement("COMMIT"))
                    .toList();
            assertNoReply(commits.toArray(CompletableFuture[]::new));

            workerReply = first.startStatement("SELECT SLEEP(0.001)")
                    .thenApply(TestSession.Reply::getSummary)
                    .completeOnTimeout("no reply", 30, TimeUnit.SECONDS)
                    .join();
        }

        assertThat(commits).extracting(EngineTestBase::getSummary).containsOnly("ok 0");
        assertThat(workerReply).isEqualTo("0");
    }
}
