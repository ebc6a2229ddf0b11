package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonLimitTest {
    @ParameterizedTest
    @CsvSource({"4, 100, false", "5, 4, true", "5, 0, false", "29, 3, false", "30, 0, true"})
    void endsAfterFiveSecondsOnlyOnceRangesWereCompared(int elapsedSeconds, int stepCount, boolean expected) {
        assertThat(ComparisonLimit.isReached(Duration.ofSeconds(elapsedSeconds), stepCount))
                .isEqualTo(expected);
    }
}
