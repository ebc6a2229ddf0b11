package io.quorate.node.replica;

import static io.quorate.base.WritePhase.APPLY;
import static io.quorate.base.WritePhase.FSYNC;
import static io.quorate.base.WritePhase.REPLICATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.WriteTrace;
import io.quorate.testing.ManualClocks;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UncommittedTracesTest {
    private final ManualClocks clocks = new ManualClocks();
    private final UncommittedTraces traces = new UncommittedTraces();

    @Test
    void endsFsyncAtLocalSyncOrEarlierCommit() {
        WriteTrace first = appendEntry(1);
        WriteTrace second = appendEntry(2);
        clocks.simulateWait(1);
        traces.recordSync(1);
        clocks.simulateWait(20);
        traces.recordCommit(2);
        clocks.simulateWait(300);
        traces.recordSync(2);

        assertThat(first.finishTrace()).isEqualTo(Map.of(FSYNC, 1L, REPLICATION, 20L, APPLY, 300L));
        assertThat(second.finishTrace()).isEqualTo(Map.of(FSYNC, 21L, APPLY, 300L));
    }

    @Test
    void followsReusedIndexAfterStepDown() {
        appendEntry(9);
        traces.discardTraces();
        WriteTrace trace = appendEntry(5);
        traces.recordCommit(5);
        clocks.simulateWait(1);

        assertThat(trace.finishTrace()).isEqualTo(Map.of(APPLY, 1L));
    }

    private WriteTrace appendEntry(long index) {
        WriteTrace trace = new WriteTrace(clocks);
        trace.markAsWrite();
        traces.recordAppend(index, trace);
        return trace;
    }
}
