package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The images of one row before and after a change; an insertion has no {@code before}, a deletion no {@code after}. */
public record RowChange(byte @Nullable [] before, byte @Nullable [] after) {
    private static final int HAS_BEFORE = 1;
    private static final int HAS_AFTER = 2;

    /** Writes both images. The prefix and the suffix that {@code after} shares with {@code before} are left out. */
    public void write(ByteWriter writer) {
        writer.writeByte((before == null ? 0 : HAS_BEFORE) | (after == null ? 0 : HAS_AFTER));
        if (before != null) {
            writer.writeSizedBytes(before);
        }
        if (after != null && before != null) {
            writeDifference(before, after, writer);
        } else if (after != null) {
            writer.writeSizedBytes(after);
        }
    }

    public static RowChange read(ByteReader reader) {
        int flags = reader.readByte();
        byte[] before = (flags & HAS_BEFORE) == 0 ? null : reader.readSizedBytes();
        if ((flags & HAS_AFTER) == 0) {
            return new RowChange(before, null);
        }
        return new RowChange(before, before == null ? reader.readSizedBytes() : readDifference(before, reader));
    }

    private static void writeDifference(byte[] before, byte[] after, ByteWriter writer) {
        int mismatch = Arrays.mismatch(before, after);
        int prefixLength = mismatch < 0 ? after.length : mismatch;
        int maxSuffixLength = Math.min(before.length, after.length) - prefixLength;
        int suffixLength = 0;
        while (suffixLength < maxSuffixLength
                && before[before.length - 1 - suffixLength] == after[after.length - 1 - suffixLength]) {
            suffixLength++;
        }
        writer.writeVarInt(prefixLength);
        writer.writeVarInt(suffixLength);
        writer.writeSizedBytes(after, prefixLength, after.length - prefixLength - suffixLength);
    }

    private static byte[] readDifference(byte[] before, ByteReader reader) {
        int prefixLength = reader.readVarInt();
        int suffixLength = reader.readVarInt();
        int middleLength = reader.readVarInt();
        byte[] after = Arrays.copyOf(before, prefixLength + middleLength + suffixLength);
        System.arraycopy(reader.array(), reader.skip(middleLength), after, prefixLength, middleLength);
        System.arraycopy(before, before.length - suffixLength, after, after.length - suffixLength, suffixLength);
        return after;
    }
}
