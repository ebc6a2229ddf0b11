package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;

/**
 * Changes in the serialized form of a RocksDB {@code WriteBatch}, so that they cross JNI once and can be array ranges.
 * RocksDB keeps that form stable, because it is also its write-ahead log format. Not thread-safe.
 */
final class BatchRecords {
    static final int PUT_TAG = 0x5;

    private static final int METADATA_COLUMN_FAMILY_ID = 0;
    private static final byte[] NO_PREFIX = {};
    private static final int COUNT_OFFSET = Long.BYTES;
    private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
    private static final int DELETE_TAG = 0x4;
    private static final int MAX_RETAINED_BYTES = 4 << 20;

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

    void addSerializedRecord(byte[] array, int offset, int length) {
        records.writeBytes(array, offset, length);
        recordCount++;
    }

    /** The result does not depend on later changes of this object. */
    SortedRecords sortRecords() {
        return new SortedRecords(new ByteReader(records.toByteArray(), HEADER_BYTES, getSizeBytes()), recordCount);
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
