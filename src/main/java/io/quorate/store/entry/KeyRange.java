package io.quorate.store.entry;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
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

    public static void writeRanges(List<KeyRange> ranges, ByteWriter writer) {
        writer.writeList(ranges, range -> {
            writer.writeSizedBytes(range.start);
            writer.writeSizedBytes(range.end);
        });
    }
}
