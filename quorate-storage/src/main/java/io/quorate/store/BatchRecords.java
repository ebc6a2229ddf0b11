package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.unflushed.UnflushedWrites;
import io.quorate.store.unflushed.WriteKind;
import java.util.Arrays;
import java.util.List;

/**
 * Changes in the serialized form of a RocksDB {@code WriteBatch}, so that they cross JNI once and can be array ranges.
 * RocksDB keeps that form stable, because it is also its write-ahead log format. Not thread-safe.
 */
final class BatchRecords {
    private static final int METADATA_COLUMN_FAMILY_ID = 0;
    private static final byte[] NO_PREFIX = {};
    private static final int COUNT_OFFSET = Long.BYTES;
    private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
    private static final int DELETE_TAG = 0x4;
    private static final int PUT_TAG = 0x5;
    private static final int MAX_RETAINED_BYTES = 4 << 20;
    private static final int STRIPE_RECORD_COUNT = 64;

    /** The offsets of a record. {@code keyPrefix} is the first eight bytes of its key, padded with zeros. */
    private record RecordLocation(int columnFamilyId, long keyPrefix, int start, int keyStart, int keyEnd, int end) {
        static RecordLocation read(ByteReader reader) {
            int start = reader.position();
            int tag = reader.readByte();
            int columnFamilyId = reader.readVarInt();
            int keyStart = reader.skip(reader.readVarInt());
            int keyEnd = reader.position();
            long keyPrefix = 0;
            for (int offset = keyStart; offset < keyStart + Long.BYTES; offset++) {
                keyPrefix =
                        keyPrefix << Byte.SIZE | (offset < keyEnd ? Byte.toUnsignedLong(reader.array()[offset]) : 0);
            }
            if (tag == PUT_TAG) {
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

    private ByteWriter records = new ByteWriter();
    private int recordCount;

    BatchRecords() {
        clearRecords();
    }

    /** Restores the result of {@link #drainBytes}. */
    BatchRecords(byte[] serialized) {
        records.writeBytes(serialized);
        recordCount = Integer.reverseBytes(new ByteReader(serialized, COUNT_OFFSET, Integer.BYTES).readInt());
    }

    /** Returns the writer to which the caller must append the value with its size. */
    ByteWriter startPut(int columnFamilyId, byte[] prefix, byte[] key, int keyOffset, int keyLength) {
        startRecord(PUT_TAG, columnFamilyId, prefix, key, keyOffset, keyLength);
        return records;
    }

    void addDeletion(int columnFamilyId, byte[] prefix, byte[] key, int keyOffset, int keyLength) {
        startRecord(DELETE_TAG, columnFamilyId, prefix, key, keyOffset, keyLength);
    }

    void putMetadata(String key, byte[] value) {
        byte[] encodedKey = key.getBytes(UTF_8);
        startPut(METADATA_COLUMN_FAMILY_ID, NO_PREFIX, encodedKey, 0, encodedKey.length)
                .writeSizedBytes(value);
    }

    void deleteMetadata(String key) {
        byte[] encodedKey = key.getBytes(UTF_8);
        addDeletion(METADATA_COLUMN_FAMILY_ID, NO_PREFIX, encodedKey, 0, encodedKey.length);
    }

    int getRecordCount() {
        return recordCount;
    }

    int getSizeBytes() {
        return records.length() - HEADER_BYTES;
    }

    /**
     * Appends the last change of each key to {@code targets} in key order, {@link #STRIPE_RECORD_COUNT} at a time to
     * each in turn. An insert into a memtable then finds most of its search path in the processor's cache.
     */
    void distributeSortedRecords(List<BatchRecords> targets) {
        byte[] array = records.array();
        RecordLocation[] locations = new RecordLocation[recordCount];
        ByteReader reader = new ByteReader(array, HEADER_BYTES, getSizeBytes());
        Arrays.setAll(locations, _ -> RecordLocation.read(reader));
        // The sort is stable, so the changes of one key stay in order.
        Arrays.sort(locations, (first, second) -> first.compareKeys(second, array));
        for (int index = 0; index < locations.length; index++) {
            RecordLocation location = locations[index];
            if (index + 1 == locations.length || location.compareKeys(locations[index + 1], array) != 0) {
                BatchRecords target = targets.get(index / STRIPE_RECORD_COUNT % targets.size());
                target.records.writeBytes(array, location.start(), location.end() - location.start());
                target.recordCount++;
            }
        }
    }

    /** Returns an action that records the present changes in {@code writes}, on any thread. */
    Runnable prepareRecording(UnflushedWrites writes, long sequence) {
        byte[] array = records.toByteArray();
        return () -> {
            ByteReader reader = new ByteReader(array, HEADER_BYTES, array.length - HEADER_BYTES);
            while (reader.hasRemaining()) {
                RecordLocation location = RecordLocation.read(reader);
                writes.recordWrite(
                        location.columnFamilyId(),
                        array,
                        location.keyStart(),
                        location.keyEnd() - location.keyStart(),
                        location.getKind(),
                        sequence);
            }
        };
    }

    /** Returns the serialized records and clears them. */
    byte[] drainBytes() {
        records.setInt(COUNT_OFFSET, Integer.reverseBytes(recordCount));
        byte[] serialized = records.toByteArray();
        clearRecords();
        return serialized;
    }

    private void startRecord(int tag, int columnFamilyId, byte[] prefix, byte[] key, int keyOffset, int keyLength) {
        recordCount++;
        records.writeByte(tag);
        records.writeVarInt(columnFamilyId);
        records.writeVarInt(prefix.length + keyLength);
        records.writeBytes(prefix);
        records.writeBytes(key, keyOffset, keyLength);
    }

    void clearRecords() {
        if (records.length() > MAX_RETAINED_BYTES) {
            records = new ByteWriter();
        }
        recordCount = 0;
        records.reset();
        records.writeLong(0);
        records.writeInt(0);
    }
}
