package io.quorate.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyBlockLimitTest {
    @ParameterizedTest
    @CsvSource({
        "PT1S,,false",
        "PT1S,PT1H,false",
        "PT3S,,true",
        "PT3S,PT1H,true",
        "PT3S,PT6S,false",
        "PT20S,PT10S,false",
        "PT20S,PT11S,true",
        "PT31S,PT0S,true"
    })
    void stagesWritesOnlyIfTheBuildDoesNotEndSoon(Duration blockedTime, Duration remainingTime, boolean expected) {
        assertThat(ApplyBlockLimit.isExceeded(blockedTime, remainingTime)).isEqualTo(expected);
    }
}
