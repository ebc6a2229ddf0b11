package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareTimeTest {
    private static final List<String> EARLIER =
            List.of("cpu  9 9 9 9 9 9 9 9 0 0", "cpu0 5 5 5 5 5 5 5 5 0 0", "cpu1 0 0 0 0 0 0 0 0 0 0", "ctxt 7");
    private static final List<String> LATER = List.of(
            "cpu  999 9 9 9 9 9 9 9 0 0", "cpu0 95 5 15 5 5 5 5 5 50 0", "cpu1 10 20 10 30 10 5 5 10 0 0", "ctxt 9");

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0.6", "3, 0.3", "0, 0"})
    void countsIdleAndNiceTimeOfAllowedProcessors(BigInteger affinity, double expectedShare) {
        SpareTime earlier = SpareTime.parseStatistics(EARLIER, affinity);

        assertThat(SpareTime.parseStatistics(LATER, affinity).computeShareSince(earlier))
                .isEqualTo(expectedShare);
    }

    @Test
    void countsIdleProcessorsWithinTheAffinityAndWithoutNiceTime() {
        List<String> earlier = List.of("cpu0 0 0 0 0 0 0 0 0", "cpu1 0 0 0 0 0 0 0 0", "cpu2 0 0 0 0 0 0 0 0");
        List<String> later = List.of("cpu0 0 100 0 0 0 0 0 0", "cpu1 50 0 0 25 25 0 0 0", "cpu2 0 0 0 100 0 0 0 0");
        SpareTime start = SpareTime.parseStatistics(earlier, BigInteger.valueOf(0b011));

        assertThat(SpareTime.parseStatistics(later, BigInteger.valueOf(0b011)).countIdleProcessorsSince(start))
                .isEqualTo(0.5);
        assertThat(SpareTime.parseStatistics(later, BigInteger.valueOf(0b111)).countIdleProcessorsSince(start))
                .isZero();
    }
}
