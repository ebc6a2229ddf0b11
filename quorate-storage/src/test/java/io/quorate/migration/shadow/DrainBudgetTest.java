package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change takes 10 ms, and the queue starts at change 100 of an entry. */
class DrainBudgetTest {
    private final AtomicLong processorNanos = new AtomicLong();
    private final DrainBudget budget = new DrainBudget(processorNanos::get);
    private long logIndex;

    @BeforeEach
    void startQueue() {
        for (int count = 0; count < 100; count++) {
            budget.countCapturedChange(logIndex);
        }
        budget.countAddedChange(true);
        recordChanges(1);
    }

    @Test
    void delaysOnlyLargeEntriesUntilAfterAPause() {
        deferEntry(10_000);
        deferEntry(10_000);
        deferEntry(10);
        CompletableFuture<?> release = budget.awaitRelease(10_000);
        assertThat(budget.awaitRelease(10)).isDone();
        assertThat(release).isNotDone();

        long startNanos = System.nanoTime();
        budget.startPause();

        assertThat(release).succeedsWithin(Duration.ofMinutes(1));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void delaysSmallEntriesWhileOneStepDoesNotSufficeForThem() {
        deferEntry(50);
        assertThat(budget.awaitRelease(50)).isDone();

        deferEntry(50);
        CompletableFuture<?> release = budget.awaitRelease(50);
        recordChanges(99);
        assertThat(release).isNotDone();

        recordChanges(1);
        assertThat(release).isDone();
    }

    @Test
    void answersSmallEntriesOnceTheQueueIsEmpty() {
        deferEntry(99);
        CompletableFuture<?> release = budget.awaitRelease(99);
        assertThat(release).isNotDone();

        budget.startPause();

        assertThat(release).isDone();
    }

    private void deferEntry(int changeCount) {
        logIndex++;
        for (int count = 0; count < changeCount; count++) {
            budget.countCapturedChange(logIndex);
            budget.countAddedChange(false);
        }
    }

    private void recordChanges(int changeCount) {
        budget.startStep();
        for (int count = 0; count < changeCount; count++) {
            processorNanos.addAndGet(Duration.ofMillis(10).toNanos());
            budget.countRecordedChange();
        }
        budget.finishStep();
    }
}
