package io.quorate.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.workload.TimeRange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestScheduleTest {
    private static final long MILLISECOND = 1_000_000;

    private final RequestSchedule schedule = new RequestSchedule(1000);
    private final TimeRange firstSecond = createRange(0, 1000);

    @Test
    void countsLatencyFromTheScheduledTimeDuringAStall() {
        TimeRange stall = createRange(400, 500);
        for (int request = 0; request < 1000; request++) {
            long scheduled = schedule.getScheduledNanos(request);
            schedule.recordCompletion(
                    request, (stall.contains(scheduled) ? stall.endNanos() : scheduled) + MILLISECOND);
        }

        assertThat(schedule.summarize(firstSecond).p99Ms()).isBetween(90.0, 92.0);
        assertThat(schedule.summarize(firstSecond, stall).maxMs()).isBetween(1.0, 1.01);
        assertThat(schedule.findLongestGapMillis(firstSecond)).isBetween(100.0, 101.0);
    }

    @Test
    void countsCompletionsOfOverlappingIntervalsInOnePass() {
        for (int request = 0; request < 1000; request++) {
            schedule.recordCompletion(request, schedule.getScheduledNanos(request) + request % 300 * MILLISECOND + 1);
        }
        List<TimeRange> intervals = createRange(100, 1000).listWindows(Duration.ofMillis(250), Duration.ofMillis(250));

        assertThat(schedule.countCompletions(intervals))
                .doesNotContain(0)
                .containsExactly(intervals.stream()
                        .mapToLong(
                                interval -> schedule.streamCompletions(interval).count())
                        .toArray());
    }

    @Test
    void countsUnansweredRequestsInThePercentiles() {
        for (int request = 0; request < 980; request++) {
            schedule.recordCompletion(request, schedule.getScheduledNanos(request) + MILLISECOND);
        }

        assertThat(schedule.summarize(firstSecond).getCompletedPercent()).isEqualTo(98);
        assertThat(schedule.summarize(firstSecond).p99Ms()).isGreaterThan(60_000);
    }

    /** Returns a range that holds the scheduled times of the requests from {@code first} to {@code end - 1}. */
    private TimeRange createRange(int first, int end) {
        return new TimeRange(
                schedule.getScheduledNanos(first) - MILLISECOND / 2, schedule.getScheduledNanos(end) - MILLISECOND / 2);
    }
}
