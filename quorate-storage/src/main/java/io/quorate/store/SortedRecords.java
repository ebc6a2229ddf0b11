package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.unflushed.UnflushedWrites;
import io.quorate.store.unflushed.WriteKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The last change of each key in a batch, in the key order of each column family. An insert into a skip list then finds much of its search path in
 * the processor's cache. Immutable.
 */
final class SortedRecords {
    private static final int STRIPE_RECORD_COUNT = 64;

    /** The offsets of a record. {@code keyPrefix} is the first eight bytes of its key, padded with zeros. */
    private record RecordLocation(int columnFamilyId, long keyPrefix, int start, int keyStart, int keyEnd, int end) {
        static RecordLocation read(ByteReader reader) {
            int start = reader.position();
            int tag = reader.readByte();
            int columnFamilyId = reader.readVarInt();
            int keyStart = reader.skip(reader.readVarInt());
            int keyEnd = reader.position();
            long keyPrefix = KeyPrefix.readPrefix(reader.array(), keyStart, keyEnd - keyStart);
            if (tag == BatchRecords.PUT_TAG) {
                reader.skip(reader.readVarInt());
            }
            return new RecordLocation(columnFamilyId, keyPrefix, start, keyStart, keyEnd, reader.position());
        }

        /** A value follows the key, after its length. */
        WriteKind getKind() {
            return switch (end - keyEnd) {
                case 0 -> WriteKind.DELETION;
                case 1 -> WriteKind.EMPTY_VALUE;
                default -> WriteKind.VALUE;
            };
        }

        int compareKeys(RecordLocation other, byte[] array) {
            if (columnFamilyId != other.columnFamilyId) {
                return Integer.compare(columnFamilyId, other.columnFamilyId);
            }
            return keyPrefix != other.keyPrefix
                    ? Long.compareUnsigned(keyPrefix, other.keyPrefix)
                    : Arrays.compareUnsigned(array, keyStart, keyEnd, array, other.keyStart, other.keyEnd);
        }
    }

    private final byte[] array;
    private final RecordLocation[] locations;

    /** The array of {@code reader} must not change while this object is in use. */
    SortedRecords(ByteReader reader, int recordCount) {
        array = reader.array();
        RecordLocation[] unsorted = new RecordLocation[recordCount];
        Arrays.setAll(unsorted, _ -> RecordLocation.read(reader));
        RecordLocation[] all = sortLocations(unsorted, array);
        int keyCount = 0;
        for (int index = 0; index < all.length; index++) {
            if (index + 1 == all.length || all[index].compareKeys(all[index + 1], array) != 0) {
                all[keyCount++] = all[index];
            }
        }
        locations = Arrays.copyOf(all, keyCount);
    }

    /**
     * A primitive sort of the leading key bits does most of the work. The changes of one key stay in order. Column families
     * whose ids have the same low byte can interleave.
     */
    private static RecordLocation[] sortLocations(RecordLocation[] unsorted, byte[] array) {
        long indexMask = 2L * Integer.highestOneBit(unsorted.length) - 1;
        long[] order = new long[unsorted.length];
        for (int index = 0; index < order.length; index++) {
            RecordLocation location = unsorted[index];
            long leadingBits =
                    (long) location.columnFamilyId() << (Long.SIZE - Byte.SIZE) | location.keyPrefix() >>> Byte.SIZE;
            order[index] = (leadingBits & ~indexMask) | index;
        }
        Arrays.sort(order);

        Comparator<RecordLocation> keyOrder = (first, second) -> first.compareKeys(second, array);
        RecordLocation[] sorted = new RecordLocation[order.length];
        int tieStart = 0;
        for (int index = 0; index < order.length; index++) {
            sorted[index] = unsorted[(int) (order[index] & indexMask)];
            if (index + 1 == order.length || ((order[index] ^ order[index + 1]) & ~indexMask) != 0) {
                if (index > tieStart) {
                    Arrays.sort(sorted, tieStart, index + 1, keyOrder);
                }
                tieStart = index + 1;
            }
        }
        return sorted;
    }

    /** Appends the changes to {@code targets}, {@link #STRIPE_RECORD_COUNT} at a time to each in turn. */
    void distributeRecords(List<BatchRecords> targets) {
        for (int index = 0; index < locations.length; index++) {
            RecordLocation location = locations[index];
            targets.get(index / STRIPE_RECORD_COUNT % targets.size())
                    .addSerializedRecord(array, location.start(), location.end() - location.start());
        }
    }

    /** Records and publishes the changes in {@code writes}. */
    void recordKeys(UnflushedWrites writes, long sequence) {
        for (RecordLocation location : locations) {
            writes.recordWrite(
                    location.columnFamilyId(),
                    array,
                    location.keyStart(),
                    location.keyEnd() - location.keyStart(),
                    location.getKind(),
                    sequence);
        }
        writes.publishWrites();
    }
}
