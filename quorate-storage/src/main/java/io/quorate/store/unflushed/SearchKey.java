package io.quorate.store.unflushed;

import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.store.entry.KeyPrefix;

/** A key of {@code length} bytes in the form in which a {@link KeySegment} stores it. */
record SearchKey(long[] words, int length, long hash) {
    static SearchKey fromBytes(byte[] key) {
        return fromBytes(key, 0, key.length);
    }

    static SearchKey fromBytes(byte[] array, int offset, int length) {
        long[] words = new long[countWords(length)];
        for (int i = 0; i < words.length; i++) {
            words[i] = KeyPrefix.readPrefix(array, offset + i * Long.BYTES, length - i * Long.BYTES);
        }
        return new SearchKey(words, length, Hashing.komihash5_0().hashBytesToLong(array, offset, length));
    }

    /** See {@link KeyRun#createPrefix}. */
    long getPrefix() {
        return KeyRun.createPrefix(length == 0 ? 0 : words[0], length);
    }

    static int countWords(int length) {
        return (length + Long.BYTES - 1) / Long.BYTES;
    }
}
