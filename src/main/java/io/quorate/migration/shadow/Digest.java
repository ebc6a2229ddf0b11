package io.quorate.migration.shadow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.entry.EntrySink;

/** The count and checksum of a set of entries. The checksum is a sum of 64-bit hashes, so order does not matter. */
final class Digest implements EntrySink {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long entryCount;
    private long checksum;

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) {
        entryCount++;
        checksum += HASHER.hashBytesToLong(array, offset, keyLength + valueLength) ^ keyLength;
    }

    /** Adds a digest that {@link #writeTo} wrote. */
    void addEncoded(ByteReader reader) {
        entryCount += reader.readLong();
        checksum += reader.readLong();
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(entryCount);
        writer.writeLong(checksum);
    }

    boolean matches(Digest other) {
        return entryCount == other.entryCount && checksum == other.checksum;
    }

    @Override
    public String toString() {
        return "entry_count=%d checksum=%016x".formatted(entryCount, checksum);
    }
}
