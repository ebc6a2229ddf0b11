package io.quorate.node.archive.format;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Converts commit times, which are microseconds since 1970. */
public final class CommitTimes {
    private CommitTimes() {}

    /** Rounds down, and saturates. */
    public static long toMicros(Instant time) {
        return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
