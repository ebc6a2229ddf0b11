package io.quorate.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sizes are in MiB. */
final class RowCachePolicyTest {
    private static final long BUDGET = 2000;
    private static final long BASE = 60;

    private final RowCachePolicy policy = new RowCachePolicy(BUDGET << 20, BASE << 20);
    private long other = 1200;
    private long rowCache;
    private long unusedHeap;
    private long unusedWorker;
    private long machine = 100_000;
    private long tables = 8000;

    /** Takes a sample, and fills the cache to its new limit. */
    private long fillCache() {
        long resident = other + rowCache;
        MemoryUsage usage = new MemoryUsage(
                resident << 20,
                rowCache << 20,
                unusedHeap << 20,
                unusedWorker << 20,
                (machine - resident) << 20,
                tables << 20);
        rowCache = policy.updateLimit(usage) >> 20;
        return rowCache;
    }

    @Test
    void fillsBudgetAndIgnoresSmallChanges() {
        assertThat(fillCache()).isEqualTo(784);
        other += 10;
        assertThat(fillCache()).isEqualTo(784);
        other -= 20;
        assertThat(fillCache()).isEqualTo(784);
        other += 310;
        assertThat(fillCache()).isEqualTo(484);
        other = 2500;
        assertThat(fillCache()).isEqualTo(RowCachePolicy.MIN_LIMIT_BYTES >> 20);
    }

    @Test
    void makesRoomForWorkerOnlyWhileItRuns() {
        unusedWorker = 128;
        assertThat(fillCache()).isEqualTo(656);
        other += 128;
        unusedWorker = 0;
        assertThat(fillCache()).isEqualTo(656);
        other -= 128;
        assertThat(fillCache()).isEqualTo(784);
    }

    @ParameterizedTest
    @CsvSource({"2190, 16, false", "2210, 16, true", "2500, 330, false", "2500, 300, true"})
    void givesUpWorkerOnlyIfSmallestCacheIsNotEnough(long resident, long cached, boolean expectedResult) {
        MemoryUsage usage = new MemoryUsage(resident << 20, cached << 20, 0, 0, machine << 20, tables << 20);

        assertThat(policy.lacksMemoryForWorker(usage)).isEqualTo(expectedResult);
    }

    @Test
    void reservesHeapGrowthWithinToleranceOfBudgetAndWithinMachine() {
        unusedHeap = 400;
        assertThat(other + fillCache() + unusedHeap).isBetween(BUDGET, BUDGET * 110 / 100);
        machine = 1900;
        assertThat(other + fillCache() + unusedHeap).isEqualTo(1884);
    }

    @Test
    void leavesMemoryToPageCacheWhileTableFilesFit() {
        tables = 700;
        assertThat(fillCache()).isEqualTo(BASE);
        tables = 750;
        assertThat(fillCache()).isEqualTo(784);
        tables = 700;
        assertThat(fillCache()).isEqualTo(784);
        tables = 500;
        assertThat(fillCache()).isEqualTo(BASE);
    }
}
