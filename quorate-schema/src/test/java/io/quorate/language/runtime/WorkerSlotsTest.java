package io.quorate.language.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.testing.Polling;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread runs a statement in the only slot, and a second statement waits for that slot. */
@Timeout(60)
class WorkerSlotsTest {
    private final WorkerSlots slots = new WorkerSlots(1, 1);
    private final ExecutionControl running = new ExecutionControl();
    private final CompletableFuture<String> waitingResult = new CompletableFuture<>();

    @BeforeEach
    void startStatements() {
        running.attachWorker(slots);
        assertThat(slots.findOverloadError()).isNull();
        Thread.ofPlatform().daemon().start(() -> {
            ExecutionControl waiting = new ExecutionControl();
            waiting.attachWorker(slots);
            waitingResult.complete("finished");
            waiting.releaseSlot();
        });
        Polling.waitUntil("the second statement waits", () -> slots.findOverloadError() != null);
    }

    @Test
    void refusesStatementsUntilQueueShrinks() {
        assertThat(slots.findOverloadError().getCode()).isEqualTo(ErrorCode.OUT_OF_RESOURCES);
        running.releaseSlot();
        waitingResult.join();
        assertThat(slots.findOverloadError()).isNull();
    }

    @Test
    void runsDiskBoundStatementWithoutSlotUntilItProvesLong() {
        ExecutionControl diskBound = new ExecutionControl();
        assertThat(diskBound.suspendForBlockingRead().getCondition()).isNull();
        assertThat(diskBound.needsAdmission()).isFalse();

        diskBound.attachWorker(slots);
        diskBound.recordWork(10);

        assertThatThrownBy(() -> diskBound.recordWork(10_000)).hasMessageContaining("overloaded");
    }

    @Test
    void releasesSlotWhileBlocked() {
        assertThat(running.awaitResult(waitingResult)).isEqualTo("finished");
    }

    @Test
    void yieldsSlotBetweenRowsButNotWhileHoldingLargeValue() {
        running.recordWork(10_000);
        assertThat(waitingResult).isNotDone();
        running.recordWork(1);
        assertThat(waitingResult).isDone();
    }
}
