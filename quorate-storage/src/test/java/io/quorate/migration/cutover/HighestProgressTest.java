package io.quorate.migration.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HighestProgressTest {
    @Test
    void keepsTheHighestFractionOfEachBuildWithTheCurrentRemainingTime() {
        HighestProgress highest = new HighestProgress();
        GroupProgress lower = new GroupProgress(0.13, Duration.ofSeconds(60));
        Set<Long> buildIds = Set.of(1L, 2L);
        highest.raiseProgress(1, new GroupProgress(0.4, Duration.ofSeconds(10)), buildIds);

        assertThat(highest.raiseProgress(1, lower, buildIds)).isEqualTo(new GroupProgress(0.4, lower.remainingTime()));
        assertThat(highest.raiseProgress(2, lower, buildIds)).isEqualTo(lower);
    }
}
