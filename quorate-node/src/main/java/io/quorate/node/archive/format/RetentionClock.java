package io.quorate.node.archive.format;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures ages by the times in the archive. A running group archives an entry in each backup interval, so a longer gap is
 * an outage or a wrong clock, and counts only as one interval.
 */
public final class RetentionClock {
    private static final Duration SCHEDULING_DELAY = Duration.ofMinutes(1);

    private final long nowMicros;
    private final long maxGapMicros;
    private final List<Long> descendingTimes;

    public RetentionClock(List<Timeline> timelines, Instant now, Duration backupInterval) {
        nowMicros = CommitTimes.toMicros(now);
        maxGapMicros = TimeUnit.MICROSECONDS.convert(backupInterval.plus(SCHEDULING_DELAY));
        descendingTimes = timelines.stream()
                .flatMap(Timeline::streamTimes)
                .filter(micros -> micros < nowMicros)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Returns the latest time whose age is {@code retention}. */
    public long computeCutoffMicros(Duration retention) {
        long remainingMicros = TimeUnit.MICROSECONDS.convert(retention);
        long currentMicros = nowMicros;
        for (long micros : descendingTimes) {
            long gapMicros = Math.min(currentMicros - micros, maxGapMicros);
            if (gapMicros >= remainingMicros) {
                break;
            }
            remainingMicros -= gapMicros;
            currentMicros = micros;
        }
        return currentMicros - remainingMicros;
    }
}
