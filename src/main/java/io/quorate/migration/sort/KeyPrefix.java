package io.quorate.migration.sort;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads key bytes as integers, so that most comparisons need no access to the key. */
final class KeyPrefix {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyPrefix() {}

    /**
     * Returns the first eight of {@code length} bytes in big-endian order, padded with zeros. The array must extend
     * at least eight bytes past the key.
     */
    static long readPrefix(byte[] array, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        long prefix = (long) LONG.get(array, offset);
        return length >= Long.BYTES ? prefix : prefix & ~(-1L >>> (length * Byte.SIZE));
    }
}
