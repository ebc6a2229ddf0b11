package io.quorate.workload.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetricValuesTest {
    @Test
    void sumsTheSeriesOfOneName() {
        MetricValues values = MetricValues.parseMetrics("""
                # HELP files Some files
                files{node="a b"} 2.0
                files{node="c"} 1.0E3
                files_total 7
                duration_bucket{le="+Inf"} 5
                limit +Inf
                """);

        assertThat(values.sumSeries("files")).isEqualTo(1002);
        assertThat(values.sumSeries("files_total")).isEqualTo(7);
        assertThat(values.sumSeries("limit")).isInfinite();
        assertThat(values.sumSeries("absent")).isNaN();
    }
}
