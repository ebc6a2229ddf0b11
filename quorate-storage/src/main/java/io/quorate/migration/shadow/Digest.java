package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.sst.Xxh3;
import java.util.List;
import java.util.stream.Stream;

/**
 * The count and checksum of a set of entries, or of the difference between two sets. The checksum is a sum of 64-bit
 * hashes, so order does not matter.
 */
final class Digest {

    private long entryCount;
    private long checksum;

    static long hashEntry(byte[] array, int offset, int keyLength, int valueLength) {
        return hashBytes(array, offset, keyLength + valueLength) ^ keyLength;
    }

    static long hashBytes(byte[] array, int offset, int length) {
        return Xxh3.hashBytes(array, offset, length);
    }

    static List<Digest> createDigests(int count) {
        return Stream.generate(Digest::new).limit(count).toList();
    }

    static List<Digest> readDigests(ByteReader reader) {
        return reader.readList(() -> {
            Digest digest = new Digest();
            digest.entryCount = reader.readLong();
            digest.checksum = reader.readLong();
            return digest;
        });
    }

    static void writeDigests(List<Digest> digests, ByteWriter writer) {
        writer.writeList(digests, digest -> {
            writer.writeLong(digest.entryCount);
            writer.writeLong(digest.checksum);
        });
    }

    /** Adds an entry if {@code sign} is 1, and subtracts it if {@code sign} is -1. */
    void addHash(int sign, long hash) {
        entryCount += sign;
        checksum += sign * hash;
    }

    void addDigest(Digest other) {
        entryCount += other.entryCount;
        checksum += other.checksum;
    }

    boolean isZero() {
        return entryCount == 0 && checksum == 0;
    }

    @Override
    public String toString() {
        return "entry_count=%d checksum=%016x".formatted(entryCount, checksum);
    }
}
