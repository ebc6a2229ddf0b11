package io.quorate.sql.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** The pool has 400 chunks, of which one statement may use 300, and all other large ones together 75. */
class MemoryAdmissionTest {
    private final Semaphore pool = new Semaphore(400);
    private final MemoryAdmission admission = new MemoryAdmission(pool);

    private static MemoryAdmission.Claim createClaim() {
        return new MemoryAdmission.Claim(new ExecutionControl(), false);
    }

    @Test
    void admitsSmallStatementWhileLargeOnesWaitInOrder() {
        MemoryAdmission.Claim largest = createClaim();
        assertThat(admission.tryGrow(largest, 100)).isTrue();
        CompletableFuture<Boolean> first = admission.requestGrowth(createClaim(), 100);
        CompletableFuture<Boolean> second = admission.requestGrowth(createClaim(), 20);

        assertThat(admission.tryGrow(createClaim(), 2)).isTrue();
        assertThat(admission.tryGrow(largest, 300)).isTrue();
        assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);
        admission.shrinkClaim(largest, 0);
        assertThat(List.of(first, second)).allMatch(decision -> decision.getNow(false));
    }

    @Test
    void refusesRequestIfOnlyTransactionsHoldMemory() {
        pool.acquireUninterruptibly(350);

        assertThat(admission.requestGrowth(createClaim(), 100)).isCompletedWithValue(false);
    }

    @Test
    void finishesAllStatementsThatGrowToAnySizeWithinLimit() {
        Random random = new Random(1);
        record Step(MemoryAdmission.Claim claim, int chunkCount, CompletableFuture<Boolean> decision) {}
        List<Step> steps = new ArrayList<>();
        while (steps.size() < 200) {
            steps.add(new Step(createClaim(), 0, CompletableFuture.completedFuture(true)));
        }
        while (!steps.isEmpty()) {
            List<Step> runnable =
                    steps.stream().filter(step -> step.decision().getNow(false)).toList();
            assertThat(runnable).isNotEmpty();
            Step step = runnable.get(random.nextInt(runnable.size()));
            steps.remove(step);
            int chunkCount = step.chunkCount() + 1 + random.nextInt(step.chunkCount() + 5);
            if (chunkCount > 300 || random.nextInt(10) == 0) {
                admission.shrinkClaim(step.claim(), 0);
            } else {
                steps.add(new Step(step.claim(), chunkCount, admission.requestGrowth(step.claim(), chunkCount)));
            }
        }
        assertThat(pool.availablePermits()).isEqualTo(400);
    }
}
