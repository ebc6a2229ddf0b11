package io.quorate.store.entry;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on the leading bytes of keys, for sorting and for prefix compression. */
public final class KeyPrefix {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyPrefix() {}

    /** Returns the length of the prefix that a key shares with {@code previousKey}. */
    public static int countCommonBytes(ByteWriter previousKey, byte[] array, int offset, int length) {
        byte[] previous = previousKey.array();
        int limit = Math.min(length, previousKey.length());
        // Words may extend past the keys, which avoids a loop over their last bytes.
        int wordLimit = Math.min(limit, Math.min(previous.length, array.length - offset) - Long.BYTES);
        int count = 0;
        for (; count < wordLimit; count += Long.BYTES) {
            long difference = (long) LONG.get(previous, count) ^ (long) LONG.get(array, offset + count);
            if (difference != 0) {
                return Math.min(limit, count + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        while (count < limit && previous[count] == array[offset + count]) {
            count++;
        }
        return Math.min(limit, count);
    }

    /**
     * Replaces the previous key and value in {@code entry} with the next ones of {@code source}, and returns the key
     * length. The source holds the lengths of the shared key prefix, the key suffix and the value, then the suffix and
     * the value.
     */
    public static int readPrefixCompressedEntry(ByteReader source, ByteWriter entry) {
        entry.truncate(source.readVarInt());
        int suffixLength = source.readVarInt();
        int storedLength = suffixLength + source.readVarInt();
        int keyLength = entry.length() + suffixLength;
        entry.writeShortBytes(source.array(), source.skip(storedLength), storedLength);
        return keyLength;
    }

    /** Appends the lengths that start an entry for {@link #readPrefixCompressedEntry}. */
    public static void writeEntryLengths(int sharedLength, int suffixLength, int valueLength, ByteWriter output) {
        if ((sharedLength | suffixLength | valueLength) <= Byte.MAX_VALUE) {
            output.writeLowBytes((sharedLength << Short.SIZE) | (suffixLength << Byte.SIZE) | valueLength, 3);
        } else {
            output.writeVarInt(sharedLength);
            output.writeVarInt(suffixLength);
            output.writeVarInt(valueLength);
        }
    }

    /**
     * Returns the first eight of {@code length} bytes in big-endian order, padded with zeros.
     */
    public static long readPrefix(byte[] array, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        long prefix = offset + Long.BYTES <= array.length ? (long) LONG.get(array, offset) : readTail(array, offset);
        return length >= Long.BYTES ? prefix : prefix & ~(-1L >>> (length * Byte.SIZE));
    }

    public static long readPrefix(byte[] key) {
        return readPrefix(key, 0, key.length);
    }

    /** Reads the fewer than eight bytes from {@code offset} to the end of {@code array}. */
    private static long readTail(byte[] array, int offset) {
        long prefix = 0;
        for (int i = offset, shift = Long.SIZE - Byte.SIZE; i < array.length; i++, shift -= Byte.SIZE) {
            prefix |= Byte.toUnsignedLong(array[i]) << shift;
        }
        return prefix;
    }
}
