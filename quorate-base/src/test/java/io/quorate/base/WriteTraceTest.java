package io.quorate.base;

import static io.quorate.base.WritePhase.APPLY;
import static io.quorate.base.WritePhase.COLLECTION;
import static io.quorate.base.WritePhase.DISK_READ;
import static io.quorate.base.WritePhase.EXECUTION;
import static io.quorate.base.WritePhase.FSYNC;
import static io.quorate.base.WritePhase.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ManualClocks;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteTraceTest {
    private final ManualClocks clocks = new ManualClocks();
    private final WriteTrace trace = new WriteTrace(clocks);

    @Test
    void dividesExecutionIntoProcessorTimeAndWaits() {
        trace.markAsWrite();
        clocks.simulateWork(10);
        clocks.simulateWait(200);
        trace.enterPhase(EXECUTION);
        clocks.simulateWork(20);
        clocks.simulateDiskRead(4000);

        assertThat(trace.finishTrace()).isEqualTo(Map.of(EXECUTION, 30L, QUEUE, 200L, DISK_READ, 4000L));
    }

    @Test
    void subtractsCollectionFromPhaseThatItInterrupts() {
        trace.markAsWrite();
        trace.enterPhase(FSYNC);
        clocks.simulateWait(300);
        clocks.simulateCollection(5000, 5000);

        assertThat(trace.finishTrace()).isEqualTo(Map.of(FSYNC, 300L, COLLECTION, 5000L));
    }

    @Test
    void ignoresOutdatedAndLateTransitions() {
        trace.markAsWrite();
        trace.enterPhase(FSYNC);
        trace.replacePhase(EXECUTION, APPLY);
        clocks.simulateWait(7);
        Map<WritePhase, Long> result = trace.finishTrace();
        clocks.simulateWait(7);
        trace.enterPhase(APPLY);

        assertThat(result).isEqualTo(Map.of(FSYNC, 7L));
        assertThat(trace.finishTrace()).isEmpty();
    }

    @Test
    void hasNoResultForOtherStatements() {
        clocks.simulateWork(10);

        assertThat(trace.finishTrace()).isEmpty();
    }

    @Test
    void sumsToDurationAlthoughCollectorRoundsItsPauses() {
        SplittableRandom random = new SplittableRandom(1);
        List<WritePhase> phases = List.of(WritePhase.values());
        trace.markAsWrite();
        for (int step = 0; step < 10_000; step++) {
            switch (random.nextInt(5)) {
                case 0 -> clocks.simulateWork(random.nextInt(100));
                case 1 -> clocks.simulateWait(random.nextInt(100));
                case 2 -> clocks.simulateDiskRead(random.nextInt(100));
                case 3 -> clocks.simulateCollection(random.nextInt(100), random.nextInt(200));
                default -> trace.enterPhase(phases.get(random.nextInt(phases.size())));
            }
        }

        assertThat(trace.finishTrace().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(clocks.getNanos());
    }
}
