package io.quorate.language.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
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

    /** A pass over all holders for each waiter would take 10^10 steps here. */
    @Test
    void decidesInLinearTime() {
        int holderCount = 4_000;
        MemoryAdmission crowded = new MemoryAdmission(new Semaphore(4 * holderCount));
        assertThat(crowded.tryGrow(createClaim(), 2 * holderCount)).isTrue();
        List<MemoryAdmission.Claim> claims = Stream.generate(MemoryAdmissionTest::createClaim)
                .limit(holderCount)
                .toList();
        assertThat(claims).allMatch(claim -> crowded.tryGrow(claim, 1));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();

        for (MemoryAdmission.Claim claim : claims) {
            assertThat(crowded.requestGrowth(claim, 2)).isNotDone();
            assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
                    .isLessThan(Duration.ofSeconds(20));
        }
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
