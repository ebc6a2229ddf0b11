package io.quorate.workload.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest of a set of non-negative values, as a function of time. */
final class RunningMaximum {
    // Invariant: values rise strictly with time, so the latest entry before a time is the maximum up to it.
    private final NavigableMap<Long, Long> valuesByNanos = new TreeMap<>();

    /** Records that {@code value} was reached by {@code nanos}. Calls may come in any order. */
    void addValue(long nanos, long value) {
        if (value > getMaximumBefore(nanos + 1)) {
            valuesByNanos.put(nanos, value);
            NavigableMap<Long, Long> later = valuesByNanos.tailMap(nanos, false);
            while (!later.isEmpty() && later.firstEntry().getValue() <= value) {
                later.pollFirstEntry();
            }
        }
    }

    long getMaximumBefore(long nanos) {
        Map.Entry<Long, Long> entry = valuesByNanos.lowerEntry(nanos);
        return entry == null ? 0 : entry.getValue();
    }
}
