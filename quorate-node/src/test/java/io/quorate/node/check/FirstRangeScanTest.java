package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.cluster.admin.check.ScanPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FirstRangeScanTest {
    private static final CheckPass ADVANCED_PASS = new CheckPass(List.of(createPosition(1, "80")));

    private final List<Long> comparedIds = new ArrayList<>();
    private long nowNanos;
    private final FirstRangeScan scan = new FirstRangeScan(() -> nowNanos);

    @Test
    void comparesEveryFirstRangeAtOnceAndAfterEachIntervalInTurnsWithThePass() {
        assertThat(tryRunSteps(ADVANCED_PASS, 6)).containsExactly(true, false, true, false, false, false);
        assertThat(comparedIds).containsExactly(1L, 2L);

        nowNanos += FirstRangeScan.INTERVAL.toNanos() - 1;
        assertThat(tryRunSteps(ADVANCED_PASS, 2)).containsOnly(false);
        nowNanos++;
        assertThat(tryRunSteps(ADVANCED_PASS, 4)).containsExactly(true, false, true, false);
        assertThat(comparedIds).containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void leavesTheFirstRangesToAPassThatStartsWithThem() {
        assertThat(tryRunSteps(new CheckPass(List.of(createPosition(1, ""))), 1))
                .containsOnly(false);
        assertThat(tryRunSteps(ADVANCED_PASS, 2)).containsOnly(false);
    }

    private List<Boolean> tryRunSteps(CheckPass pass, int stepCount) {
        CheckApi.Plan plan = new CheckApi.Plan(List.of(createPosition(1, ""), createPosition(2, "")));
        return Stream.generate(() -> scan.tryRunStep(pass, () -> plan, this::compareOneRange))
                .limit(stepCount)
                .toList();
    }

    private CheckApi.StepResult compareOneRange(List<ScanPosition> positions) {
        long keyspaceId = positions.getFirst().keyspaceId();
        comparedIds.add(keyspaceId);
        return new CheckApi.StepResult(
                0,
                Stream.concat(positions.stream().skip(1), Stream.of(createPosition(keyspaceId, "10")))
                        .toList(),
                List.of(),
                false);
    }

    private static ScanPosition createPosition(long keyspaceId, String startKey) {
        return new ScanPosition(keyspaceId, 3, startKey, 0, Set.of(), false);
    }
}
