package io.quorate.cluster.admin.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlanSequenceTest {
    private final List<Long> scannedIds = new ArrayList<>();
    private long scanCount;
    private boolean scansSkipNothing;

    @Test
    void comparesATableThatIsRewrittenDuringEachOfTwoScans() {
        assertThat(scanKeyspaces(count -> LongStream.of(1, 10 + Math.min(count, 2))))
                .isTrue();

        assertThat(scannedIds).containsExactly(1L, 10L, 11L, 12L);
    }

    @Test
    void endsWhileTablesKeepBeingCreated() {
        assertThat(scanKeyspaces(count -> LongStream.rangeClosed(0, count))).isTrue();

        assertThat(scannedIds).containsExactly(0L, 1L);
    }

    @Test
    void isIncompleteIfATableIsRewrittenDuringEveryScan() {
        assertThat(scanKeyspaces(LongStream::of)).isFalse();
    }

    @Test
    void endsOnceATableIsComparedBetweenTwoTruncations() {
        scansSkipNothing = true;

        assertThat(scanKeyspaces(LongStream::of)).isTrue();

        assertThat(scannedIds).containsExactly(0L, 1L);
    }

    /** {@code keyspaceIds} returns the keyspaces that exist after a number of scans. */
    private boolean scanKeyspaces(LongFunction<LongStream> keyspaceIds) {
        return PlanSequence.scanKeyspaces(
                () -> new CheckApi.Plan(keyspaceIds
                        .apply(scanCount)
                        .mapToObj(id -> ScanPosition.ofStart(id, id, 0))
                        .toList()),
                positions -> {
                    positions.forEach(position -> scannedIds.add(position.keyspaceId()));
                    scanCount++;
                    return scansSkipNothing;
                });
    }
}
