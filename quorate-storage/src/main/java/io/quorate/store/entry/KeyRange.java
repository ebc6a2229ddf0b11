package io.quorate.store.entry;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned byte order. A null end is unbounded. */
public record KeyRange(byte[] start, byte @Nullable [] end) {
    public static final KeyRange ALL_KEYS = new KeyRange(new byte[0], null);

    /** Returns whether the key from index {@code from} to index {@code to} of {@code array} is below the end. */
    public boolean isBelowEnd(byte[] array, int from, int to) {
        return end == null || Arrays.compareUnsigned(array, from, to, end, 0, end.length) < 0;
    }

    /** Like {@link #isBelowEnd}, for the start. */
    public boolean isBelowStart(byte[] array, int from, int to) {
        return Arrays.compareUnsigned(array, from, to, start, 0, start.length) < 0;
    }

    public boolean containsKey(byte[] array, int keyLength) {
        return !isBelowStart(array, 0, keyLength) && isBelowEnd(array, 0, keyLength);
    }

    /** Returns the smallest key that is greater than {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the ranges between consecutive {@code boundaries}. */
    public static List<KeyRange> fromBoundaries(List<byte[]> boundaries) {
        return IntStream.range(1, boundaries.size())
                .mapToObj(i -> new KeyRange(boundaries.get(i - 1), boundaries.get(i)))
                .toList();
    }

    public static List<KeyRange> readRanges(ByteReader reader) {
        return reader.readList(() -> new KeyRange(reader.readSizedBytes(), reader.readSizedBytes()));
    }

    /** Each of {@code ranges} must have an end. */
    public static void writeRanges(List<KeyRange> ranges, ByteWriter writer) {
        writer.writeList(ranges, range -> {
            writer.writeSizedBytes(range.start);
            writer.writeSizedBytes(requireNonNull(range.end));
        });
    }
}
