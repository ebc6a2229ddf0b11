package io.quorate.sql.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The keys from {@code start} to {@code end}, exclusive. If {@code unique} is set, at most one exists. */
record KeyRange(byte[] start, byte[] end, boolean unique) {
    /** Sorts {@code ranges} and returns them with those that overlap joined. */
    static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
        if (ranges.size() <= 1) {
            return ranges;
        }
        ranges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : ranges) {
            if (merged.isEmpty() || Arrays.compareUnsigned(merged.getLast().end, range.start) <= 0) {
                merged.add(range);
            } else if (Arrays.compareUnsigned(merged.getLast().end, range.end) < 0) {
                merged.add(new KeyRange(merged.removeLast().start, range.end, false));
            }
        }
        return merged;
    }

    /** Returns the keys in both lists, each of which is sorted and disjoint. */
    static List<KeyRange> intersectRanges(List<KeyRange> first, List<KeyRange> second) {
        List<KeyRange> common = new ArrayList<>();
        for (int firstIndex = 0, secondIndex = 0; firstIndex < first.size() && secondIndex < second.size(); ) {
            KeyRange overlap = first.get(firstIndex).intersectWith(second.get(secondIndex));
            if (Arrays.compareUnsigned(overlap.start, overlap.end) < 0) {
                common.add(overlap);
            }
            if (Arrays.equals(overlap.end, first.get(firstIndex).end)) {
                firstIndex++;
            } else {
                secondIndex++;
            }
        }
        return common;
    }

    boolean isCoveredBy(List<KeyRange> sortedRanges) {
        byte[] coveredEnd = start;
        for (KeyRange range : sortedRanges) {
            if (Arrays.compareUnsigned(range.start, coveredEnd) <= 0
                    && Arrays.compareUnsigned(coveredEnd, range.end) < 0) {
                coveredEnd = range.end;
            }
        }
        return Arrays.compareUnsigned(coveredEnd, end) >= 0;
    }

    /** Returns the keys in both ranges; {@code start} is not below {@code end} if there are none. */
    KeyRange intersectWith(KeyRange other) {
        return new KeyRange(
                Arrays.compareUnsigned(other.start, start) > 0 ? other.start : start,
                Arrays.compareUnsigned(other.end, end) < 0 ? other.end : end,
                false);
    }
}
