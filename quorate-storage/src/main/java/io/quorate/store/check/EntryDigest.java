package io.quorate.store.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The count of a set of entries and the sum of their hashes. Nodes and backups of all releases must compute it alike. */
public record EntryDigest(long entryCount, long checksum) {
    public static final EntryDigest EMPTY = new EntryDigest(0, 0);
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    public EntryDigest addEntry(byte[] key, byte[] value) {
        return new EntryDigest(entryCount + 1, checksum + HASHER.hashLongLongToLong(hashBytes(key), hashBytes(value)));
    }

    /** Returns what {@link #addEntry} adds to the checksum, for a key at the start of {@code array} and the value after it. */
    static long hashEntry(byte[] array, int keyLength, int valueLength) {
        return HASHER.hashLongLongToLong(
                HASHER.hashBytesToLong(array, 0, keyLength), HASHER.hashBytesToLong(array, keyLength, valueLength));
    }

    static long hashBytes(byte[] bytes) {
        return HASHER.hashBytesToLong(bytes);
    }
}
