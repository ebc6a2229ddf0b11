package io.quorate.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The timestamps from {@code startNanos}, inclusive, to {@code endNanos}, exclusive. */
public record TimeRange(long startNanos, long endNanos) {
    public static final TimeRange EMPTY = new TimeRange(0, 0);

    public static TimeRange startAt(long startNanos, Duration length) {
        return new TimeRange(startNanos, startNanos + length.toNanos());
    }

    public static TimeRange endNow(long startNanos) {
        return new TimeRange(startNanos, Timing.getNanos());
    }

    public static TimeRange centerAt(long centerNanos, Duration radius) {
        return new TimeRange(centerNanos - radius.toNanos(), centerNanos + radius.toNanos());
    }

    public long getLengthNanos() {
        return endNanos - startNanos;
    }

    public boolean contains(long nanos) {
        return nanos >= startNanos && nanos < endNanos;
    }

    public boolean overlaps(TimeRange other) {
        return startNanos < other.endNanos && other.startNanos < endNanos;
    }

    public static boolean isInAny(long nanos, TimeRange... ranges) {
        for (TimeRange range : ranges) {
            if (range.contains(nanos)) {
                return true;
            }
        }
        return false;
    }

    /** Returns windows of {@code length}, {@code step} apart, that cover this range. The last one ends with it. */
    public List<TimeRange> listWindows(Duration length, Duration step) {
        List<TimeRange> windows = new ArrayList<>();
        long lastStartNanos = Math.max(startNanos, endNanos - length.toNanos());
        for (long start = startNanos; start < lastStartNanos; start += step.toNanos()) {
            windows.add(startAt(start, length));
        }
        windows.add(new TimeRange(lastStartNanos, endNanos));
        return windows;
    }
}
