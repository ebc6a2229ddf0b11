package io.quorate.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.runtime.WorkerSlots;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ends a transaction that is too large for an event loop while no worker slot is free. */
class TransactionEndTest {
    private final CompletableFuture<Boolean> overloadEnd = new CompletableFuture<>();
    private TestEngine engine;
    private TestSession client;

    @BeforeEach
    void beginLargeTransaction(@TempDir Path directory) {
        engine = new TestEngine(directory);
        client = engine.openSession();
        client.executeAll(
                "CREATE TABLE t (id INT PRIMARY KEY)",
                "SET autocommit = 0",
                IntStream.range(0, 3_000)
                        .mapToObj(id -> "(" + id + ")")
                        .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    }

    @AfterEach
    void closeEngine() {
        overloadEnd.complete(true);
        engine.close();
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, 3000", "ROLLBACK, 0", "SET autocommit = 1, 3000", "BEGIN, 3000"})
    void endsTransactionUnderOverload(String statement, String expectedRowCount) {
        overloadWorkers();

        CompletableFuture<TestSession.Reply> reply = client.startStatement(statement);
        overloadEnd.complete(true);

        assertThat(reply.join().getSummary()).isEqualTo("ok 0");
        assertThat(countRowsAfterCommit()).isEqualTo(expectedRowCount);
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, error 1317", "ROLLBACK, ok 0"})
    void rollsBackIfKilledWhileWaitingForWorker(String statement, String expectedSummary) {
        TestSession killer = engine.openSession();
        overloadWorkers();

        CompletableFuture<TestSession.Reply> reply = client.startStatement(statement);
        killer.executeAll("KILL QUERY 1");
        overloadEnd.complete(true);

        assertThat(reply.join().getSummary()).isEqualTo(expectedSummary);
        assertThat(countRowsAfterCommit()).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource({"SELECT RELEASE_LOCK('job'), 1", "DO RELEASE_ALL_LOCKS(), ok 0"})
    void releasesNamedLockUnderOverload(String statement, String expectedSummary) {
        client.executeAll("DO GET_LOCK('job', 0)");
        overloadWorkers();

        CompletableFuture<TestSession.Reply> reply = client.startStatement(statement);
        overloadEnd.complete(true);

        assertThat(reply.join().getSummary()).isEqualTo(expectedSummary);
    }

    private String countRowsAfterCommit() {
        WorkerSlots slots = getWorkerSlots();
        Polling.waitUntil("the overload has ended", () -> !slots.hasWaitingWorkers());
        client.executeAll("COMMIT");
        return client.execute("SELECT COUNT(*) FROM t");
    }

    private void overloadWorkers() {
        WorkerSlots slots = getWorkerSlots();
        for (int count = 0; count < 512 + Runtime.getRuntime().availableProcessors(); count++) {
            Thread.startVirtualThread(() -> {
                ExecutionControl control = new ExecutionControl();
                control.attachWorker(slots);
                overloadEnd.join();
                control.releaseSlot();
            });
        }
        Polling.waitUntil("the queue is full", () -> slots.findOverloadError() != null);
    }

    private WorkerSlots getWorkerSlots() {
        try (SqlSession session = (SqlSession) engine.getEngine()
                .openSession(
                        new SessionOptions(100, "admin", "localhost", Role.ADMIN, false, Runnable::run, () -> {}))) {
            return session.services.workerSlots;
        }
    }
}
