package io.quorate.schema.value;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A set of MySQL transaction ids, each of which is the UUID of a source and a positive number. Not thread-safe. */
public final class GtidSet {
    private static final Pattern SOURCE = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern INTERVAL = Pattern.compile("(\\d{1,18})(?:\\s*-\\s*(\\d{1,18}))?");
    private static final Pattern TAG = Pattern.compile("[a-zA-Z_]\\w{0,31}");

    // Invariant: the intervals of a source, from first number to last number, neither overlap nor touch.
    private final Map<UUID, NavigableMap<Long, Long>> intervalsBySource =
            new TreeMap<>(Comparator.comparing(UUID::getMostSignificantBits, Long::compareUnsigned)
                    .thenComparing(UUID::getLeastSignificantBits, Long::compareUnsigned));

    /** The inverse of {@link #toString}. Throws error 1772 for another text. */
    public static GtidSet parse(String text) {
        GtidSet set = new GtidSet();
        for (String element : text.split(",", -1)) {
            if (element.isBlank()) {
                continue;
            }
            String[] fields = element.strip().split("\\s*:\\s*", -1);
            if (!SOURCE.matcher(fields[0]).matches()) {
                throw createMalformedError(text);
            }
            for (int index = 1; index < fields.length; index++) {
                if (TAG.matcher(fields[index]).matches()) {
                    throw SqlException.unsupported("tagged GTIDs");
                }
                Matcher interval = INTERVAL.matcher(fields[index]);
                if (!interval.matches() || Long.parseLong(interval.group(1)) == 0) {
                    throw createMalformedError(text);
                }
                set.addInterval(
                        UUID.fromString(fields[0]),
                        Long.parseLong(interval.group(1)),
                        Long.parseLong(requireNonNullElse(interval.group(2), interval.group(1))));
            }
        }
        return set;
    }

    private static SqlException createMalformedError(String text) {
        return new SqlException(
                ErrorCode.MALFORMED_GTID_SET, "Malformed GTID set specification '%.200s'.".formatted(text));
    }

    /** Adds the numbers from {@code first} to {@code last}, which are none if {@code last} is lower. */
    public void addInterval(UUID source, long first, long last) {
        if (last < first) {
            return;
        }
        NavigableMap<Long, Long> intervals = intervalsBySource.computeIfAbsent(source, _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = intervals.floorEntry(first);
        long mergedFirst = previous != null && previous.getValue() >= first - 1 ? previous.getKey() : first;
        Map<Long, Long> merged = intervals.subMap(mergedFirst, true, last + 1, true);
        long mergedLast = merged.values().stream().reduce(last, Math::max);
        merged.clear();
        intervals.put(mergedFirst, mergedLast);
    }

    public boolean isEmpty() {
        return intervalsBySource.isEmpty();
    }

    public boolean contains(UUID source, long number) {
        return findFirstMissing(source, number) > number;
    }

    /** Returns the lowest number of {@code source} from {@code number} on that this set lacks. */
    public long findFirstMissing(UUID source, long number) {
        Map.Entry<Long, Long> interval = getIntervals(source).floorEntry(number);
        return interval == null ? number : Math.max(number, interval.getValue() + 1);
    }

    public List<UUID> listSources() {
        return List.copyOf(intervalsBySource.keySet());
    }

    /** Returns the last number of each interval by its first number. */
    public NavigableMap<Long, Long> getIntervals(UUID source) {
        return Collections.unmodifiableNavigableMap(
                intervalsBySource.getOrDefault(source, Collections.emptyNavigableMap()));
    }

    public GtidSet subtract(GtidSet other) {
        GtidSet difference = new GtidSet();
        intervalsBySource.forEach((source, intervals) -> intervals.forEach((first, last) -> {
            for (long start = other.findFirstMissing(source, first); start <= last; ) {
                Long nextExcluded = other.getIntervals(source).higherKey(start);
                long end = nextExcluded == null ? last : Math.min(last, nextExcluded - 1);
                difference.addInterval(source, start, end);
                start = other.findFirstMissing(source, end + 1);
            }
        }));
        return difference;
    }

    /** Returns the form of {@code gtid_executed}. */
    @Override
    public String toString() {
        return listSources().stream()
                .map(source -> source
                        + getIntervals(source).entrySet().stream()
                                .map(interval -> interval.getKey().equals(interval.getValue())
                                        ? ":" + interval.getKey()
                                        : ":" + interval.getKey() + "-" + interval.getValue())
                                .collect(joining()))
                .collect(joining(",\n"));
    }
}
